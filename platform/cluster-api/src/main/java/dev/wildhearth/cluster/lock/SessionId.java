package dev.wildhearth.cluster.lock;

/** Identifies one lock-service session of one worker process. A later session has a higher id, across restores too. */
public record SessionId(long value) {
    private static final int COUNTER_BITS = 24;

    public static final int MAX_COUNTER = (1 << COUNTER_BITS) - 1;

    /** Returns the id of the {@code counter}-th session of {@code generation}. */
    public static SessionId of(int generation, long counter) {
        if (counter < 1 || counter > MAX_COUNTER) {
            throw new IllegalArgumentException("session counter out of range: counter=" + counter);
        }
        return new SessionId(((long) generation << COUNTER_BITS) | counter);
    }
}
