package dev.wildhearth.consensus;

import java.util.List;
import java.util.function.Supplier;

/** Replicated state. It changes only in {@link #apply} and {@link #restoreSnapshot}, and reads no clock. */
public interface StateMachine {
    /** Applies the next committed command. After a restart, the commands since the last snapshot are applied again. */
    void apply(byte[] command);

    /** Returns whether followers serve the state. If not, they learn of a commit only with the next entries or heartbeat. */
    default boolean isServedByFollowers() {
        return false;
    }

    /**
     * Announces {@link #takeSnapshot}, so that work for it can be spread over time. {@code progress} rises from 0 to 1, at
     * which the snapshot is due. A snapshot may also come earlier or unannounced. The replicated state must not change.
     */
    default void prepareSnapshot(double progress) {}

    /**
     * Captures the current state without work proportional to its size. Each supplier encodes one immutable part of at
     * most 16 MiB, and may be called later, repeatedly and on any thread.
     */
    List<Supplier<byte[]>> takeSnapshot();

    /** Replaces all state with the {@code parts} of a snapshot, in their original order. */
    void restoreSnapshot(List<byte[]> parts);
}
