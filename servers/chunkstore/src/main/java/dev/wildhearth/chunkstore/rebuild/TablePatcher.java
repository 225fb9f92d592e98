package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowCursor;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Compares a peer's checksums with the rows that an earlier copy has left. Most are usually equal, and a file that is
 * ingested above deleted rows would be rewritten by compaction several times. It blocks.
 */
record TablePatcher(RowReader rows, Table table, int partition) {
    boolean hasRows() throws IOException {
        return !rows.scanChecksums(table, partition, 0, 1).isEmpty();
    }

    /**
     * Returns the keys in the range of {@code page} that differ or exist on one side only, or nothing if there is no row
     * from {@code startKey} on.
     */
    Optional<List<Long>> listDifferingKeys(long startKey, PeerProtocol.Rows page) throws IOException {
        var cursor = RowCursor.ofChecksums(rows, table, partition);
        Row oldRow = cursor.findRow(startKey);
        if (oldRow == null) {
            return Optional.empty();
        }
        var keys = new ArrayList<Long>();
        for (Row row : page.rows()) {
            boolean isEqual = false;
            for (; oldRow != null && oldRow.key() <= row.key(); oldRow = cursor.findRowAfter(oldRow)) {
                if (oldRow.key() < row.key()) {
                    keys.add(oldRow.key());
                } else {
                    isEqual = Arrays.equals(oldRow.value(), row.value());
                }
            }
            if (!isEqual) {
                keys.add(row.key());
            }
        }
        for (; oldRow != null && page.isLast(); oldRow = cursor.findRowAfter(oldRow)) {
            keys.add(oldRow.key());
        }
        return Optional.of(keys);
    }
}
