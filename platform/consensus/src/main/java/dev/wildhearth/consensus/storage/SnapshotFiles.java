package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Blocking access to snapshot files: a header frame, then one frame per part. */
final class SnapshotFiles {
    /** Bounds the dirty pages that an fsync of the write-ahead log can queue behind. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private static final Codec<byte[]> PART_CODEC = Codecs.derive(byte[].class);

    private SnapshotFiles() {}

    /** Makes {@code snapshot} durable, and returns the size of its file. */
    static long writeSnapshot(Disk disk, GroupIdentity identity, Snapshot snapshot) throws IOException {
        long index = snapshot.metadata().index();
        var writer = ByteWriter.createGatheringWriter();
        try (Disk.File file = disk.openFile(FileKind.SNAPSHOT.getFileName(index))) {
            long offset =
                    Frames.writeFrame(file, writer, index, 0, FileHeaders.CODEC, FileHeaders.createHeader(identity));
            long syncedOffset = 0;
            for (Supplier<byte[]> part : snapshot.parts()) {
                offset += Frames.writeFrame(file, writer, index, offset, PART_CODEC, part.get());
                if (offset - syncedOffset >= SYNC_INTERVAL_BYTES) {
                    file.sync();
                    syncedOffset = offset;
                }
            }
            file.sync();
            disk.syncDirectory();
            return offset;
        }
    }

    /** Skips the header, which {@link ReplicaDirectory#inspectFiles} has checked. */
    static Snapshot readSnapshot(Disk disk, Snapshot.Metadata metadata) throws IOException {
        String fileName = FileKind.SNAPSHOT.getFileName(metadata.index());
        try (Disk.File file = disk.openFile(fileName)) {
            List<byte[]> parts = new ArrayList<>();
            long offset = Frames.readFrame(file, metadata.index(), 0).length;
            while (parts.size() < metadata.partCount()) {
                byte[] frame = Frames.readFrame(file, metadata.index(), offset);
                parts.add(PART_CODEC.read(Frames.readPayload(frame, 0)));
                offset += frame.length;
            }
            return Snapshot.ofEncodedParts(metadata, parts);
        }
    }

    static void deleteSnapshots(Disk disk, LongPredicate isObsoleteIndex) throws IOException {
        for (long index : FileKind.SNAPSHOT.listNumbers(disk)) {
            if (isObsoleteIndex.test(index)) {
                disk.deleteFile(FileKind.SNAPSHOT.getFileName(index));
            }
        }
    }
}
