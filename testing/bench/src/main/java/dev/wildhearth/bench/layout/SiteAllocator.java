package dev.wildhearth.bench.layout;

import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Gives each container and machine its own block, from the layer below the building layers downward. */
final class SiteAllocator {
    private final Long2IntOpenHashMap siteCountsByChunk = new Long2IntOpenHashMap();

    BlockPosition allocatePosition(ChunkPoint chunk) {
        return chunk.getBlock(WorldLayout.FIRST_BUILDING_BLOCK_INDEX
                - 1
                - siteCountsByChunk.addTo(chunk.getId().value(), 1));
    }
}
