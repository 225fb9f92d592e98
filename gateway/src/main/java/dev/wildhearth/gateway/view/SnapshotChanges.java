package dev.wildhearth.gateway.view;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists one chunk's block changes for its snapshots. A busy chunk changes between any two, and its own table is slow to
 * scan, so this merges the new changes into the previous list. See journal/gateway-limits.md.
 */
final class SnapshotChanges {
    /** Up to two entries, in an array with spare capacity. */
    static final int MAX_BYTES_PER_CHANGE = 3 * Integer.BYTES;

    private final Chunk chunk;

    /** Packed changes, of which the last of each block is current. Null while no recent snapshot has needed them. */
    private @Nullable IntArrayList changes;

    SnapshotChanges(Chunk chunk) {
        this.chunk = chunk;
    }

    /** Records {@code mutations}, which the chunk has applied. */
    void addMutations(List<Mutation> mutations) {
        if (changes == null) {
            return;
        }
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.SetBlock setBlock) {
                changes.add(setBlock.pack());
            }
        }
        if (changes.size() > 2 * chunk.getBlockChangeCount()) {
            changes = null;
        }
    }

    /** Returns one packed change for each changed block. The list is valid until the next mutation. */
    IntList listChanges() {
        if (changes == null) {
            changes = IntArrayList.wrap(chunk.getBlockChanges());
        } else if (changes.size() > chunk.getBlockChangeCount()) {
            removeOverwrittenChanges(changes);
        }
        return changes;
    }

    private static void removeOverwrittenChanges(IntArrayList changes) {
        var seenBlocks = new BitSet(1 << Character.SIZE);
        int[] elements = changes.elements();
        int firstKeptIndex = changes.size();
        for (int index = changes.size() - 1; index >= 0; index--) {
            int blockIndex = Mutation.SetBlock.unpack(elements[index]).blockIndex();
            if (!seenBlocks.get(blockIndex)) {
                seenBlocks.set(blockIndex);
                elements[--firstKeptIndex] = elements[index];
            }
        }
        changes.removeElements(0, firstKeptIndex);
    }
}
