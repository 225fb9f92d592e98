package dev.wildhearth.bench.layout;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/** Derives independent random streams from a scenario's seed, so that every process computes the same choices. */
public record Seeds(long seed) {
    public SplittableRandom createRandom(String purpose, long index) {
        return new SplittableRandom(HashCommon.murmurHash3(
                HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + purpose.hashCode()) + index));
    }
}
