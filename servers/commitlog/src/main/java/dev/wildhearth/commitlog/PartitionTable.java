package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.cluster.log.RecordCursor;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replicated: the log position, all partitions, and the memory budget that their records share.
 *
 * <p>A partition's limit is a multiple of the unused budget. One busy partition can therefore use most of the budget,
 * while those that retain the most always reach their limit before the others.
 */
final class PartitionTable {
    private static final int SOFT_LIMIT_FACTOR = 2;
    private static final int HARD_LIMIT_FACTOR = 8;
    private static final int SNAPSHOT_PART_BYTES = 1 << 20;
    private static final int MAX_PAGE_HEADER_BYTES = 32;
    private static final byte[] NO_DELTAS = new byte[0];

    record Snapshot(long position, long budgetBytes, List<Partition.Snapshot> partitions) {}

    private final Partition[] partitions;

    /** Not replicated: an upper bound on each partition's last record, which the feed scans faster than the pages. */
    private final long[] maxRecordPositions;

    private final ByteWriter recordHeader = new ByteWriter();
    private long position;
    private long budgetBytes;

    /** The sum over all partitions. */
    private long retainedBytes;

    PartitionTable(WorldSettings world) {
        position = world.getInitialCounter();
        var emptyPartition = new Partition.Snapshot(PartitionMap.Assignment.EMPTY, List.of(), position);
        partitions = new Partition[world.partitionCount()];
        maxRecordPositions = new long[partitions.length];
        Arrays.setAll(partitions, _ -> new Partition(emptyPartition));
    }

    int getPartitionCount() {
        return partitions.length;
    }

    Partition getPartition(int index) {
        return partitions[index];
    }

    boolean mayHaveRecordsAfter(int index, long afterPosition) {
        return maxRecordPositions[index] > afterPosition;
    }

    Stream<Partition> streamPartitions() {
        return Arrays.stream(partitions);
    }

    PartitionMap getMap() {
        return new PartitionMap(streamPartitions().map(Partition::getAssignment).toList());
    }

