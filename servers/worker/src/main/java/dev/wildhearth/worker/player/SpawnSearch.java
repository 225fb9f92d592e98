package dev.wildhearth.worker.player;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.NaturalBlocks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds where a new player can stand: in two free blocks, above one that is not air. */
final class SpawnSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpawnSearch.class);
    private static final int LAYER_BLOCKS = BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE;

    private SpawnSearch() {}

    /** Returns the position in {@code chunk} that is nearest to {@code origin}, or null if the chunk has none. */
    static @Nullable BlockPosition findFreePosition(Chunk chunk, BlockPosition origin) {
        try {
            return searchLayers(chunk, origin);
        } catch (DecodingException e) {
            // A store checks only the framing of terrain, and its next comparison replaces the copy.
            LOGGER.error("A spawn chunk has malformed terrain: chunkId={} cause={}", chunk.getId(), e.getMessage());
            return null;
        }
    }

    private static @Nullable BlockPosition searchLayers(Chunk chunk, BlockPosition origin) {
        BlockPosition nearest = null;
        long nearestSquaredDistance = Long.MAX_VALUE;
        // The layers alternate above and below the origin, at increasing distance.
        for (int layerCount = 0; layerCount < 2 * BlockPosition.WORLD_HEIGHT; layerCount++) {
            int offsetY = layerCount % 2 == 0 ? -layerCount / 2 : layerCount / 2 + 1;
            if ((long) offsetY * offsetY >= nearestSquaredDistance) {
                break;
            }
            int y = origin.y() + offsetY;
            if (y < 1 || y > BlockPosition.WORLD_HEIGHT - 2) {
                continue;
            }
            for (int blockIndex = y * LAYER_BLOCKS; blockIndex < (y + 1) * LAYER_BLOCKS; blockIndex++) {
                if (canStand(chunk, blockIndex)) {
                    BlockPosition position = BlockPosition.ofBlockIndex(chunk.getId(), blockIndex);
                    if (position.computeSquaredDistance(origin) < nearestSquaredDistance) {
                        nearest = position;
                        nearestSquaredDistance = position.computeSquaredDistance(origin);
                    }
                }
            }
        }
        return nearest;
    }

    private static boolean canStand(Chunk chunk, int blockIndex) {
        return isFree(chunk, blockIndex)
                && isFree(chunk, blockIndex + LAYER_BLOCKS)
                && chunk.getBlock(blockIndex - LAYER_BLOCKS) != NaturalBlocks.AIR;
    }

    private static boolean isFree(Chunk chunk, int blockIndex) {
        return chunk.getBlock(blockIndex) == NaturalBlocks.AIR
                && chunk.getContainer(blockIndex) == null
                && chunk.getMachine(blockIndex) == null;
    }
}
