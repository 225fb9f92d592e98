package dev.wildhearth.consensus.decision;

import it.unimi.dsi.fastutil.HashCommon;

/** An order-dependent hash of a sequence of values. Snapshots store it, so the function must never change. */
public final class DecisionHash {
    private long value;

    public DecisionHash(long initialValue) {
        value = initialValue;
    }

    public DecisionHash add(long component) {
        value = HashCommon.murmurHash3(value + 0x9E37_79B9_7F4A_7C15L) ^ component;
        return this;
    }

    public long getValue() {
        return value;
    }
}
