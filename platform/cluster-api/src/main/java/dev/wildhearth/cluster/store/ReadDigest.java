package dev.wildhearth.cluster.store;

import java.util.Optional;

/**
 * Identifies what one copy answers to a query at {@code position}.
 *
 * @param version never decreases with the position, and rises when the answer changes
 * @param encodingHash may differ between equal chunks, because copies compact their blocks independently
 * @param exactHash is equal exactly if the answers are; absent if it needs a decoding of blocks that was not requested
 */
public record ReadDigest(long position, long version, long encodingHash, Optional<Long> exactHash) {
    public static ReadDigest ofExactHash(long position, long version, long hash) {
        return new ReadDigest(position, version, hash, Optional.of(hash));
    }

    boolean matchesDigest(ReadDigest other) {
        return encodingHash == other.encodingHash || (exactHash.isPresent() && exactHash.equals(other.exactHash));
    }

    /** Returns whether one of the two copies is wrong, because neither lag nor compaction explains the difference. */
    boolean contradictsDigest(ReadDigest other) {
        if (version == other.version) {
            return exactHash.isPresent() && other.exactHash.isPresent() && !matchesDigest(other);
        }
        return version < other.version ? position >= other.position : position <= other.position;
    }
}