    long getPosition() {
        return position;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    long getBudgetBytes() {
        return budgetBytes;
    }

    void setBudgetBytes(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    void initializeMap(PartitionMap map) {
        for (int index = 0; index < partitions.length; index++) {
            partitions[index].initializeStores(map.assignments().get(index).servingStores());
        }
    }

    /** Gives an accepted batch the next position, and copies its deltas out of {@code encodedBatch}. */
    void appendBatch(Submission batch, byte[] encodedBatch) {
        position++;
        for (Submission.DeltaRange range : batch.partitions()) {
            recordHeader.clear();
            RecordCursor.writeBatchHeader(recordHeader, position, batch.wallClockMillis(), range.length());
            appendRecord(range.partition(), encodedBatch, range.offset(), range.length());
        }
    }

    /** Appends a marker to the partitions from {@code startIndex} to {@code endIndex}, which is exclusive. */
    void appendMarker(int startIndex, int endIndex) {
        position++;
        recordHeader.clear();
        RecordCursor.writeMarker(recordHeader, position);
        for (int index = startIndex; index < endIndex; index++) {
            appendRecord(index, NO_DELTAS, 0, 0);
        }
    }

    void appendLoadStep(int index, byte[] encodedStep) {
        position++;
        recordHeader.clear();
        RecordCursor.writeLoadStepHeader(recordHeader, position, encodedStep.length);
        appendRecord(index, encodedStep, 0, encodedStep.length);
    }

    /** Continues at {@code newPosition}. A copy behind its element of {@code copyPositions} must catch up from a peer. */
    void skipToPosition(long newPosition, long[] copyPositions) {
        for (int index = 0; index < partitions.length; index++) {
            if (copyPositions[index] > position) {
                retainedBytes -= partitions[index].getRetainedBytes();
                partitions[index].getRecords().skipThrough(copyPositions[index]);
            }
        }
        position = newPosition;
        Arrays.fill(maxRecordPositions, position);
    }

    /** Returns whether batches that write to the partition must be refused. */
    boolean isAtHardLimit(int index) {
        return partitions[index].getRetainedBytes() > HARD_LIMIT_FACTOR * (budgetBytes - retainedBytes);
    }

    /** Returns whether {@code byteCount} further bytes fit, or so few are retained that waiting may free none. */
    boolean hasBudgetFor(long byteCount) {
        return retainedBytes <= Math.max(budgetBytes / 2, budgetBytes - byteCount);
    }

    /** Returns the partitions at their soft limit. Stalled ones share only half the budget, which spares the others. */
    List<Integer> listBlockedPartitions() {
        long unusedBytes = budgetBytes - retainedBytes;
        if (retainedBytes < budgetBytes / 4) {
            return List.of();
        }
        long unusedStalledBytes = Math.min(unusedBytes, budgetBytes / 2 - sumStalledBytes());
        return IntStream.range(0, partitions.length)
                .filter(index -> partitions[index].getRetainedBytes()
                        > SOFT_LIMIT_FACTOR * (partitions[index].isStalled() ? unusedStalledBytes : unusedBytes))
                .boxed()
                .toList();
    }

    void recordProgress(LogCommand.StoreProgress progress) {
        var entries = new Int2ObjectOpenHashMap<ProgressReport.Entry>(
                progress.entries().size());
        for (ProgressReport.Entry entry : progress.entries()) {
            // A copy that is ahead of the log belongs to another history.
            if (entry.position() <= position) {
                entries.put(entry.partition(), entry);
            }
        }
        for (int index = 0; index < partitions.length; index++) {
            partitions[index].recordProgress(progress.store(), entries.get(index));
        }
    }

    /**
     * Drops the records that every copy has. Under memory pressure it stops waiting, first for silent stores and then
     * for slow or copying ones, which must then copy from a peer. Both thresholds are below the soft limit, so a
     * minority of a partition's stores never blocks it.
     */
    void truncateRecords() {
        for (Partition partition : partitions) {
            truncatePartition(partition, Partition.Retention.ALL_COPIES);
        }
        if (retainedBytes <= budgetBytes / 2) {
            return;
        }
        long stalledBytes = sumStalledBytes();
        long availableBytes = budgetBytes - stalledBytes;
        truncateLargestPartitions(stalledBytes + availableBytes / 2, Partition.Retention.CONFIRMED_COPIES);
        truncateLargestPartitions(stalledBytes + availableBytes * 3 / 5, Partition.Retention.MAJORITY_ONLY);
    }

    Snapshot takeSnapshot() {
        return new Snapshot(
                position,
                budgetBytes,
                streamPartitions().map(Partition::takeSnapshot).toList());
    }

    /** Captures the retained records, at the cost of one reference per page. */
    List<Supplier<byte[]>> captureRecords() {
        List<RecordPages.PageSnapshot> pages = new ArrayList<>();
        for (int index = 0; index < partitions.length; index++) {
            partitions[index].getRecords().capturePages(index, pages::add);
        }
        List<Supplier<byte[]>> parts = new ArrayList<>();
        for (int endIndex = 0; endIndex < pages.size(); ) {
            int startIndex = endIndex;
            int partBytes = pages.get(endIndex++).length();
            while (endIndex < pages.size() && partBytes + pages.get(endIndex).length() <= SNAPSHOT_PART_BYTES) {
                partBytes += pages.get(endIndex++).length();
            }
            List<RecordPages.PageSnapshot> partPages = pages.subList(startIndex, endIndex);
            parts.add(() -> encodePages(partPages));
        }
        return parts;
    }

    void restoreSnapshot(Snapshot snapshot, List<byte[]> recordParts) {
        position = snapshot.position();
        Arrays.fill(maxRecordPositions, position);
        budgetBytes = snapshot.budgetBytes();
        Arrays.setAll(partitions, index -> new Partition(snapshot.partitions().get(index)));
        for (byte[] part : recordParts) {
            var reader = new ByteReader(part);
            while (reader.hasRemaining()) {
                RecordPages records = partitions[reader.readIndex(partitions.length)].getRecords();
                long lastPosition = reader.readLong();
                int length = reader.readLength();
                records.restorePage(lastPosition, part, reader.getOffset(), length);
                reader.skipBytes(length);
            }
        }
        retainedBytes =
                streamPartitions().mapToLong(Partition::getRetainedBytes).sum();
    }

    private static byte[] encodePages(List<RecordPages.PageSnapshot> pages) {
        var writer = new ByteWriter(pages.stream()
                .mapToInt(page -> MAX_PAGE_HEADER_BYTES + page.length())
                .sum());
        for (RecordPages.PageSnapshot page : pages) {
            writer.writeInt(page.partition());
            writer.writeLong(page.lastPosition());
            writer.writeInt(page.length());
            writer.writeRaw(page.bytes(), page.offset(), page.length());
        }
        return writer.toByteArray();
    }

    private void appendRecord(int index, byte[] source, int offset, int length) {
        maxRecordPositions[index] = position;
        partitions[index].getRecords().appendRecord(position, recordHeader, source, offset, length);
        retainedBytes += recordHeader.size() + (long) length;
    }

    private long sumStalledBytes() {
        return streamPartitions()
                .filter(Partition::isStalled)
                .mapToLong(Partition::getRetainedBytes)
                .sum();
    }

    private void truncateLargestPartitions(long targetBytes, Partition.Retention retention) {
        if (retainedBytes <= targetBytes) {
            return;
        }
        Iterator<Partition> largestFirst = streamPartitions()
                .sorted(Comparator.comparingLong(Partition::getRetainedBytes).reversed())
                .iterator();
        while (retainedBytes > targetBytes && largestFirst.hasNext()) {
            truncatePartition(largestFirst.next(), retention);
        }
    }

    private void truncatePartition(Partition partition, Partition.Retention retention) {
        long previousBytes = partition.getRetainedBytes();
        if (previousBytes > 0) {
            partition.truncateRecords(retention);
            retainedBytes -= previousBytes - partition.getRetainedBytes();
        }
    }
}
