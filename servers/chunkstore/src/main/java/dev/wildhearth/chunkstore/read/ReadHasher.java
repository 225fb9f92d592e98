package dev.wildhearth.chunkstore.read;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.storage.RowChecksums;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.cluster.store.ReadDigest;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Computes the digests by which a client compares the answers of several copies. */
public final class ReadHasher {
    private ReadHasher() {}

    /**
     * Hashes {@code image}, which {@code entry} has encoded, with the whole state. Block changes count only together with the terrain
     * that they refer to. If {@code isExact}, a malformed terrain throws {@code DecodingException}.
     */
    public static ReadDigest hashImage(CacheEntry entry, ResourceImage image, int omittedBytes, boolean isExact) {
        if (entry.getId().isChunk()) {
            return hashChunk(
                    entry, RowChecksums.computeChecksum(image.terrain()), image.customData(), omittedBytes, isExact);
        }
        long hash = addBytes(addBytes(omittedBytes, image.state()), image.customData());
        return ReadDigest.ofExactHash(entry.partition.getPosition(), entry.getVersion(), hash);
    }

    /** Like {@link #hashImage}. {@code entry} needs its terrain only if {@code isExact} and {@code terrainChecksum} is not empty. */
    static ReadDigest hashChunk(
            CacheEntry entry, byte[] terrainChecksum, byte[] customData, int omittedBytes, boolean isExact) {
        byte[] state = ResourceImage.encodeStateWithoutBlocks((Chunk) entry.getResource());
        long hash = addBytes(addBytes(omittedBytes, state), customData);
        return addBlocks(entry, terrainChecksum, entry.getVersion(), hash, isExact);
    }

    /** Like {@link #hashChunk}, for only the blocks. The digest's version is the block version. */
    static ReadDigest hashBlocks(CacheEntry entry, byte[] terrainChecksum, boolean isExact) {
        long blockVersion = entry.getBlockVersion();
        return addBlocks(entry, terrainChecksum, blockVersion, addValue(0, blockVersion), isExact);
    }

    public static ReadDigest hashVersion(CacheEntry entry, boolean isBlocksOnly) {
        long position = entry.partition.getPosition();
        long version = isBlocksOnly && entry.getId().isChunk() ? entry.getBlockVersion() : entry.getVersion();
        return ReadDigest.ofExactHash(position, version, version);
    }

    /** A listing has no version, so only two at one position can contradict each other. */
    static ReadDigest hashListing(MachineIndex.Listing listing, long position) {
        long hash = listing.isComplete() ? 1 : 0;
        for (MachineIndex.ChunkListing chunk : listing.changedChunks()) {
            hash = addValue(addValue(hash, chunk.chunkId().value()), chunk.digest());
        }
        return ReadDigest.ofExactHash(position, position, hash);
    }

    private static ReadDigest addBlocks(
            CacheEntry entry, byte[] terrainChecksum, long version, long hash, boolean isExact) {
        long position = entry.partition.getPosition();
        if (terrainChecksum.length == 0) {
            return ReadDigest.ofExactHash(position, version, hash);
        }
        int[] changes = ((Chunk) entry.getResource()).getBlockChanges();
        // A sum, because the order of the changes differs between copies.
        long changeSum = 0;
        for (int change : changes) {
            changeSum += addValue(0, change);
        }
        Optional<Long> exactHash = isExact
                ? Optional.of(addBytes(hash, Terrain.wrap(entry.getTerrain()).encodeBlockTypes(changes)))
                : Optional.empty();
        return new ReadDigest(position, version, addChecksum(addValue(hash, changeSum), terrainChecksum), exactHash);
    }

    private static long addBytes(long hash, byte[] bytes) {
        return addChecksum(hash, RowChecksums.computeChecksum(bytes));
    }

    private static long addChecksum(long hash, byte[] checksum) {
        long result = addValue(hash, RowChecksums.getValueBytes(checksum));
        for (var buffer = ByteBuffer.wrap(checksum); buffer.hasRemaining(); ) {
            result = addValue(result, buffer.getInt());
        }
        return result;
    }

    private static long addValue(long hash, long value) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(hash + 1) + value);
    }
}
