package dev.wildhearth.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The digest of one container's visible contents at each version of its resource. */
final class ContainerHistory {
    /** The ascending versions at which the digest changed; before the first, it was 0. */
    private final LongArrayList versions = new LongArrayList(0);

    private final IntArrayList digests = new IntArrayList(0);
    private long lastPlayerEditVersion;

    /** Adds {@code difference} to the digest as of {@code version}, which must not precede an earlier call's. */
    void addDifference(long version, int difference, boolean isPlayerEdit) {
        int digest = (digests.isEmpty() ? 0 : digests.topInt()) + difference;
        if (!versions.isEmpty() && versions.topLong() == version) {
            digests.set(digests.size() - 1, digest);
        } else {
            versions.add(version);
            digests.add(digest);
        }
        if (isPlayerEdit) {
            lastPlayerEditVersion = version;
        }
    }

    int getDigest(long version) {
        int searchResult = Arrays.binarySearch(versions.elements(), 0, versions.size(), version);
        int index = searchResult >= 0 ? searchResult : -searchResult - 2;
        return index < 0 ? 0 : digests.getInt(index);
    }

    long getLastPlayerEditVersion() {
        return lastPlayerEditVersion;
    }
}
