package dev.wildhearth.compare.load;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the systems are asked to do; see docs/other-systems.md. */
public enum Workload {
    TOWN(30),
    SPREAD(200_000),
    LEASE_GRANTS(200_000);

    private final int chunkCount;

    Workload(int chunkCount) {
        this.chunkCount = chunkCount;
    }

    public int getChunkCount() {
        return chunkCount;
    }

    /** Divides the chunks into {@code shareCount} consecutive ranges, and returns one of them. */
    public ChunkRange getShare(int shareIndex, int shareCount) {
        return new ChunkRange((int) ((long) chunkCount * shareIndex / shareCount), (int)
                (chunkCount * (shareIndex + 1L) / shareCount));
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
