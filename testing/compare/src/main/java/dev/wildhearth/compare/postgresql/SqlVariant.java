package dev.wildhearth.compare.postgresql;

import dev.wildhearth.compare.load.ChunkEdit;
import dev.wildhearth.compare.load.LoadLevel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A way to send edits to the routines of schema.sql. Each call is one round trip. */
enum SqlVariant {
    PLAIN("SELECT apply_edit(?, ?, ?)"),
    EARLY_RELEASE("CALL apply_edit_releasing_early(?, ?, ?)"),
    BATCHED("SELECT apply_batch(?, ?, ?, ?, ?, true)"),
    BATCHED_EARLY_RELEASE("CALL apply_batch_releasing_early(?, ?, ?, ?, ?, true)"),
    /** Saves only the last state of each chunk in a batch, so it writes less than all other variants. */
    BATCHED_COALESCED("CALL apply_batch_releasing_early(?, ?, ?, ?, ?, false)");

    private final String sql;

    SqlVariant(String sql) {
        this.sql = sql;
    }

    String getSql() {
        return sql;
    }

    LoadLevel createLevel(int clientCount, int batchSize) {
        return new LoadLevel(
                name().toLowerCase(Locale.ROOT) + (isBatched() ? "_" + batchSize : ""), clientCount, batchSize);
    }

    void bindEdits(PreparedStatement statement, List<ChunkEdit> edits) throws SQLException {
        if (isBatched()) {
            bindBatch(statement, edits);
        } else {
            bindEdit(statement, edits.getFirst());
        }
    }

    private boolean isBatched() {
        return this != PLAIN && this != EARLY_RELEASE;
    }

    private static void bindEdit(PreparedStatement statement, ChunkEdit edit) throws SQLException {
        int[] chunkIds = edit.chunkIndexes().clone();
        Arrays.sort(chunkIds);
        int[] itemDeltas = new int[chunkIds.length];
        for (int index = 0; index < chunkIds.length; index++) {
            itemDeltas[Arrays.binarySearch(chunkIds, edit.chunkIndexes()[index])] = edit.getItemDelta(index);
        }
        statement.setObject(1, chunkIds);
        statement.setObject(2, itemDeltas);
        statement.setBytes(3, edit.data());
    }

    private static void bindBatch(PreparedStatement statement, List<ChunkEdit> edits) throws SQLException {
        var chunkIds = new IntArrayList();
        var itemDeltas = new IntArrayList();
        var offsets = new IntArrayList();
        byte[] payloads = new byte[edits.size() * ChunkEdit.DATA_BYTES];
        int offset = 0;
        for (ChunkEdit edit : edits) {
            for (int index = 0; index < edit.chunkIndexes().length; index++) {
                chunkIds.add(edit.chunkIndexes()[index]);
                itemDeltas.add(edit.getItemDelta(index));
                offsets.add(offset);
            }
            System.arraycopy(edit.data(), 0, payloads, offset, ChunkEdit.DATA_BYTES);
            offset += ChunkEdit.DATA_BYTES;
        }
        statement.setObject(1, chunkIds.toIntArray());
        statement.setObject(2, itemDeltas.toIntArray());
        statement.setObject(3, offsets.toIntArray());
        statement.setBytes(4, payloads);
        statement.setInt(5, ChunkEdit.DATA_BYTES);
    }
}
