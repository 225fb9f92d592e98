package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;

/** Maps the chunk indexes of a workload to chunks of the world. */
final class ChunkLayout {
    private static final int TOWN_WIDTH_CHUNKS = 6;

    /** The town lies across the corner of four areas, so the placement has to bring it onto one worker. */
    private static final int TOWN_OFFSET_CHUNKS = AreaId.SIDE_CHUNKS - 3;

    private ChunkLayout() {}

    /** Outside the town, the index is the Morton code, so a range of indexes is a compact region. */
    static ResourceId getChunkId(Workload workload, int chunkIndex) {
        return workload == Workload.TOWN
                ? ResourceId.ofChunk(
                        TOWN_OFFSET_CHUNKS + chunkIndex % TOWN_WIDTH_CHUNKS,
                        TOWN_OFFSET_CHUNKS + chunkIndex / TOWN_WIDTH_CHUNKS)
                : new ResourceId((long) chunkIndex << 1);
    }
}
