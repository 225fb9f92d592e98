package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.util.List;

/** Blocking, thread-safe reads. Damaged data causes a {@link CorruptionException}, and never reads as absent. */
public interface RowReader {
    /** Returns the value of each key, or an empty array for an absent row. */
    List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException;

    /** Returns rows from {@code startKey} in ascending order, until their values total {@code maxBytes} or more. */
    List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException;

    /** Like {@link #scanRows}, but returns each value's {@link RowChecksums checksum} instead of the value. */
    default List<Row> scanChecksums(Table table, int partition, long startKey, int maxBytes) throws IOException {
        return scanRows(table, partition, startKey, maxBytes).stream()
                .map(row -> new Row(row.key(), RowChecksums.computeChecksum(row.value())))
                .toList();
    }

    default byte[] readValue(Table table, int partition, long key) throws IOException {
        return readValues(table, new int[] {partition}, new long[] {key}).getFirst();
    }
}
