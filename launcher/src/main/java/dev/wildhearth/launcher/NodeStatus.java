package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import java.util.Locale;
import java.util.OptionalLong;

/** One observation of a node. The pid of a remote node belongs to its own machine. */
public record NodeStatus(NodeId id, OptionalLong pid, State state, boolean leader) {
    /** The states of {@link Server}, one for a node with problems, and two for a node that does not answer. */
    public enum State {
        /** A node of this machine that has no process. */
        DOWN,
        /** Starting, paused, or on a host that does not answer. */
        UNREACHABLE,
        RECOVERING,
        SERVING,
        /** Would serve, but has a problem that keeps it from saving edits. */
        FAILING,
        STOPPING,
        STANDBY,
        RETIRED;

        /** Returns whether the node has finished its start, and does all that its group asks of it. */
        public boolean isSettled() {
            return this == SERVING || this == STANDBY || this == RETIRED;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
