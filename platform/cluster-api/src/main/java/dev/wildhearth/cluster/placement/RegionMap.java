package dev.wildhearth.cluster.placement;

import java.util.Arrays;
import java.util.List;

/** Finds the home of a key among regions in ascending order, of which the first starts at 0. */
public final class RegionMap {
    /** The home of every key while there are no regions. */
    public static final int NO_HOME = -1;

    private final long[] startKeys;
    private final int[] nodeIndexes;

    public RegionMap(List<Region> regions) {
        List<Region> completeRegions = regions.isEmpty() ? List.of(new Region(0, NO_HOME)) : regions;
        startKeys = completeRegions.stream().mapToLong(Region::startKey).toArray();
        nodeIndexes = completeRegions.stream().mapToInt(Region::nodeIndex).toArray();
    }

    /** Returns the index of the node that is the home of {@code key}. */
    public int findPreferredNode(long key) {
        int index = Arrays.binarySearch(startKeys, key);
        return nodeIndexes[index >= 0 ? index : -index - 2];
    }

    long[] getStartKeys() {
        return startKeys;
    }
}
