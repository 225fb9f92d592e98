package dev.wildhearth.chunkstore.comparison;

/**
 * The content of one copy at a marker. It is a sum over resources, so pages can be hashed separately.
 *
 * @param versionSum the number of deltas that the copy reflects; it is lower in a copy that has lost edits
 */
public record CopyDigest(long hash, long versionSum) {
    public static final CopyDigest EMPTY = new CopyDigest(0, 0);

    public CopyDigest add(long addedHash, long addedVersions) {
        return new CopyDigest(hash + addedHash, versionSum + addedVersions);
    }
}
