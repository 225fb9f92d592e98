package dev.wildhearth.checker;

/** The facts about a world that follow from its settings, and are inputs to a check. Thread-safe. */
public interface GeneratedWorld {
    int getPartition(long resourceId);

    /** Returns a chunk's terrain before any edit, in the player protocol's encoding. */
    byte[] generateTerrain(long chunkId);
}
