package dev.wildhearth.bench.layout;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Derives independent random streams from a scenario's seed, so that every process computes the same choices. */
public record Seeds(long seed) {
    public SplittableRandom createRandom(String purpose, long index) {
        return new SplittableRandom(HashCommon.murmurHash3(
                HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + purpose.hashCode()) + index));
    }

    /** Returns a random order of the integers from 0 to {@code count - 1}. */
    public int[] createPermutation(String purpose, long index, int count) {
        int[] values = IntStream.range(0, count).toArray();
        Collections.shuffle(IntArrayList.wrap(values), createRandom(purpose, index));
        return values;
    }
}
