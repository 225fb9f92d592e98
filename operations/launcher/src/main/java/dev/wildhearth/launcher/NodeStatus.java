package dev.wildhearth.launcher;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.operations.StatusReport;
import dev.wildhearth.runtime.operations.VersionStatus;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One observation of a node. The pid of a remote node belongs to its own machine.
 *
 * @param problems the reasons for which it cannot save edits
 * @param warnings what an operator should fix, although the node works
 * @param version empty if the node does not answer
 * @param restarting whether `cluster restart` or `cluster down` has claimed its turn
 * @param voters of its replica group, or none if it reports none
 * @param versionStatus empty if the node does not answer, or runs release 0.3.0 or earlier
 * @param reachability empty if the node does not answer, or runs release 0.5.0 or earlier
 */
public record NodeStatus(
        NodeId id,
        OptionalLong pid,
        State state,
        boolean leader,
        List<String> problems,
        List<String> warnings,
        Optional<String> version,
        Optional<Instant> certificateExpiration,
        boolean restarting,
        long unverifiedCopyCount,
        List<NodeId> voters,
        Degradation degradation,
        Optional<VersionStatus> versionStatus,
        Optional<Reachability> reachability) {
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

    /** Returns a sentence with the state and the problems. */
    public String describeState() {
        return "%s is %s%s".formatted(id, state, problems.isEmpty() ? "" : ": " + String.join("; ", problems));
    }

    boolean isSlow() {
        return warnings.stream().anyMatch(warning -> warning.startsWith(StatusReport.SLOW_WARNING_PREFIX));
    }

    boolean isConnectedTo(NodeId peer) {
        return reachability
                .filter(known -> known.connectedNodes().contains(peer))
                .isPresent();
    }

    public boolean hasAnswered() {
        return state != State.DOWN && state != State.UNREACHABLE;
    }
}
