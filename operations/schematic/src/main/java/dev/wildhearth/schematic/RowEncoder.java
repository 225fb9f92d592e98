package dev.wildhearth.schematic;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** Encodes the blocks of one row of chunks, by ascending x. Each row of blocks is read once, from its start to its end. */
final class RowEncoder {
    private static final int SIDE = BlockPosition.CHUNK_SIDE;

    private final WorldBox box;
    private final int[] typesByIndex;
    private final boolean[] isChest;
    private final boolean hasChests;
    private final int[] sectionTypes = new int[Terrain.SECTION_BLOCK_COUNT];

    /** By a block index divided by the chunk's side. Those of rows outside the box are unused. */
    private final ByteReader[] readers = new ByteReader[BlockPosition.WORLD_HEIGHT * SIDE];

    RowEncoder(BlockGrid grid, int[] typesByIndex, boolean[] isChest, WorldBox box, int chunkZ) {
        this.box = box;
        this.typesByIndex = typesByIndex;
        this.isChest = isChest;
        hasChests = Arrays.stream(typesByIndex).anyMatch(type -> isChest[type]);
        int lastZ = Math.min(box.max().z(), chunkZ * SIDE + SIDE - 1);
        for (int y = box.min().y(); y <= box.max().y(); y++) {
            for (int z = Math.max(box.min().z(), chunkZ * SIDE); z <= lastZ; z++) {
                readers[y * SIDE + z % SIDE] =
                        grid.openRow(y - box.min().y(), z - box.min().z());
            }
        }
    }

    /** Returns the next chunk, with air outside the box, and passes the block index of each chest to {@code onChest}. */
    Terrain encodeChunk(ResourceId chunkId, IntConsumer onChest) {
        ChunkBox part = box.intersectChunk(chunkId);
        int minX = part.minBlockIndex() % SIDE;
        int maxX = part.maxBlockIndex() % SIDE;
        return Terrain.ofSections(sectionIndex -> {
            int firstIndex = sectionIndex * sectionTypes.length;
            Arrays.fill(sectionTypes, NaturalBlocks.AIR);
            for (int offset = 0; offset < sectionTypes.length; offset += SIDE) {
                if (part.contains(firstIndex + offset + minX)) {
                    readBlocks(readers[(firstIndex + offset) / SIDE], offset + minX, offset + maxX);
                }
            }
            if (hasChests) {
                findChests(firstIndex, onChest);
            }
            return sectionTypes;
        });
    }

    private void readBlocks(ByteReader reader, int firstOffset, int lastOffset) {
        for (int offset = firstOffset; offset <= lastOffset; offset++) {
            sectionTypes[offset] = typesByIndex[reader.readInt()];
        }
    }

    private void findChests(int firstIndex, IntConsumer onChest) {
        for (int offset = 0; offset < sectionTypes.length; offset++) {
            if (isChest[sectionTypes[offset]]) {
                onChest.accept(firstIndex + offset);
            }
        }
    }
}
