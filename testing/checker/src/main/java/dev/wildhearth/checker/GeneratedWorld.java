package dev.wildhearth.checker;

import dev.wildhearth.checker.format.TerrainBlocks;

/** The facts about a world that follow from its settings, and are inputs to a check. Thread-safe. */
public interface GeneratedWorld {
    int getPartition(long resourceId);

    /** Returns a chunk's terrain before any edit. */
    TerrainBlocks generateTerrain(long chunkId);
}
