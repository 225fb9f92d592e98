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
        byte[] state = entry.getResource() instanceof Chunk chunk
                ? ResourceImage.encodeStateWithoutBlocks(chunk)
                : image.state();
        long hash = addBytes(addBytes(omittedBytes, state), image.customData());
        return addBlocks(entry, image, entry.getVersion(), hash, isExact);
    }

    /** Like {@link #hashImage}, for only a chunk's blocks. The digest's version is the block version. */
    static ReadDigest hashBlocks(CacheEntry entry, ResourceImage image, boolean isExact) {
        long blockVersion = entry.getBlockVersion();
        return addBlocks(entry, image, blockVersion, addValue(0, blockVersion), isExact);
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
            CacheEntry entry, ResourceImage image, long version, long hash, boolean isExact) {
        long position = entry.partition.getPosition();
        if (image.terrain().length == 0) {
            return ReadDigest.ofExactHash(position, version, hash);
        }
        int[] changes = ((Chunk) entry.getResource()).getBlockChanges();
        // A sum, because the order of the changes differs between copies.
        long changeSum = 0;
        for (int change : changes) {
            changeSum += addValue(0, change);
        }
        Optional<Long> exactHash = isExact
                ? Optional.of(addBytes(hash, Terrain.wrap(image.terrain()).encodeBlockTypes(changes)))
                : Optional.empty();
        return new ReadDigest(position, version, addBytes(addValue(hash, changeSum), image.terrain()), exactHash);
    }

    private static long addBytes(long hash, byte[] bytes) {
        long result = addValue(hash, bytes.length);
        for (var checksum = ByteBuffer.wrap(RowChecksums.computeChecksum(bytes)); checksum.hasRemaining(); ) {
            result = addValue(result, checksum.getInt());
        }
        return result;
    }

    private static long addValue(long hash, long value) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(hash + 1) + value);
    }
}
