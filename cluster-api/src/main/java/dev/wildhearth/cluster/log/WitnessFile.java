package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest {@link LogWitness} that a store has received, which reaches its disk within {@link #WRITE_INTERVAL}. An old,
 * missing or damaged file only shortens the history that the store can check, so errors do not stop the store.
 */
final class WitnessFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessFile.class);
    private static final String FILE_NAME = "log-witness";
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
    private static final int FORMAT_VERSION = 1;
    /** The format version, position, incarnation and checksum. */
    private static final int FILE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    private final NodeContext context;
    private final BlockingExecutor writer;
    private LogWitness witness = LogWitness.NONE;
    private boolean isWritePending;

    WitnessFile(NodeContext context) {
        this.context = context;
        writer = context.loop().createBackgroundExecutor("log-witness");
        try {
            witness = readWitness(context.disk());
        } catch (IOException e) {
            LOGGER.warn("Cannot read the log's last position: file={} error={}", FILE_NAME, e.toString());
        }
    }

    LogWitness getWitness() {
        return witness;
    }

    void advanceWitness(LogWitness received) {
        if (received.position() > witness.position()) {
            witness = received;
            scheduleWrite();
        }
    }

    private void scheduleWrite() {
        if (!isWritePending) {
            isWritePending = true;
            context.loop().schedule(WRITE_INTERVAL, this::submitWrite);
        }
    }

    private void submitWrite() {
        LogWitness submitted = witness;
        writer.submit(
                () -> writeWitness(context.disk(), submitted), this::finishWrite, _ -> finishWrite(LogWitness.NONE));
    }

    private void finishWrite(LogWitness written) {
        isWritePending = false;
        if (!written.equals(witness)) {
            scheduleWrite();
        }
    }

    private static LogWitness writeWitness(Disk disk, LogWitness witness) throws IOException {
        try (Disk.File file = disk.openFile(FILE_NAME)) {
            boolean isNew = file.getSize() == 0;
            file.write(0, encodeWitness(witness));
            file.sync();
            if (isNew) {
                disk.syncDirectory();
            }
        }
        return witness;
    }

    private static LogWitness readWitness(Disk disk) throws IOException {
        if (!disk.listFiles().contains(FILE_NAME)) {
            return LogWitness.NONE;
        }
        try (Disk.File file = disk.openFile(FILE_NAME)) {
            if (file.getSize() < FILE_BYTES) {
                return LogWitness.NONE;
            }
            ByteBuffer bytes = ByteBuffer.wrap(file.read(0, FILE_BYTES));
            var stored = new LogWitness(bytes.getLong(Integer.BYTES), bytes.getLong(Integer.BYTES + Long.BYTES));
            return encodeWitness(stored).equals(bytes) ? stored : LogWitness.NONE;
        }
    }

    private static ByteBuffer encodeWitness(LogWitness witness) {
        ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES)
                .putInt(FORMAT_VERSION)
                .putLong(witness.position())
                .putLong(witness.incarnation());
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) checksum.getValue()).flip();
    }
}
