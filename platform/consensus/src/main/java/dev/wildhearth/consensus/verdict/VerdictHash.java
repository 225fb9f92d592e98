package dev.wildhearth.consensus.verdict;

import it.unimi.dsi.fastutil.HashCommon;

/** An order-dependent hash of a sequence of values. Snapshots store it, so the function must never change. */
public final class VerdictHash {
    private long value;

    public VerdictHash(long initialValue) {
        value = initialValue;
    }

    public VerdictHash add(long component) {
        value = HashCommon.murmurHash3(value + 0x9E37_79B9_7F4A_7C15L) ^ component;
        return this;
    }

    public long getValue() {
        return value;
    }
}
