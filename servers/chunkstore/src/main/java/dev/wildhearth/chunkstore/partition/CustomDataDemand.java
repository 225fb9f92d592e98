package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.world.DeltaOutline;

/** How much of a chunk's custom data a load must provide. Custom data is most of a chunk's size, and is rarely used. */
public enum CustomDataDemand {
    /** For viewers, and for deltas that leave the custom data unchanged. */
    NONE,
    /** For workers: the size, and the content if it has at most {@link #MAX_SMALL_BYTES}. */
    SIZE,
    CONTENT;

    /** Custom data up to this size costs less to cache and to send than a second read would. */
    public static final int MAX_SMALL_BYTES = 4 << 10;

    public static CustomDataDemand ofDelta(DeltaOutline delta) {
        return delta.setsCustomData() ? CONTENT : NONE;
    }

    /** Omitted custom data has the size 0 until its size is loaded. */
    public boolean isMetBy(boolean hasCustomData, int customDataBytes) {
        return this == NONE || hasCustomData || (this == SIZE && customDataBytes > 0);
    }
}
