package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition's rows of a table in ascending order. A scan costs less than a lookup for each key.
 * Its batches grow, so that a short use reads little that it does not return. It blocks.
 */
public final class RowCursor {
    private static final int MIN_BATCH_BYTES = 1 << 10;
    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final byte[] ABSENT = new byte[0];

    private interface Scan {
        List<Row> scanRows(long startKey, int maxBytes) throws IOException;
    }

    private final Scan scan;
    private final ArrayDeque<Row> batch = new ArrayDeque<>();
    private int batchBytes = MIN_BATCH_BYTES;
    private boolean isExhausted;

    public RowCursor(RowReader rows, Table table, int partition) {
        this((startKey, maxBytes) -> rows.scanRows(table, partition, startKey, maxBytes));
    }

    private RowCursor(Scan scan) {
        this.scan = scan;
    }

    /** Returns a cursor whose values are the rows' checksums. */
    public static RowCursor ofChecksums(RowReader rows, Table table, int partition) {
        return new RowCursor((startKey, maxBytes) -> rows.scanChecksums(table, partition, startKey, maxBytes));
    }

    /** Returns the first row from {@code startKey}, which is at least that of every earlier call. */
    public @Nullable Row findRow(long startKey) throws IOException {
        while (!batch.isEmpty() && batch.element().key() < startKey) {
            batch.remove();
        }
        if (batch.isEmpty() && !isExhausted) {
            batch.addAll(scan.scanRows(startKey, batchBytes));
            batchBytes = Math.min(MAX_BATCH_BYTES, 4 * batchBytes);
            isExhausted = batch.isEmpty();
        }
        return batch.peek();
    }

    public @Nullable Row findRowAfter(Row row) throws IOException {
        return row.key() == Long.MAX_VALUE ? null : findRow(row.key() + 1);
    }

    /** Returns the value of {@code key}, or an empty array. Keys ascend as for {@link #findRow}. */
    public byte[] readValue(long key) throws IOException {
        Row row = findRow(key);
        return row != null && row.key() == key ? row.value() : ABSENT;
    }
}
