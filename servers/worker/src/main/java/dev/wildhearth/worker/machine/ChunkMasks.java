package dev.wildhearth.worker.machine;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;

/** Sets of one area's 64 chunks, as the bits of a {@code long}. */
final class ChunkMasks {
    private ChunkMasks() {}

    /** The lowest bit of an id is its kind, and the next six are its Morton code within the area. */
    static long computeBit(ResourceId chunkId) {
        return 1L << ((chunkId.value() >>> 1) & (Long.SIZE - 1));
    }

    static List<ResourceId> listChunks(AreaId areaId, long mask) {
        var chunkIds = new ArrayList<ResourceId>(Long.bitCount(mask));
        for (long bits = mask; bits != 0; bits &= bits - 1) {
            chunkIds.add(new ResourceId(areaId.getFirstChunk().value() + 2L * Long.numberOfTrailingZeros(bits)));
        }
        return chunkIds;
    }
}
