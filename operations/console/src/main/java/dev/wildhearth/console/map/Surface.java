package dev.wildhearth.console.map;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.NaturalBlocks;

/** The top blocks of a square of columns, row by row. A column is its y, then its block type with the low byte first. */
record Surface(int side, byte[] bytes) {
    private static final int COLUMN_BYTES = 3;

    Surface(int side) {
        this(side, new byte[side * side * COLUMN_BYTES]);
    }

    /** A column whose top is water has the y of the ground below it, so that a map can show depth. */
    static Surface ofChunk(Chunk chunk) {
        int side = BlockPosition.CHUNK_SIDE;
        var surface = new Surface(side);
        for (int columnIndex = 0; columnIndex < side * side; columnIndex++) {
            int topType = NaturalBlocks.AIR;
            int blockType;
            int y = BlockPosition.WORLD_HEIGHT;
            do {
                y--;
                blockType = chunk.getBlock(y * side * side + columnIndex);
                topType = topType == NaturalBlocks.AIR ? blockType : topType;
            } while (y > 0 && (blockType == NaturalBlocks.AIR || blockType == NaturalBlocks.WATER));
            surface.setColumn(columnIndex % side, columnIndex / side, y, topType);
        }
        return surface;
    }

    void setColumn(int x, int z, int y, int blockType) {
        int offset = getOffset(x, z);
        bytes[offset] = (byte) y;
        bytes[offset + 1] = (byte) blockType;
        bytes[offset + 2] = (byte) (blockType >> 8);
    }

    void copyColumns(Surface source, int targetX, int targetZ) {
        for (int z = 0; z < source.side; z++) {
            System.arraycopy(
                    source.bytes,
                    source.getOffset(0, z),
                    bytes,
                    getOffset(targetX, targetZ + z),
                    source.side * COLUMN_BYTES);
        }
    }

    private int getOffset(int x, int z) {
        return (z * side + x) * COLUMN_BYTES;
    }
}
