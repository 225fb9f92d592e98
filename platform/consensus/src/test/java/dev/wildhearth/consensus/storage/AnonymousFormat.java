package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Rewrites a stopped replica's files in format version 1, as release 0.1.0 wrote them. */
public final class AnonymousFormat {
    record SegmentHeader(int formatVersion, int previousSegmentBytes) {}

    private AnonymousFormat() {}

    public static void rewriteFiles(Disk disk, GroupIdentity identity) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        new WriteAheadLog(disk, identity, Integer.MAX_VALUE).replayRecords(records::add);
        records.removeIf(LogRecord.Commit.class::isInstance);
        StoredState state = ReplicaDirectory.recoverState(disk, identity, Integer.MAX_VALUE, () -> {})
                .state();
        for (String name : disk.listFiles()) {
            disk.deleteFile(name);
        }
        appendFrame(disk, FileKind.SEGMENT, 1, Codecs.derive(SegmentHeader.class), new SegmentHeader(1, 0));
        appendFrame(disk, FileKind.SEGMENT, 1, Codecs.createListCodec(Codecs.derive(LogRecord.class)), records);
        for (Snapshot snapshot : state.snapshot().stream().toList()) {
            long index = snapshot.metadata().index();
            appendFrame(disk, FileKind.SNAPSHOT, index, Codecs.derive(Integer.class), 1);
            for (Supplier<byte[]> part : snapshot.parts()) {
                appendFrame(disk, FileKind.SNAPSHOT, index, Codecs.derive(byte[].class), part.get());
            }
        }
        disk.syncDirectory();
    }

    private static <T> void appendFrame(Disk disk, FileKind kind, long number, Codec<T> codec, T value)
            throws IOException {
        try (Disk.File file = disk.openFile(kind.getFileName(number))) {
            file.write(
                    file.getSize(),
                    Frames.encodeFrame(new ByteWriter(), number, file.getSize(), codec, value)
                            .getFirst());
            file.sync();
        }
    }
}
