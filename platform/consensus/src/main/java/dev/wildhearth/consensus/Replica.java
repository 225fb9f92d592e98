package dev.wildhearth.consensus;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** One member of a consensus group. Methods and callbacks run on the node's event loop, and are never reentrant. */
public interface Replica extends Server {
    /** Limit on one command, which leaves room for other entries in the same message. */
    int MAX_COMMAND_BYTES = 48 << 20;

    /** Starts a node's replica. Its group is the nodes that have the same role. */
    interface Factory {
        /** Calls neither argument before it returns. */
        Replica startReplica(StateMachine stateMachine, LeadershipListener listener);
    }

    /** Gained and lost alternate, so each gain is a new term. */
    interface LeadershipListener {
        /** This replica leads, and has applied every command of earlier terms. */
        void onLeadershipGained();

        void onLeadershipLost();

        /** Returns the connected nodes that need the leader. Leadership moves to a replica that reaches most of them. */
        default Collection<NodeId> listConnectedClients() {
            return List.of();
        }

        /** Returns whether a connected worker could save edits if this replica led. That outranks any number of clients. */
        default boolean hasUsableWorker() {
            return true;
        }
    }

    /**
     * Appends {@code command} in the current term, or drops it if this replica does not lead. Commands are never
     * forwarded or carried into a later term, and those that commit are a prefix of those proposed in the term. The
     * proposer learns the result from {@link StateMachine#apply}. Commands proposed together share a log entry.
     */
    void propose(byte[] command);

    /** Returns whether so many bytes await commit that callers should refuse new work. */
    boolean isOverloaded();

    /**
     * Returns whether the group has memory for further commands of {@code byteCount} bytes. Commands that exceed the
     * limit on uncommitted bytes by themselves have it only once the earlier ones no longer occupy any buffer.
     */
    default boolean hasMemoryFor(long byteCount) {
        return !isOverloaded();
    }

    /**
     * Calls {@code onConfirmed} once a majority has confirmed this replica's leadership after this call, or never if
     * leadership is lost first. Concurrent calls share a round trip and write nothing to disk.
     */
    void confirmLeadership(Runnable onConfirmed);

    /** Returns the current Raft term. A later leader has a higher one. */
    int getTerm();

    /** Returns the replica that this one believes to lead, which may not have committed an entry yet. */
    Optional<NodeId> getLeaderHint();

    @Override
    List<NodeId> getMembers();
}
