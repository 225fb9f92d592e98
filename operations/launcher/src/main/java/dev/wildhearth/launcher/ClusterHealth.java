package dev.wildhearth.launcher;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One observation of a whole cluster, and what follows from it.
 *
 * @param logStatus empty without a commit log leader, or without the administrator's credential
 */
public record ClusterHealth(Topology topology, List<NodeStatus> statuses, Optional<LogStatus> logStatus) {
    /** Returns the reasons for which some or all edits are not being saved. */
    public List<String> listSavingFailures() {
        return createAvailability().listFailures();
    }

    /** Returns the reasons for which it is unknown whether edits are being saved, unless some are known not to be. */
    public List<String> listSavingUnknowns() {
        Availability availability = createAvailability();
        return availability.listFailures().isEmpty() ? availability.listUnknowns() : List.of();
    }

    /** Returns the reasons for which the world has fewer working copies than it should. */
    public List<String> listReplicationDefects() {
        var reasons = new ArrayList<String>();
        logStatus
                .filter(status -> !status.isFullyReplicated())
                .ifPresent(status -> reasons.add("%d partitions are under-replicated, and %d are blocked"
                        .formatted(
                                status.underReplicatedPartitionCount(),
                                status.blockedPartitions().size())));
        Quorums.STATEFUL_ROLES.stream()
                .flatMap(this::streamStatuses)
                .filter(status -> !status.state().isSettled())
                .forEach(status -> reasons.add(status.id() + " is " + status.state()));
        // The log learns of a new copy with a delay, and counts one that has matched only its source.
        statuses.stream()
                .filter(status -> status.state().isSettled() && status.unverifiedCopyCount() > 0)
                .forEach(status -> reasons.add("%s has copies that no comparison has verified yet: copy_count=%d"
                        .formatted(status.id(), status.unverifiedCopyCount())));
        return reasons;
    }

    /** Returns what an operator should fix, although it stops no edit now. */
    public List<String> listWarnings() {
        var warnings = new ArrayList<>(Quorums.listZoneWarnings(topology));
        statuses.forEach(status -> status.warnings().forEach(warning -> warnings.add(status.id() + ": " + warning)));
        for (Role role : Quorums.REPLICA_ROLES) {
            List<String> missingLinks = createAvailability().getGroup(role).listMissingLinks();
            if (!missingLinks.isEmpty()) {
                warnings.add(
                        "replicas do not reach each other: role=%s missing_links=%s".formatted(role, missingLinks));
            }
        }
        var nodesByVersion = new TreeMap<String, List<NodeId>>();
        statuses.forEach(status -> status.version()
                .ifPresent(version -> nodesByVersion
                        .computeIfAbsent(version, _ -> new ArrayList<>())
                        .add(status.id())));
        if (nodesByVersion.size() > 1) {
            warnings.add("nodes run different versions: ids_by_version=" + nodesByVersion);
        }
        new ClusterVersions(statuses).describePendingStep().ifPresent(warnings::add);
        List<NodeId> unavailableStores = streamStatuses(Role.CHUNKSTORE)
                .filter(status -> !status.hasAnswered())
                .map(NodeStatus::id)
                .toList();
        if (logStatus.isEmpty() && unavailableStores.size() > 1) {
            warnings.add("several stores do not answer, which stops the edits of any partition that they share: ids="
                    + unavailableStores);
        }
        return warnings;
    }

    /** Describes each group that may commit now, and is not known to commit without {@code stoppedNodes}. */
    public List<String> listBrokenQuorums(Set<NodeId> stoppedNodes) {
        return createAvailability().listBrokenQuorums(stoppedNodes);
    }

    /** Describes what `cluster down` of {@code stoppedNodes} would or could stop. */
    public List<String> listStopObstacles(Set<NodeId> stoppedNodes) {
        Availability availability = createAvailability();
        var obstacles = new ArrayList<>(availability.listBrokenQuorums(stoppedNodes));
        if (!hasAnyGroupLostMajority()) {
            availability.describeBrokenPartitions(stoppedNodes).ifPresent(obstacles::add);
        }
        availability.describeNeededLinks(stoppedNodes).ifPresent(obstacles::add);
        return obstacles;
    }

    /** Describes what a restart of {@code nodeId} would or could stop. A group of one replica always stops. */
    public List<String> listRestartObstacles(NodeId nodeId) {
        boolean isOnlyVoter = Quorums.REPLICA_ROLES.contains(nodeId.role())
                && createAvailability().getGroup(nodeId.role()).getVoters().equals(List.of(nodeId));
        return isOnlyVoter ? List.of() : listStopObstacles(Set.of(nodeId));
    }

    /**
     * Describes why stores in {@code stoppedNodes} may be needed while their peers run release 0.5.0, which reports no copies.
     *
     * @param defectCountSource returns the number of under-replicated partitions that a commit log leader counts
     */
    List<String> listUnconfirmedCopies(Set<NodeId> stoppedNodes, Function<NodeId, Optional<Double>> defectCountSource) {
        boolean isConfirmed = !lacksReportOfPeerCopies(stoppedNodes)
                || hasAnyGroupLostMajority()
                || streamStatuses(Role.COMMITLOG)
                                .filter(NodeStatus::leader)
                                .flatMap(leader -> defectCountSource.apply(leader.id()).stream())
                                .max(Double::compare)
                                .orElse(1.0)
                        == 0;
        return isConfirmed ? List.of() : List.of("the commit log does not confirm that every partition has its copies");
    }

    boolean mayOtherNodeRun(Set<NodeId> nodeIds) {
        return createAvailability().mayOtherNodeRun(nodeIds);
    }

    private boolean hasAnyGroupLostMajority() {
        Availability availability = createAvailability();
        return Quorums.REPLICA_ROLES.stream()
                .anyMatch(role -> availability.getGroup(role).hasLostMajority());
    }

    private boolean lacksReportOfPeerCopies(Set<NodeId> stoppedNodes) {
        return logStatus.isEmpty()
                && streamStatuses(Role.CHUNKSTORE)
                        .anyMatch(status ->
                                stoppedNodes.contains(status.id()) && status.state() == NodeStatus.State.SERVING)
                && streamStatuses(Role.CHUNKSTORE)
                        .anyMatch(status -> !stoppedNodes.contains(status.id())
                                && status.hasAnswered()
                                && status.reachability().isEmpty());
    }

    private Availability createAvailability() {
        return new Availability(topology, statuses, logStatus);
    }

    private Stream<NodeStatus> streamStatuses(Role role) {
        return statuses.stream().filter(status -> status.id().role() == role);
    }
}
