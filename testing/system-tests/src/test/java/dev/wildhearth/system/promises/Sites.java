package dev.wildhearth.system.promises;

import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Kind;
import java.util.List;

/**
 * The workload's chunks. Each site is in its own area and has two chests, contended blocks, markers and a crater, above
 * the terrain. The other chunks in its players' views get only occasional markers, so that reconnects confirm them.
 */
final class Sites {
    static final int COUNT = 8;
    static final int VIEW_RADIUS_CHUNKS = 3;
    static final int VIEW_CHUNK_COUNT = (2 * VIEW_RADIUS_CHUNKS + 1) * (2 * VIEW_RADIUS_CHUNKS + 1);
    static final int FIRST_MACHINE_BLOCK_INDEX = 214 << 8;
    static final int FIRST_CONTENDED_BLOCK_INDEX = 216 << 8;
    static final int FIRST_MARKER_BLOCK_INDEX = FIRST_CONTENDED_BLOCK_INDEX + 4;
    static final int FIRST_CRATER_BLOCK_INDEX = 240 << 8;
    static final int END_BLOCK_INDEX = 256 << 8;

    private static final int CHEST_BLOCK_INDEX = 215 << 8;
    private static final int SPACING_CHUNKS = 37;
    /** A chunk index is {@code chunkX * SIDE_CHUNKS + chunkZ}. */
    private static final int SIDE_CHUNKS = 1000;

    private Sites() {}

    static Holder getChunk(int chunkX, int chunkZ) {
        return new Holder(Kind.CHUNK, chunkX * SIDE_CHUNKS + chunkZ);
    }

    static Holder getSiteChunk(int siteIndex) {
        return getNearbyChunk(siteIndex, 0, 0);
    }

    static Holder getNearbyChunk(int siteIndex, int offsetX, int offsetZ) {
        int center = VIEW_RADIUS_CHUNKS + SPACING_CHUNKS * siteIndex;
        return getChunk(center + offsetX, center + offsetZ);
    }

    static boolean isInView(int siteIndex, Holder chunk) {
        int center = getSiteChunk(siteIndex).index() % SIDE_CHUNKS;
        return Math.abs(chunk.index() / SIDE_CHUNKS - center) <= VIEW_RADIUS_CHUNKS
                && Math.abs(chunk.index() % SIDE_CHUNKS - center) <= VIEW_RADIUS_CHUNKS;
    }

    /** Returns a different chunk outside all views for each {@code index}. */
    static Holder getRemoteChunk(int index) {
        return new Holder(Kind.CHUNK, getSiteChunk(COUNT).index() + index);
    }

    static Position getBlockPosition(Holder chunk, int blockIndex) {
        return Actions.createPosition(
                16 * (chunk.index() / SIDE_CHUNKS) + (blockIndex & 15),
                blockIndex >> 8,
                16 * (chunk.index() % SIDE_CHUNKS) + ((blockIndex >> 4) & 15));
    }

    static List<Holder> listChests(int siteIndex) {
        return List.of(new Holder(Kind.CHEST, siteIndex), new Holder(Kind.CONVEYOR_CHEST, siteIndex));
    }

    static Position getChestPosition(Holder chest) {
        return getBlockPosition(getSiteChunk(chest.index()), CHEST_BLOCK_INDEX + (chest.kind() == Kind.CHEST ? 0 : 1));
    }
}
