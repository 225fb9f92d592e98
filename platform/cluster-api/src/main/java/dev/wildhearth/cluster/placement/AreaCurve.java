package dev.wildhearth.cluster.placement;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;

/**
 * Numbers areas along a Hilbert curve, so that any range of numbers is a connected and compact part of the world. An
 * area's number is its <i>slot</i>. Slots repeat in worlds of more than 262,144 chunks per side.
 */
public final class AreaCurve {
    private static final int ORDER = 15;
    public static final int SLOT_COUNT = 1 << (2 * ORDER);

    private AreaCurve() {}

    public static int computeSlot(AreaId areaId) {
        ResourceId chunk = areaId.getFirstChunk();
        int x = chunk.getChunkX() / AreaId.SIDE_CHUNKS;
        int z = chunk.getChunkZ() / AreaId.SIDE_CHUNKS;
        int slot = 0;
        for (int level = ORDER - 1; level >= 0; level--) {
            int xBit = (x >>> level) & 1;
            int zBit = (z >>> level) & 1;
            slot = slot << 2 | (3 * xBit ^ zBit);
            if (zBit == 0) {
                // The first and the last quadrant are mirrored along a diagonal.
                int previousX = x;
                x = z ^ -xBit;
                z = previousX ^ -xBit;
            }
        }
        return slot;
    }
}
