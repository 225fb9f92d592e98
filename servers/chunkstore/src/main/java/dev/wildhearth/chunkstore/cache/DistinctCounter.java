package dev.wildhearth.chunkstore.cache;

import it.unimi.dsi.fastutil.HashCommon;

/** A HyperLogLog estimate of the number of distinct values, with a standard error of 1.6%. */
final class DistinctCounter {
    private static final int INDEX_BITS = 12;
    private static final int REGISTER_COUNT = 1 << INDEX_BITS;
    private static final double BIAS_CORRECTION = 0.7211;
    private static final double LINEAR_COUNTING_LIMIT = 2.5 * REGISTER_COUNT;

    private final byte[] registers = new byte[REGISTER_COUNT];

    void addValue(long value) {
        long hash = HashCommon.murmurHash3(~value);
        int index = (int) (hash >>> (Long.SIZE - INDEX_BITS));
        registers[index] = (byte) Math.max(registers[index], Long.numberOfTrailingZeros(hash) + 1);
    }

    long estimateCount() {
        double sum = 0;
        int emptyCount = 0;
        for (byte register : registers) {
            sum += Math.scalb(1.0, -register);
            emptyCount += register == 0 ? 1 : 0;
        }
        double estimate = BIAS_CORRECTION * REGISTER_COUNT * REGISTER_COUNT / sum;
        return Math.round(
                estimate <= LINEAR_COUNTING_LIMIT && emptyCount > 0
                        ? REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount)
                        : estimate);
    }
}
