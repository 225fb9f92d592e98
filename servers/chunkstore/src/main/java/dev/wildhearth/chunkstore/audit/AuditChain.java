package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** One partition's blocks in one audit table. Consecutive blocks form a segment, which is the unit of retention. */
public final class AuditChain {
    /** The stored segments, oldest first. Records up to {@code trimmedPosition} have been deleted. */
    public record Summary(long trimmedPosition, List<Segment> segments) {
        public static final Summary EMPTY = new Summary(0, List.of());

        /** Returns the key of the last block that was written, or 0. */
        long getLastPosition() {
            return segments.isEmpty() ? trimmedPosition : segments.getLast().lastPosition();
        }
    }

    /** Times are the {@linkplain AuditTrail retention clock} when the first and last block were written. */
    public record Segment(long lastPosition, long firstMillis, long lastMillis, long byteCount) {}

    /** Below a power of two, so that the last record of a block rarely doubles the buffer. */
    private static final int BLOCK_BYTES = 28 << 10;

    private static final int TYPICAL_RECORD_BYTES = 56;

    private final Table table;
    private final int partition;
    private final ArrayDeque<Segment> segments;
    private final List<RowChange> unflushedChanges = new ArrayList<>();
    private ByteWriter block = new ByteWriter();
    private long lastPosition;
    private long unflushedBytes;
    private long trimmedPosition;

    private long clockMillis;

    /** Whether the next blocks extend the last segment. */
    private boolean isSegmentOpen;

    AuditChain(Table table, int partition, Summary summary, long clockMillis) {
        this.clockMillis = clockMillis;
        this.table = table;
        this.partition = partition;
        segments = new ArrayDeque<>(summary.segments());
        trimmedPosition = summary.trimmedPosition();
        lastPosition = summary.getLastPosition();
    }

    /** Returns the number of bytes appended. */
    int appendRecord(AuditRecord record) {
        int startSize = block.size();
        if (startSize == 0) {
            AuditBlock.writeHeader(block, lastPosition);
        }
        AuditRecord.CODEC.write(block, record);
        lastPosition = record.position();
        int byteCount = block.size() - startSize;
        unflushedBytes += byteCount;
        if (block.size() >= BLOCK_BYTES) {
            finishBlock();
        }
        return byteCount;
    }

    int prefetchBlockEnd() {
        byte[] buffer = block.getBuffer();
        return buffer[Math.min(block.size(), buffer.length - 1)]
                + buffer[Math.min(block.size() + TYPICAL_RECORD_BYTES, buffer.length - 1)];
    }

    long getUnflushedBytes() {
        return unflushedBytes;
    }

    boolean hasUnflushedChanges() {
        return unflushedBytes > 0 || !unflushedChanges.isEmpty();
    }

    Summary drainChanges(List<RowChange> changes) {
        if (block.size() > 0) {
            finishBlock();
        }
        if (unflushedBytes > 0) {
            Segment start = isSegmentOpen ? segments.removeLast() : new Segment(0, clockMillis, clockMillis, 0);
            segments.add(
                    new Segment(lastPosition, start.firstMillis(), clockMillis, start.byteCount() + unflushedBytes));
            isSegmentOpen = true;
            unflushedBytes = 0;
        }
        changes.addAll(unflushedChanges);
        unflushedChanges.clear();
        return new Summary(trimmedPosition, List.copyOf(segments));
    }

    long getClockMillis() {
        return clockMillis;
    }

    void advanceClock(long elapsedMillis) {
        clockMillis += elapsedMillis;
    }

    long getTrimmedPosition() {
        return trimmedPosition;
    }

    boolean hasSegments() {
        return !segments.isEmpty();
    }

    boolean isSegmentOpen() {
        return isSegmentOpen;
    }

    Segment getFirstSegment() {
        return segments.getFirst();
    }

    Segment getLastSegment() {
        return segments.getLast();
    }

    long sumSegmentBytes() {
        return segments.stream().mapToLong(Segment::byteCount).sum();
    }

    void closeSegment() {
        isSegmentOpen = false;
    }

    void trimFirstSegment() {
        trimmedPosition = segments.remove().lastPosition();
        isSegmentOpen &= hasSegments();
        unflushedChanges.add(new RowChange.DeleteBelow(table, partition, trimmedPosition + 1));
    }

    private void finishBlock() {
        unflushedChanges.add(new RowChange.Put(table, partition, lastPosition, block.toByteArray()));
        block.clear();
        if (block.getBuffer().length > 2 * BLOCK_BYTES) {
            block = new ByteWriter();
        }
    }
}
