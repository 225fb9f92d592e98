package dev.wildhearth.cli.promises;

import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;

/** The workload's chunks. Each is in its own area and has a chest, contended blocks and markers, above the terrain. */
final class Sites {
    static final int COUNT = 8;
    static final int FIRST_CONTENDED_BLOCK_INDEX = 216 << 8;
    static final int FIRST_MARKER_BLOCK_INDEX = FIRST_CONTENDED_BLOCK_INDEX + 4;
    static final int END_BLOCK_INDEX = 256 << 8;

    private static final int CHEST_BLOCK_INDEX = 215 << 8;
    private static final int SPACING_CHUNKS = 37;

    private Sites() {}

    static Position getBlockPosition(int siteIndex, int blockIndex) {
        int origin = 16 * SPACING_CHUNKS * siteIndex;
        return Actions.createPosition(origin + (blockIndex & 15), blockIndex >> 8, origin + ((blockIndex >> 4) & 15));
    }

    static Position getChestPosition(int siteIndex) {
        return getBlockPosition(siteIndex, CHEST_BLOCK_INDEX);
    }

    static int getSiteIndex(int chunkX) {
        return chunkX / SPACING_CHUNKS;
    }
}
