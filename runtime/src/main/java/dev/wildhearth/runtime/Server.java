package dev.wildhearth.runtime;

/** A running node of any role. Its methods are called on its event loop. */
public interface Server {
    /** A node is ready only while it is {@code SERVING}. */
    enum State {
        /** Waiting for a quorum, a session or missing data. */
        RECOVERING,
        SERVING,
        STOPPING
    }

    State getState();

    default boolean isLeader() {
        return false;
    }

    /** Hands over leadership, leases or players, then calls {@code onStopped}. Safety never depends on this. */
    void stop(Runnable onStopped);
}
