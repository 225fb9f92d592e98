package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.BlockChanges;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.TerrainDecoder;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.CRC32C;

/** Computes the digest of a chunk's blocks, and decodes each distinct terrain only once. Thread-safe. */
final class BlockDigester {
    private static final long TAG_MASK = -1L << Integer.SIZE;

    /** A direct-mapped cache. An entry has the high half of the terrain's hash above the terrain's digest. */
    private final AtomicLongArray terrainDigests;

    BlockDigester(int cacheSize) {
        terrainDigests = new AtomicLongArray(Integer.highestOneBit(cacheSize));
    }

    static long hashBytes(long seed, ByteBuffer bytes) {
        long hash = Digests.combineHash(seed, bytes.remaining());
        var checksum = new CRC32C();
        checksum.update(bytes);
        return Digests.combineHash(hash, checksum.getValue());
    }

    int computeDigest(long chunkId, byte[] terrain, int[] blockChanges) {
        var decoder = new TerrainDecoder(terrain);
        long hash = hashBytes(chunkId, ByteBuffer.wrap(terrain)) | Long.MIN_VALUE;
        int cacheIndex = (int) hash & (terrainDigests.length() - 1);
        long entry = terrainDigests.getOpaque(cacheIndex);
        if (((entry ^ hash) & TAG_MASK) != 0) {
            entry = (hash & TAG_MASK) | Integer.toUnsignedLong(decoder.computeDigest());
            terrainDigests.setOpaque(cacheIndex, entry);
        }
        int digest = (int) entry;
        for (int change : BlockChanges.mergeChanges(blockChanges)) {
            int blockIndex = BlockChanges.getBlockIndex(change);
            digest += Digests.digestBlock(blockIndex, BlockChanges.getBlockType(change))
                    - Digests.digestBlock(blockIndex, decoder.getBlock(blockIndex));
        }
        return digest;
    }
}
