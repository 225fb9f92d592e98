package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records in consecutively numbered segment files. Methods block, and one thread at a time calls them.
 *
 * <p>Each batch is one frame, synced before the next is written, so only the last frame can be torn. An invalid frame
 * is corruption if a valid frame follows it, or if the next segment's header says that it was complete. Damage to the
 * last frame alone looks like a rollback of the disk, which the rejoin protocol tolerates.
 *
 * <p>Obsolete segments are recycled. Their blocks are already allocated, so an fsync writes no file system metadata.
 */
final class WriteAheadLog implements Closeable {
    /** A segment's first frame, which is durable before the file gets a segment's name. */
    record SegmentHeader(FileHeaders.Header fileHeader, int previousSegmentBytes) {}

    private static final int MAX_SPARE_COUNT = 6;
    private static final Codec<SegmentHeader> HEADER_CODEC = Codecs.derive(SegmentHeader.class);
    private static final Codec<List<LogRecord>> BATCH_CODEC = Codecs.createListCodec(Codecs.derive(LogRecord.class));

    private final Disk disk;
    private final GroupIdentity identity;
    private final int segmentBytes;
    private final ByteWriter writer = ByteWriter.createGatheringWriter();
    /** The highest entry index in each segment, by segment number. */
    private final TreeMap<Long, Long> highestIndexes = new TreeMap<>();

    private Disk.@Nullable File file;
    /** The segment that receives writes, or 0 if there is none yet. */
    private long segmentNumber;
    /** The end of that segment's durable frames. */
    private int offset;
    /** Whether that segment names its group. A segment of format version 1 receives no further writes. */
    private boolean isSegmentIdentified;

    WriteAheadLog(Disk disk, GroupIdentity identity, int segmentBytes) {
        this.disk = disk;
        this.identity = identity;
        this.segmentBytes = segmentBytes;
    }

    /** Passes the stored records to {@code consumer} in order, and makes them durable. Precedes any other call. */
    void replayRecords(Consumer<LogRecord> consumer) throws IOException {
        List<Long> numbers = FileKind.SEGMENT.listNumbers(disk);
        // A power loss can undo some of the renames of obsolete segments, which leaves a gap after them.
        int firstIndex = Math.max(0, numbers.size() - 1);
        while (firstIndex > 0 && numbers.get(firstIndex - 1) == numbers.get(firstIndex) - 1) {
            firstIndex--;
        }
        numbers.forEach(number -> highestIndexes.put(number, 0L));
        for (long number : numbers.subList(firstIndex, numbers.size())) {
            replaySegment(number, number == numbers.getLast(), consumer);
        }
        disk.syncDirectory();
    }

    /** Makes {@code records} durable, and returns the bytes written. After a failure, the call may be repeated. */
    int appendRecords(List<LogRecord> records) throws IOException {
        if (!isSegmentIdentified || offset >= segmentBytes) {
            startSegment();
        }
        if (file == null) {
            disk.syncDirectory();
            file = disk.openFile(FileKind.SEGMENT.getFileName(segmentNumber));
        }
        int frameBytes = Frames.writeFrame(file, writer, segmentNumber, offset, BATCH_CODEC, records);
        file.sync();
        offset += frameBytes;
        records.forEach(this::trackIndex);
        return frameBytes;
    }

    /** Recycles the segments that a checkpoint at {@code snapshotIndex}, in the latest batch, made obsolete. */
    void recycleSegments(long snapshotIndex) throws IOException {
        int spareCount = FileKind.SPARE.listNumbers(disk).size();
        while (highestIndexes.size() > 1 && highestIndexes.firstEntry().getValue() <= snapshotIndex) {
            long number = highestIndexes.firstKey();
            if (spareCount++ < MAX_SPARE_COUNT) {
                disk.renameFile(FileKind.SEGMENT.getFileName(number), FileKind.SPARE.getFileName(number));
            } else {
                disk.deleteFile(FileKind.SEGMENT.getFileName(number));
            }
            highestIndexes.remove(number);
        }
    }

    @Override
    public void close() throws IOException {
        Disk.File closingFile = file;
        file = null;
        if (closingFile != null) {
            closingFile.close();
        }
    }

    private void startSegment() throws IOException {
        close();
        // A spare must not revert to its former name once its header is overwritten.
        disk.syncDirectory();
        long number = segmentNumber + 1;
        List<Long> spareNumbers = FileKind.SPARE.listNumbers(disk);
        String spareName = FileKind.SPARE.getFileName(spareNumbers.isEmpty() ? 0 : spareNumbers.getFirst());
        int headerBytes;
        try (Disk.File spare = disk.openFile(spareName)) {
            if (!spareNumbers.isEmpty() && spareNumbers.getFirst() >= number) {
                // Numbering restarted after data loss, so the frames of this spare could appear valid.
                spare.truncate(0);
            }
            headerBytes = Frames.writeFrame(
                    spare,
                    writer,
                    number,
                    0,
                    HEADER_CODEC,
                    new SegmentHeader(FileHeaders.createHeader(identity), offset));
            spare.sync();
        }
        disk.renameFile(spareName, FileKind.SEGMENT.getFileName(number));
        segmentNumber = number;
        isSegmentIdentified = true;
        offset = headerBytes;
        highestIndexes.put(number, 0L);
    }

    private void replaySegment(long number, boolean isLast, Consumer<LogRecord> consumer) throws IOException {
        String fileName = FileKind.SEGMENT.getFileName(number);
        byte[] contents;
        try (Disk.File segment = disk.openFile(fileName)) {
            segment.sync();
            contents = segment.read(0, Math.toIntExact(segment.getSize()));
        }
        ByteBuffer bytes = ByteBuffer.wrap(contents);
        if (!Frames.isValidFrame(bytes, 0, number, 0)) {
            throw new CorruptStorageException("invalid segment header: file=" + fileName);
        }
        ByteReader header = Frames.readPayload(contents, 0);
        isSegmentIdentified = FileHeaders.readIdentity(fileName, header).isPresent();
        int expectedBytes = header.readInt();
        if (segmentNumber != 0 && offset < expectedBytes) {
            throw new CorruptStorageException("segment ends early: segmentNumber=%d validBytes=%d expectedBytes=%d"
                    .formatted(segmentNumber, offset, expectedBytes));
        }
        segmentNumber = number;
        offset = Frames.getFrameBytes(bytes, 0);
        while (Frames.isValidFrame(bytes, offset, number, offset)) {
            BATCH_CODEC.read(Frames.readPayload(contents, offset)).forEach(consumer.andThen(this::trackIndex));
            offset += Frames.getFrameBytes(bytes, offset);
        }
        if (isLast) {
            requireNoLaterFrame(bytes);
        }
    }

    private void requireNoLaterFrame(ByteBuffer bytes) throws CorruptStorageException {
        for (int index = offset + 1; index < bytes.limit(); index++) {
            if (Frames.isValidFrame(bytes, index, segmentNumber, index)) {
                throw new CorruptStorageException(
                        "valid frame follows an invalid one: segmentNumber=%d invalidOffset=%d validOffset=%d"
                                .formatted(segmentNumber, offset, index));
            }
        }
    }

    private void trackIndex(LogRecord record) {
        if (record instanceof LogRecord.Entry entry) {
            highestIndexes.merge(segmentNumber, entry.index(), Math::max);
        }
    }
}
