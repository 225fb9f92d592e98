package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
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

    private boolean isFull;
    private boolean isCorrupt;

    /** Returns an independent store with the same rows, such as the image for a later disk rollback. */
    public synchronized MemoryRowStore copy() {
        var copy = new MemoryRowStore();
        copy.ranges = new HashMap<>(ranges);
        copy.isCorrupt = isCorrupt;
        exclusiveRanges.clear();
        return copy;
    }

    /** Makes writes fail, or succeed again. */
    public synchronized void setFull(boolean newIsFull) {
        isFull = newIsFull;
    }

    /** Makes every read fail its checksum until {@link #resetDatabase}. */
    public synchronized void corrupt() {
        isCorrupt = true;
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
        for (RowChange change : changes) {
            switch (change) {
                case RowChange.Put(Table table, int partition, long key, byte[] value) ->
                    getWritableRows(table, partition).compute(key, (_, _) -> value.length == 0 ? null : value);
                case RowChange.DeleteBelow(Table table, int partition, long endKey) ->
                    getWritableRows(table, partition).headMap(endKey).clear();
            }
        }
    }

    @Override
    public void ingestRows(Table table, int partition, List<Row> rows) throws IOException {
        writeChanges(rows.stream()
                .<RowChange>map(row -> new RowChange.Put(table, partition, row.key(), row.value()))
                .toList());
    }

    @Override
    public synchronized void deleteRows(Table table, int partition) {
        ranges.remove(new Range(table, partition));
        exclusiveRanges.remove(new Range(table, partition));
    }

    @Override
    public Snapshot createSnapshot() {
        return new MemorySnapshot(copy());
    }

    @Override
    public synchronized long getFreeDiskBytes() {
        return isFull ? 0 : Long.MAX_VALUE;
    }

    @Override
    public List<String> listDataFiles() {
        return List.of();
    }

    @Override
    public long verifyDataFile(String name) {
        return 0;
    }

    @Override
    public synchronized void resetDatabase() {
        ranges.clear();
        exclusiveRanges.clear();
        isCorrupt = false;
    }

    @Override
    public void deleteQuarantine() {}

    @Override
    public void close() {}

    private NavigableMap<Long, byte[]> getReadableRows(Table table, int partition) throws CorruptionException {
        if (isCorrupt) {
            throw new CorruptionException("checksum mismatch: table=%s partition=%d".formatted(table, partition), null);
        }
        return ranges.getOrDefault(new Range(table, partition), Collections.emptyNavigableMap());
    }

    private NavigableMap<Long, byte[]> getWritableRows(Table table, int partition) {
        return ranges.compute(new Range(table, partition), (range, rows) -> {
            boolean isShared = exclusiveRanges.add(range);
            return rows == null ? new TreeMap<>() : isShared ? new TreeMap<>(rows) : rows;
        });
    }

    private record MemorySnapshot(RowReader rows) implements Snapshot {
        @Override
        public List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
            return rows.readValues(table, partitions, keys);
        }

        @Override
        public List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
            return rows.scanRows(table, partition, startKey, maxBytes);
        }

        @Override
        public void close() {}
    }
}
