package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.BlockChanges;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.TerrainBlocks;
import dev.wildhearth.checker.format.TerrainDecoder;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes the digest of a chunk's blocks, and decodes each distinct terrain only once. Thread-safe. */
final class BlockDigester {
    private final DigestCache terrainDigests;

    BlockDigester(DigestCache terrainDigests) {
        this.terrainDigests = terrainDigests;
    }

    static long hashBytes(long seed, ByteBuffer bytes) {
        long hash = Digests.combineHash(seed, bytes.remaining());
        var checksum = new CRC32C();
        checksum.update(bytes);
        return Digests.combineHash(hash, checksum.getValue());
    }

    int computeDigest(long chunkId, byte[] terrain, int[] blockChanges) {
        var decoder = new TerrainDecoder(terrain);
        return terrainDigests.computeIfAbsent(hashBytes(chunkId, ByteBuffer.wrap(terrain)), decoder::computeDigest)
                + computeDifference(decoder, blockChanges);
    }

    /** Returns what {@code blockChanges} add to the digest of {@code terrain}. */
    static int computeDifference(TerrainBlocks terrain, int[] blockChanges) {
        int digest = 0;
        for (int change : BlockChanges.mergeChanges(blockChanges)) {
            int blockIndex = BlockChanges.getBlockIndex(change);
            digest += Digests.digestBlock(blockIndex, BlockChanges.getBlockType(change))
                    - Digests.digestBlock(blockIndex, terrain.getBlock(blockIndex));
        }
        return digest;
    }
}
