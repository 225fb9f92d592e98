package dev.wildhearth.checker;

import dev.wildhearth.checker.format.TerrainDecoder;

/** The facts about a world that follow from its settings, and are inputs to a check. Thread-safe. */
public interface GeneratedWorld {
    int getPartition(long resourceId);

    /** Returns a chunk's terrain before any edit, in the player protocol's encoding. */
    byte[] generateTerrain(long chunkId);

    /** Returns the digest of that terrain's blocks. */
    default int computeTerrainDigest(long chunkId) {
        return new TerrainDecoder(generateTerrain(chunkId)).computeDigest();
    }
}
