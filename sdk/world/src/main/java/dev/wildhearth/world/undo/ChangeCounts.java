package dev.wildhearth.world.undo;

import dev.wildhearth.codec.Since;
import dev.wildhearth.world.EntityState;

/**
 * What an undo has changed. A location or item counts once for each reverted edit that changed it.
 *
 * @param dataCount entries of custom data and block data
 * @param movedItemCount items that returned to the container that an edit took them from
 * @param recreatedItemCount items that an edit had consumed
 * @param removedItemCount items that an edit had produced
 * @param entityCount entities that were restored, removed or given their old motion
 */
public record ChangeCounts(
        long blockCount,
        long containerCount,
        long machineCount,
        long dataCount,
        long movedItemCount,
        long recreatedItemCount,
        long removedItemCount,
        @Since(EntityState.CLUSTER_VERSION) long entityCount) {
    public static final ChangeCounts ZERO = new ChangeCounts(0, 0, 0, 0, 0, 0, 0);

    public ChangeCounts(
            long blockCount,
            long containerCount,
            long machineCount,
            long dataCount,
            long movedItemCount,
            long recreatedItemCount,
            long removedItemCount) {
        this(
                blockCount,
                containerCount,
                machineCount,
                dataCount,
                movedItemCount,
                recreatedItemCount,
                removedItemCount,
                0);
    }

    public ChangeCounts add(ChangeCounts other) {
        return new ChangeCounts(
                blockCount + other.blockCount,
                containerCount + other.containerCount,
                machineCount + other.machineCount,
                dataCount + other.dataCount,
                movedItemCount + other.movedItemCount,
                recreatedItemCount + other.recreatedItemCount,
                removedItemCount + other.removedItemCount,
                entityCount + other.entityCount);
    }
}
