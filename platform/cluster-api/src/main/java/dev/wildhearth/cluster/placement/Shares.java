package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Divides a node's regions into {@link #FULL} interleaved pieces. A node with share {@code n} serves the first {@code n}
 * of them, so raising or lowering a share moves only the difference.
 */
public final class Shares {
    public static final int FULL = 32;

    private Shares() {}

    static int computePiece(long key) {
        return (int) HashCommon.murmurHash3(key) & (FULL - 1);
    }

    /** Ranks {@code node} for {@code key} in rendezvous hashing. The result is from 0 to 2^62 - 1. */
    static long computeScore(NodeId node, long key) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(node.index() + 1L) + key) >>> 2;
    }
}
