package dev.wildhearth.compare.load;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The state that the acknowledged edits imply, whatever their order. Thread-safe. */
public final class ExpectedWorld {
    /** A chunk as a replica stores it. */
    public record StoredChunk(int chunkIndex, long version, int itemCount, int dataBytes) {}

    private final AtomicIntegerArray editCounts;
    private final AtomicIntegerArray itemDeltas;

    public ExpectedWorld(int chunkCount) {
        editCounts = new AtomicIntegerArray(chunkCount);
        itemDeltas = new AtomicIntegerArray(chunkCount);
    }

    public void recordEdit(ChunkEdit edit) {
        int[] chunkIndexes = edit.chunkIndexes();
        for (int index = 0; index < chunkIndexes.length; index++) {
            editCounts.incrementAndGet(chunkIndexes[index]);
            if (chunkIndexes.length > 1) {
                itemDeltas.addAndGet(chunkIndexes[index], edit.getItemDelta(index));
            }
        }
    }

    /** Throws unless {@code chunks} has every chunk once, in its expected state. */
    public void verifyReplica(String replica, Collection<StoredChunk> chunks) {
        Answers.requireEqual("chunk count of " + replica, editCounts.length(), chunks.size());
        List<StoredChunk> sortedChunks = chunks.stream()
                .sorted(Comparator.comparingInt(StoredChunk::chunkIndex))
                .toList();
        for (int index = 0; index < sortedChunks.size(); index++) {
            var expected = new StoredChunk(
                    index,
                    ChunkEdit.INITIAL_VERSION + (long) editCounts.get(index),
                    ChunkEdit.INITIAL_ITEM_COUNT + itemDeltas.get(index),
                    ChunkEdit.DATA_BYTES);
            Answers.requireEqual("chunk of " + replica, expected, sortedChunks.get(index));
        }
    }
}
