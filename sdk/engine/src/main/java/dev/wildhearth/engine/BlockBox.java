package dev.wildhearth.engine;

import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;

/** A box of blocks that includes both bounds of each axis. It may extend beyond the world. */
record BlockBox(int minX, int minY, int minZ, int maxX, int maxY, int maxZ) {
    static BlockBox ofCorners(BlockPosition first, BlockPosition second) {
        return new BlockBox(
                Math.min(first.x(), second.x()),
                Math.min(first.y(), second.y()),
                Math.min(first.z(), second.z()),
                Math.max(first.x(), second.x()),
                Math.max(first.y(), second.y()),
                Math.max(first.z(), second.z()));
    }

    static BlockBox ofRadius(BlockPosition center, int radius) {
        return new BlockBox(
                center.x() - radius,
                center.y() - radius,
                center.z() - radius,
                center.x() + radius,
                center.y() + radius,
                center.z() + radius);
    }

    boolean contains(BlockPosition position) {
        return position.x() >= minX
                && position.x() <= maxX
                && position.y() >= minY
                && position.y() <= maxY
                && position.z() >= minZ
                && position.z() <= maxZ;
    }

    /** Returns the chunks of {@code world} that the box overlaps, but at most one more than an edit may use. */
    List<ResourceId> listChunkIds(WorldSettings world) {
        int maxChunkX = Math.min(maxX / BlockPosition.CHUNK_SIDE, world.sideChunks() - 1);
        int maxChunkZ = Math.min(maxZ / BlockPosition.CHUNK_SIDE, world.sideChunks() - 1);
        var chunkIds = new ArrayList<ResourceId>();
        for (int chunkX = Math.max(0, minX) / BlockPosition.CHUNK_SIDE; chunkX <= maxChunkX; chunkX++) {
            for (int chunkZ = Math.max(0, minZ) / BlockPosition.CHUNK_SIDE; chunkZ <= maxChunkZ; chunkZ++) {
                chunkIds.add(ResourceId.ofChunk(chunkX, chunkZ));
                if (chunkIds.size() > ResourceDeclaration.MAX_RESOURCE_COUNT) {
                    return chunkIds;
                }
            }
        }
        return chunkIds;
    }
}
