package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.NodeId;
import java.util.List;

/** The latest known assignment of partitions to chunk stores, which is replicated state of the commit log. */
public interface PartitionView {
    /** Returns the stores that serve {@code partition}; empty until the assignment is known. */
    List<NodeId> getServingStores(int partition);

    /** Returns the stores that are to copy {@code partition} and then serve it. */
    List<NodeId> getJoiningStores(int partition);

    default PartitionHistory getHistory(int partition) {
        return PartitionHistory.INITIAL;
    }

    /** Returns whether this node is connected to a leader of the commit log. */
    default boolean hasLeader() {
        return true;
    }

    /** Returns the latest committed position that a leader has reported, or 0. */
    default long getLogPosition() {
        return 0;
    }

    default LogHistory getLogHistory() {
        return LogHistory.UNKNOWN;
    }

    /** Returns false if {@code position} may belong to a later incarnation than {@link #getLogHistory} has. */
    default boolean knowsLogHistoryAt(long position) {
        return true;
    }

    /** Registers {@code listener} to run after each change. */
    void addListener(Runnable listener);
}
