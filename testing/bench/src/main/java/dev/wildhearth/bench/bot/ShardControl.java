package dev.wildhearth.bench.bot;

/** Keeps a shard in step with the others. All times are Unix times on a reference clock that the shards share. */
public interface ShardControl {
    ShardCredentials fetchCredentials();

    /** Returns the reference time minus {@link System#nanoTime}. */
    long measureClockOffsetNanos();

    /** Returns whether offsets are measured against one clock, rather than assumed from each machine's wall clock. */
    boolean hasReferenceClock();

    /** Reports that the shard has logged in, and returns the start of the first phase. */
    long awaitStartUnixMillis();

    /** Returns when every node that a fault stopped serves again, so that pending edits can be resolved. */
    void awaitRepair();

    /** Reports that the shard has no pending edit, and returns when no shard has. */
    void awaitDrain();
}
