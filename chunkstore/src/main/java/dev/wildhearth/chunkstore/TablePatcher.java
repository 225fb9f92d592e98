package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Compares a peer's page with the rows that an earlier copy has left. Most are usually equal, and a file that is ingested
 * above deleted rows would be rewritten by compaction several times. It blocks.
 */
record TablePatcher(RowReader rows, Table table, int partition) {
    private static final byte[] ABSENT = new byte[0];

    /** Returns the changes that make the rows from {@code startKey} equal {@code page}, or nothing if no such row exists. */
    Optional<List<RowChange>> computeChanges(long startKey, PeerProtocol.Rows page) throws IOException {
        var cursor = new RowCursor(rows, table, partition);
        Row oldRow = cursor.findRow(startKey);
        if (oldRow == null) {
            return Optional.empty();
        }
        var changes = new ArrayList<RowChange>();
        for (Row row : page.rows()) {
            for (; oldRow != null && oldRow.key() < row.key(); oldRow = cursor.findRowAfter(oldRow)) {
                changes.add(new RowChange.Put(table, partition, oldRow.key(), ABSENT));
            }
            byte[] oldValue = ABSENT;
            if (oldRow != null && oldRow.key() == row.key()) {
                oldValue = oldRow.value();
                oldRow = cursor.findRowAfter(oldRow);
            }
            if (!Arrays.equals(oldValue, row.value())) {
                changes.add(new RowChange.Put(table, partition, row.key(), row.value()));
            }
        }
        for (; oldRow != null && page.isLast(); oldRow = cursor.findRowAfter(oldRow)) {
            changes.add(new RowChange.Put(table, partition, oldRow.key(), ABSENT));
        }
        return Optional.of(changes);
    }
}
