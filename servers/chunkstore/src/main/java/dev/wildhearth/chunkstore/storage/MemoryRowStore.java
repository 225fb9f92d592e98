package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * A {@link RowStore} for simulation. It holds exactly the durable state, so it outlives a crashed server, whose
 * unflushed state is lost with its cache.
 */
public final class MemoryRowStore implements RowStore {
    private record Range(Table table, int partition) {}

    private Map<Range, NavigableMap<Long, byte[]>> ranges = new HashMap<>();

    /** The ranges that no copy shares, which may therefore be modified directly. */
    private final Set<Range> exclusiveRanges = new HashSet<>();

    private final Set<Range> corruptRanges = new LinkedHashSet<>();
    private final DamageLog damageLog = new DamageLog();

    private boolean isFull;
    private boolean isCorrupt;

    /** Returns an independent store with the same rows, such as the image for a later disk rollback. */
    public synchronized MemoryRowStore copy() {
        var copy = new MemoryRowStore();
        copy.ranges = new HashMap<>(ranges);
        copy.isCorrupt = isCorrupt;
        copy.corruptRanges.addAll(corruptRanges);
        exclusiveRanges.clear();
        return copy;
    }

    /** Makes writes fail, or succeed again. */
    public synchronized void setFull(boolean newIsFull) {
        isFull = newIsFull;
    }

    /** Makes every read fail its checksum until {@link #repairDatabase}, which loses all rows. */
    public synchronized void corrupt() {
        isCorrupt = true;
    }

    /** Like {@link #corrupt}, for the rows of one table and partition. */
    public synchronized void corruptRows(Table table, int partition) {
        corruptRanges.add(new Range(table, partition));
    }

    @Override
    public synchronized List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
        var values = new ArrayList<byte[]>(keys.length);
        for (int index = 0; index < keys.length; index++) {
            values.add(getReadableRows(table, partitions[index]).getOrDefault(keys[index], new byte[0]));
        }
        return values;
    }

    @Override
    public synchronized List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
        var rows = new ArrayList<Row>();
        var entries =
                getReadableRows(table, partition).tailMap(startKey).entrySet().iterator();
        for (long byteCount = 0;
                byteCount < maxBytes && entries.hasNext();
                byteCount += rows.getLast().value().length) {
            Map.Entry<Long, byte[]> entry = entries.next();
            rows.add(new Row(entry.getKey(), entry.getValue()));
        }
        return rows;
    }

    @Override
    public synchronized void writeChanges(List<RowChange> changes) throws IOException {
        if (isFull) {
            throw new IOException("No space left on device");
        }
        applyChanges(changes);
    }

    private void applyChanges(List<RowChange> changes) {
        for (RowChange change : changes) {
            switch (change) {
                case RowChange.Put(Table table, int partition, long key, byte[] value) ->
                    getWritableRows(table, partition).compute(key, (_, _) -> value.length == 0 ? null : value);
                case RowChange.Append(Table table, int partition, long key, byte[] value) ->
                    getWritableRows(table, partition).merge(key, value, MemoryRowStore::concatenateValues);
                case RowChange.DeleteBelow(Table table, int partition, long endKey) ->
                    getWritableRows(table, partition).headMap(endKey).clear();
            }
        }
    }

    private static byte[] concatenateValues(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    @Override
    public DatabaseStatistics readStatistics() {
        return new DatabaseStatistics(0, 0, 0, 0, 0);
    }

    @Override
    public SortedFile createSortedFile(Table table, int partition) {
        return new MemoryFile(table, partition, new ArrayList<>());
    }

    @Override
    public void ingestFile(SortedFile file) throws IOException {
        writeChanges(((MemoryFile) file).changes());
    }

    @Override
    public synchronized void deleteRows(Table table, int partition) {
        ranges.remove(new Range(table, partition));
        exclusiveRanges.remove(new Range(table, partition));
    }

    @Override
    public void limitAuditFiles(long maxBytes) {}

    @Override
    public Snapshot createSnapshot() {
        return new MemorySnapshot(copy(), damageLog, getRepairCount());
    }

    @Override
    public synchronized long getFreeDiskBytes() {
        return isFull ? 0 : Long.MAX_VALUE;
    }

    @Override
    public List<DataFile> listDataFiles() {
        return List.of();
    }

    @Override
    public void verifyDataFile(DataFile file) {}

    @Override
    public synchronized void repairDatabase(CorruptionException corruption) {
        var losses = new ArrayList<Damage>();
        String cause = String.valueOf(corruption.getMessage());
        if (isCorrupt) {
            ranges.keySet().stream()
                    .map(Range::partition)
                    .distinct()
                    .sorted()
                    .forEach(partition -> losses.add(new Damage.Quarantined(partition, cause)));
            ranges.clear();
            exclusiveRanges.clear();
        }
        for (Range range : corruptRanges) {
            deleteRows(range.table(), range.partition());
            losses.add(Damage.ofTable(range.table(), range.partition(), cause));
        }
        isCorrupt = false;
        corruptRanges.clear();
        if (!losses.isEmpty()) {
            applyChanges(losses.stream().map(Damage::toInsertion).toList());
            damageLog.recordRepair(losses);
        }
    }

    @Override
    public DamageLog getDamageLog() {
        return damageLog;
    }

    @Override
    public boolean hasQuarantine() {
        return false;
    }

    @Override
    public void deleteQuarantine(long repairCount) {}

    @Override
    public void close() {}

    private NavigableMap<Long, byte[]> getReadableRows(Table table, int partition) throws CorruptionException {
        var range = new Range(table, partition);
        if (isCorrupt || corruptRanges.contains(range)) {
            throw new CorruptionException(
                    "checksum mismatch: table=%s partition=%d".formatted(table, partition), null, getRepairCount());
        }
        return ranges.getOrDefault(range, Collections.emptyNavigableMap());
    }

    private NavigableMap<Long, byte[]> getWritableRows(Table table, int partition) {
        return ranges.compute(new Range(table, partition), (range, rows) -> {
            boolean isShared = exclusiveRanges.add(range);
            return rows == null ? new TreeMap<>() : isShared ? new TreeMap<>(rows) : rows;
        });
    }

    private record MemoryFile(Table table, int partition, List<RowChange> changes) implements SortedFile {
        @Override
        public void appendRows(List<Row> rows) {
            rows.forEach(row -> changes.add(new RowChange.Put(table, partition, row.key(), row.value())));
        }

        @Override
        public void finish() {}

        @Override
        public void close() {}
    }

    private record MemorySnapshot(RowReader rows, DamageLog damageLog, long repairCount) implements Snapshot {
        @Override
        public List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
            return requireRows().readValues(table, partitions, keys);
        }

        @Override
        public List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
            return requireRows().scanRows(table, partition, startKey, maxBytes);
        }

        private RowReader requireRows() throws SnapshotLostException {
            if (damageLog.getRepairCount() != repairCount) {
                throw new SnapshotLostException("snapshot precedes a repair: repairCount=" + repairCount);
            }
            return rows;
        }

        @Override
        public void close() {}
    }
}
