package dev.wildhearth.lock.planner;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The load of each key, with sums over ranges. Keys are addressed by their index in ascending order. */
final class LoadProfile {
    private final long[] keys;
    /** Element {@code index} is the load of all keys before {@code keys[index]}. */
    private final double[] prefixSums;

    /** Counts at most {@code maxLoad} of each key. */
    LoadProfile(Long2DoubleMap loads, double maxLoad) {
        keys = loads.keySet().toLongArray();
        LongArrays.radixSort(keys);
        prefixSums = new double[keys.length + 1];
        for (int index = 0; index < keys.length; index++) {
            prefixSums[index + 1] = prefixSums[index] + Math.min(maxLoad, loads.get(keys[index]));
        }
    }

    /** Returns the index of the first key that is at least {@code key}. */
    int findIndex(long key) {
        int index = Arrays.binarySearch(keys, key);
        return index >= 0 ? index : -index - 1;
    }

    /** Returns the load of the keys from {@code startKey} to {@code endKey - 1}. */
    double sumLoad(long startKey, long endKey) {
        return prefixSums[findIndex(endKey)] - prefixSums[findIndex(startKey)];
    }

    /** Returns a key from {@code startKey} to {@code endKey} such that the load between it and {@code startKey} is nearest to {@code load}. */
    long findCut(long startKey, long endKey, double load) {
        int startIndex = findIndex(startKey);
        int endIndex = findIndex(endKey);
        double sum = prefixSums[startIndex] + load;
        int index = Arrays.binarySearch(prefixSums, startIndex, endIndex + 1, sum);
        if (index < 0) {
            index = Math.min(-index - 1, endIndex);
            if (index > startIndex && sum - prefixSums[index - 1] < prefixSums[index] - sum) {
                index--;
            }
        }
        if (index == startIndex || index == endIndex) {
            return index == startIndex ? startKey : endKey;
        }
        return keys[index];
    }
}
