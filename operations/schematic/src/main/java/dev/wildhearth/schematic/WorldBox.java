package dev.wildhearth.schematic;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.stream.IntStream;

/** The blocks from {@code min} to {@code max}, inclusive. */
public record WorldBox(BlockPosition min, BlockPosition max) {
    /** Throws {@link SchematicException} unless the box is inside {@code world}. */
    public static WorldBox of(WorldSettings world, BlockPosition min, int width, int height, int length) {
        long sideBlocks = (long) world.sideChunks() * BlockPosition.CHUNK_SIDE;
        if (Math.min(height, Math.min(width, length)) < 1
                || (long) min.x() + width > sideBlocks
                || (long) min.z() + length > sideBlocks
                || (long) min.y() + height > BlockPosition.WORLD_HEIGHT) {
            throw new SchematicException(
                    "the area is empty, or reaches outside the world: lowest_corner=%s width=%d height=%d length=%d world_side_blocks=%d world_height=%d"
                            .formatted(min, width, height, length, sideBlocks, BlockPosition.WORLD_HEIGHT));
        }
        return new WorldBox(min, new BlockPosition(min.x() + width - 1, min.y() + height - 1, min.z() + length - 1));
    }

    int getWidth() {
        return max.x() - min.x() + 1;
    }

    int getHeight() {
        return max.y() - min.y() + 1;
    }

    int getLength() {
        return max.z() - min.z() + 1;
    }

    ChunkBox intersectChunk(ResourceId chunkId) {
        return ChunkBox.ofIntersection(chunkId, min, max);
    }

    /** Returns the chunks in rows of equal z, each by ascending x. */
    List<List<ResourceId>> listChunkRows() {
        ResourceId first = min.getChunkId();
        ResourceId last = max.getChunkId();
        return IntStream.rangeClosed(first.getChunkZ(), last.getChunkZ())
                .mapToObj(chunkZ -> IntStream.rangeClosed(first.getChunkX(), last.getChunkX())
                        .mapToObj(chunkX -> ResourceId.ofChunk(chunkX, chunkZ))
                        .toList())
                .toList();
    }

    List<ResourceId> listChunks() {
        return listChunkRows().stream().flatMap(List::stream).toList();
    }
}
