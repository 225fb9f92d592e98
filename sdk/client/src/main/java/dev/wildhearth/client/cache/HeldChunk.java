package dev.wildhearth.client.cache;

import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.List;

/** A chunk that the client holds: its snapshot, and the deltas since. */
final class HeldChunk {
    private static final int BLOCK_INDEX_MASK = 0xFFFF;

    private final ChunkSnapshot snapshot;

    /** The last change of each block by block index, including those of the snapshot. Empty until the first delta. */
    private final Int2IntMap changes = new Int2IntLinkedOpenHashMap(0);

    private long version;

    HeldChunk(ChunkSnapshot snapshot) {
        this.snapshot = snapshot;
        version = snapshot.getVersion();
    }

    boolean isChanged() {
        return version != snapshot.getVersion();
    }

    void applyDelta(ChunkDelta delta) {
        if (!isChanged()) {
            addChanges(snapshot.getBlockChangesList());
        }
        addChanges(delta.getBlockChangesList());
        version = delta.getVersion();
    }

    /** Requires a changed chunk. */
    ChunkSnapshot createSnapshot() {
        return snapshot.toBuilder()
                .setVersion(version)
                .clearBlockChanges()
                .addAllBlockChanges(changes.values())
                .build();
    }

    private void addChanges(List<Integer> blockChanges) {
        for (int change : blockChanges) {
            changes.put(change & BLOCK_INDEX_MASK, change);
        }
    }
}
