package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * One partition's feed records. They are stored in blocks, with the checkpoint that contains their effects. Consecutive
 * blocks form a segment, which is the unit of retention.
 */
final class AuditTrail {
    /** The stored segments, oldest first. Records up to {@code trimmedPosition} have been deleted. */
    record Summary(long trimmedPosition, List<Segment> segments) {}

    /** Times are the store's wall clock when the first and last block were written. */
    record Segment(long lastPosition, long firstMillis, long lastMillis, long byteCount) {}

    /** Below a power of two, so that the last record of a block rarely doubles the buffer. */
    private static final int BLOCK_BYTES = 28 << 10;

    private static final int SEGMENTS_PER_BYTE_LIMIT = 1024;
    private static final int SEGMENTS_PER_AGE_LIMIT = 16;

    private final int partition;
    private final ArrayDeque<Segment> segments;
    private final List<RowChange> unflushedChanges = new ArrayList<>();

    private ByteWriter block = new ByteWriter();
    private long lastPosition;
    private long unflushedBytes;
    private long trimmedPosition;

    AuditTrail(int partition, Summary summary) {
        this.partition = partition;
        segments = new ArrayDeque<>(summary.segments());
        trimmedPosition = summary.trimmedPosition();
    }

    /** Trims the oldest segments of {@code trails} until they are within the limits. */
    static void enforceRetention(List<AuditTrail> trails, ChunkStoreSettings settings, long nowMillis) {
        long totalBytes = 0;
        var oldestFirst = new PriorityQueue<AuditTrail>(
                Comparator.comparingLong(trail -> trail.segments.element().firstMillis()));
        for (AuditTrail trail : trails) {
            while (!trail.segments.isEmpty()
                    && nowMillis - trail.segments.element().lastMillis() > getRetentionMillis(settings)) {
                trail.trimSegment();
            }
            if (!trail.segments.isEmpty()) {
                totalBytes +=
                        trail.segments.stream().mapToLong(Segment::byteCount).sum();
                oldestFirst.add(trail);
            }
        }
        while (totalBytes > settings.auditBytes()) {
            AuditTrail trail = oldestFirst.remove();
            totalBytes -= trail.segments.element().byteCount();
            trail.trimSegment();
            if (!trail.segments.isEmpty()) {
                oldestFirst.add(trail);
            }
        }
    }

    /** Returns the number of bytes appended. */
    int appendRecord(AuditRecord record) {
        int startSize = block.size();
        AuditRecord.CODEC.write(block, record);
        int byteCount = block.size() - startSize;
        lastPosition = record.position();
        unflushedBytes += byteCount;
        if (block.size() >= BLOCK_BYTES) {
            finishBlock();
        }
        return byteCount;
    }

    long getUnflushedBytes() {
        return unflushedBytes;
    }

    boolean hasUnflushedChanges() {
        return unflushedBytes > 0 || !unflushedChanges.isEmpty();
    }

    /** Moves the unflushed blocks and deletions to {@code changes}, and returns the summary that holds after them. */
    Summary drainChanges(List<RowChange> changes, ChunkStoreSettings settings, long nowMillis) {
        if (block.size() > 0) {
            finishBlock();
        }
        if (unflushedBytes > 0) {
            Segment last = segments.peekLast();
            boolean extendsLast = last != null
                    && last.byteCount() < settings.auditBytes() / SEGMENTS_PER_BYTE_LIMIT
                    && nowMillis - last.firstMillis() < getRetentionMillis(settings) / SEGMENTS_PER_AGE_LIMIT;
            Segment start = extendsLast ? segments.removeLast() : new Segment(0, nowMillis, nowMillis, 0);
            segments.add(new Segment(lastPosition, start.firstMillis(), nowMillis, start.byteCount() + unflushedBytes));
            unflushedBytes = 0;
        }
        changes.addAll(unflushedChanges);
        unflushedChanges.clear();
        return new Summary(trimmedPosition, List.copyOf(segments));
    }

    private void finishBlock() {
        unflushedChanges.add(new RowChange.Put(Table.AUDIT, partition, lastPosition, block.toByteArray()));
        block.clear();
        if (block.getBuffer().length > 2 * BLOCK_BYTES) {
            block = new ByteWriter();
        }
    }

    private void trimSegment() {
        trimmedPosition = segments.remove().lastPosition();
        unflushedChanges.add(new RowChange.DeleteBelow(Table.AUDIT, partition, trimmedPosition + 1));
    }

    private static long getRetentionMillis(ChunkStoreSettings settings) {
        return settings.auditRetention().toMillis();
    }
}
