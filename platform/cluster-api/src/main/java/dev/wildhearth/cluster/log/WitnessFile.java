package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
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
 * The latest {@link QualifiedPosition} and {@link RecoveryState} that a store has received, which reach its disk within
 * {@link #WRITE_INTERVAL}. An old, missing or damaged file only shortens the history that the store can report, so errors
 * do not stop the store.
 */
final class WitnessFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessFile.class);
    private static final String FILE_NAME = "log-witness";
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
    private static final int FORMAT_VERSION = 2;

    /** The format version, position and incarnation. The recovery state (since version 2) and a checksum follow. */
    private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private static final int MAX_FILE_BYTES = 4096;
    private static final Codec<RecoveryState> STATE_CODEC = Codecs.derive(RecoveryState.class);

    private record Contents(QualifiedPosition witness, RecoveryState state) {
        static final Contents NONE = new Contents(QualifiedPosition.NONE, RecoveryState.NONE);
    }

    private final NodeContext context;
    private final BlockingExecutor writer;
    private Contents contents = Contents.NONE;
    private boolean isWritePending;

    WitnessFile(NodeContext context) {
        this.context = context;
        writer = context.loop().createBackgroundExecutor("log-witness");
        try {
            contents = readContents(context.disk());
        } catch (IOException | DecodingException e) {
            LOGGER.warn("Cannot read the log's last position: file={} error={}", FILE_NAME, e.toString());
        }
    }

    QualifiedPosition getWitness() {
        return contents.witness();
    }

    RecoveryState getRecoveryState() {
        return contents.state();
    }

    void advanceWitness(QualifiedPosition received) {
        if (received.position() > getWitness().position()) {
            contents = new Contents(received, contents.state());
            scheduleWrite();
        }
    }

    /** A lock witness takes no position, so the sender's can be older than the stored one. */
    void advanceRecoveryState(RecoveryState received) {
        LockWitness storedWitness = contents.state().lockWitness();
        contents = new Contents(
                getWitness(),
                storedWitness.includesWitness(received.lockWitness())
                        ? new RecoveryState(received.incarnationStarts(), storedWitness)
                        : received);
        scheduleWrite();
    }

    /** Writes at once. {@code onFinished} runs after a failure too. */
    void flushContents(Runnable onFinished) {
        Contents submitted = contents;
        writer.submit(() -> writeContents(context.disk(), submitted), _ -> onFinished.run(), _ -> onFinished.run());
    }

    private void scheduleWrite() {
        if (!isWritePending) {
            isWritePending = true;
            context.loop().schedule(WRITE_INTERVAL, this::submitWrite);
        }
    }

    private void submitWrite() {
        Contents submitted = contents;
        writer.submit(
                () -> writeContents(context.disk(), submitted), this::finishWrite, _ -> finishWrite(Contents.NONE));
    }

    private void finishWrite(Contents written) {
        isWritePending = false;
        if (!written.equals(contents)) {
            scheduleWrite();
        }
    }

    private static Contents writeContents(Disk disk, Contents contents) throws IOException {
        try (Disk.File file = disk.openFile(FILE_NAME)) {
            boolean isNew = file.getSize() == 0;
            file.write(0, encodeContents(contents, FORMAT_VERSION));
            file.sync();
            if (isNew) {
                disk.syncDirectory();
            }
        }
        return contents;
    }

    private static Contents readContents(Disk disk) throws IOException {
        if (!disk.listFiles().contains(FILE_NAME)) {
            return Contents.NONE;
        }
        try (Disk.File file = disk.openFile(FILE_NAME)) {
            return file.getSize() < HEADER_BYTES
                    ? Contents.NONE
                    : decodeContents(file.read(0, (int) Math.min(file.getSize(), MAX_FILE_BYTES)));
        }
    }

    /** {@code bytes} can end with the rest of longer, earlier contents. */
    private static Contents decodeContents(byte[] bytes) {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        int formatVersion = Math.clamp(header.getInt(), 1, FORMAT_VERSION);
        var stored = new Contents(
                new QualifiedPosition(header.getLong(), header.getLong()),
                formatVersion == 1
                        ? RecoveryState.NONE
                        : STATE_CODEC.read(new ByteReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES)));
        ByteBuffer expected = encodeContents(stored, formatVersion);
        return expected.equals(ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, expected.limit())))
                ? stored
                : Contents.NONE;
    }

    private static ByteBuffer encodeContents(Contents contents, int formatVersion) {
        byte[] state = formatVersion == 1 ? new byte[0] : STATE_CODEC.encode(contents.state());
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + state.length + Integer.BYTES)
                .putInt(formatVersion)
                .putLong(contents.witness().position())
                .putLong(contents.witness().incarnation())
                .put(state);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) checksum.getValue()).flip();
    }
}
