package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Orders one partition's deltas by resource in bounded memory, by an external merge sort. */
final class DeltaSorter implements Closeable {
    /** A temporary file of resources in ascending order: each one's id, and its deltas after their length. */
    private static final class Run {
        final DataInputStream input;
        int remainingCount;
        long nextId;

        Run(DataInputStream input, int resourceCount) {
            this.input = input;
            remainingCount = resourceCount;
        }
    }

    private final Path temporaryDirectory;
    private final long maxBufferedBytes;
    private final Map<Long, ByteWriter> bufferedDeltas = new HashMap<>();
    private final List<Run> runs = new ArrayList<>();
    private long bufferedBytes;

    DeltaSorter(Path temporaryDirectory, long maxBufferedBytes) {
        this.temporaryDirectory = temporaryDirectory;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Records must ascend by position. */
    void addRecord(AuditRecord record) throws IOException {
        var reader = new ByteReader(record.deltas());
        while (reader.hasRemaining()) {
            int offset = reader.getOffset();
            bufferedDeltas
                    .computeIfAbsent(
                            ResourceDelta.CODEC.read(reader).resourceId().value(), _ -> new ByteWriter(0))
                    .writeRaw(record.deltas(), offset, reader.getOffset() - offset);
        }
        bufferedBytes += record.deltas().length;
        if (bufferedBytes >= maxBufferedBytes) {
            flushRun();
        }
    }

    /** Must follow the last record. */
    void flushRun() throws IOException {
        if (bufferedDeltas.isEmpty()) {
            return;
        }
        // On Linux the file is unlinked at once, so even a killed process leaves none behind.
        FileChannel channel = FileChannel.open(
                Files.createTempFile(temporaryDirectory, "deltas", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        var run = new Run(
                new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel))), bufferedDeltas.size());
        runs.add(run);
        var output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
        for (var entry : new TreeMap<>(bufferedDeltas).entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue().size());
            output.write(entry.getValue().toByteArray());
        }
        output.flush();
        channel.position(0);
        run.nextId = run.input.readLong();
        bufferedDeltas.clear();
        bufferedBytes = 0;
    }

    /** Returns the lowest id whose deltas have not been applied. */
    OptionalLong findNextId() {
        return runs.stream()
                .filter(run -> run.remainingCount > 0)
                .mapToLong(run -> run.nextId)
                .min();
    }

    /** Applies the deltas of {@code resource}, whose id is {@link #findNextId}. */
    void applyDeltas(Resource resource) throws IOException {
        for (Run run : runs) {
            if (run.remainingCount > 0 && run.nextId == resource.getId().value()) {
                var reader = new ByteReader(run.input.readNBytes(run.input.readInt()));
                while (reader.hasRemaining()) {
                    ResourceDelta delta = ResourceDelta.CODEC.read(reader);
                    if (delta.version() != resource.getVersion() + 1) {
                        throw new BackupException(
                                "a change does not follow its predecessor: resource=%s version=%d delta_version=%d"
                                        .formatted(resource.getId(), resource.getVersion(), delta.version()));
                    }
                    resource.apply(delta);
                }
                if (--run.remainingCount > 0) {
                    run.nextId = run.input.readLong();
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Run run : runs) {
            run.input.close();
        }
    }
}
