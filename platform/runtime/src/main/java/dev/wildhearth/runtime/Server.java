package dev.wildhearth.runtime;

import java.time.Duration;
import java.util.List;

/** A running node of any role. Its methods are called on its event loop. */
public interface Server {
    /** A node is ready only while it is {@code SERVING}. */
    enum State {
        /** Waiting for a quorum, a session or missing data. */
        RECOVERING,
        SERVING,
        STOPPING,
        /** A replica that follows the log, and votes only once it replaces another or its group grows. */
        STANDBY,
        /** A replica whose removal has committed. It takes no part in its group, and can be stopped. */
        RETIRED
    }

    State getState();

    default boolean isLeader() {
        return false;
    }

    /**
     * Returns the reasons for which this node cannot save edits now, such as a failed or stalled write, each as a
     * sentence with name=value pairs. A node that has any is reported as {@code failing}, and is not ready.
     */
    default List<String> getProblems() {
        return List.of();
    }

    /** Returns what needs an operator although edits are saved. It is called periodically, and may start a read for the next call. */
    default List<String> checkWarnings() {
        return List.of();
    }

    default Reachability getReachability() {
        return Reachability.NONE;
    }

    /** Returns how this gateway has reduced its service under overload. */
    default Degradation getDegradation() {
        return Degradation.NONE;
    }

    /** Returns the age of the oldest unfinished write that edits may wait for, or zero if there is none. */
    default Duration getOldestWriteAge() {
        return Duration.ZERO;
    }

    /** Returns the voting members of a replica's latest committed configuration, or none if it knows none. */
    default List<NodeId> getMembers() {
        return List.of();
    }

    /** Returns whether this lock replica knows an open session of {@code worker}. */
    default boolean hasWorkerSession(NodeId worker) {
        return false;
    }

    /** Returns whether this lock leader knows that many workers have a backlog, and that none has spare capacity. */
    default boolean isBacklogShared() {
        return false;
    }

    /** Returns the number of players that are connected to this node. */
    default int getPlayerCount() {
        return 0;
    }

    /** Returns the number of this node's copies that have not matched an independent copy. */
    default long countUnverifiedCopies() {
        return 0;
    }

    /** Hands over leadership, leases or players, then calls {@code onStopped}. Safety never depends on this. */
    void stop(Runnable onStopped);
}
