package dev.wildhearth.launcher;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Answers whether both groups commit and every partition can be read: now, for `cluster status`, and without some
 * nodes, for the commands that stop them. See journal/design/availability.md.
 */
final class Availability {
    private static final String WORKER_PEERS = "a gateway, both leaders and most lock replicas";

    private final Topology topology;
    private final StatusIndex statuses;
    private final Optional<LogStatus> logStatus;
    private final PartitionAvailability partitions;

    Availability(Topology topology, List<NodeStatus> statuses, Optional<LogStatus> logStatus) {
        this.topology = topology;
        this.statuses = new StatusIndex(statuses);
        this.logStatus = logStatus;
        partitions = new PartitionAvailability(this.statuses, logStatus);
    }

    GroupAvailability getGroup(Role role) {
        return new GroupAvailability(statuses, role);
    }

    /** Returns the reasons for which some or all edits are not being saved. */
    List<String> listFailures() {
        var reasons = new ArrayList<String>();
        for (Role role : Quorums.REPLICA_ROLES) {
            GroupAvailability group = getGroup(role);
            Verdict verdict = group.judgeCommits(Set.of());
            if (verdict == Verdict.NO) {
                reasons.add("the %s group has no majority: %s%s"
                        .formatted(role, group.describeDefects(), group.describeAwaitedVoters()));
            } else if (judgeLeader(role) == Verdict.NO) {
                reasons.add("the %s group has no leader".formatted(role));
            }
        }
        for (Role role : List.of(Role.WORKER, Role.GATEWAY)) {
            if (judgeAnyServing(role) == Verdict.NO) {
                reasons.add("no %s is serving: %s".formatted(role, statuses.describeUnsettledNodes(role)));
            } else {
                statuses.streamStatuses(role)
                        .filter(status -> status.state() == NodeStatus.State.FAILING)
                        .forEach(status -> reasons.add(status.describeState()));
            }
        }
        if (reasons.isEmpty() && judgeAnyWorkerLinks(Set.of()) == Verdict.NO) {
            reasons.add("no worker has connections with " + WORKER_PEERS + ": " + describeWorkerLinks());
        }
        logStatus.ifPresent(status -> reasons.addAll(listLogFailures(status)));
        if (getGroup(Role.COMMITLOG).judgeCommits(Set.of()) != Verdict.NO) {
            reasons.addAll(listPartitionFailures());
        }
        return reasons;
    }

    /** Returns the reasons for which this observation cannot show that edits are being saved. */
    List<String> listUnknowns() {
        var reasons = new ArrayList<String>();
        for (Role role : Quorums.REPLICA_ROLES) {
            if (getGroup(role).judgeCommits(Set.of()).and(judgeLeader(role)) == Verdict.UNKNOWN) {
                reasons.add(
                        "no leader of the %s group answers: %s".formatted(role, statuses.describeUnsettledNodes(role)));
            }
        }
        for (Role role : List.of(Role.WORKER, Role.GATEWAY)) {
            if (judgeAnyServing(role) == Verdict.UNKNOWN) {
                reasons.add("no %s that answers is serving: %s".formatted(role, statuses.describeUnsettledNodes(role)));
            }
        }
        if (reasons.isEmpty() && judgeAnyWorkerLinks(Set.of()) == Verdict.UNKNOWN) {
            reasons.add("no worker is known to have connections with " + WORKER_PEERS + ": " + describeWorkerLinks());
        }
        List<Integer> unknownPartitions = listPartitions(Verdict.UNKNOWN);
        if (!unknownPartitions.isEmpty()) {
            reasons.add(
                    "partitions may have too few readable copies: " + partitions.describeDefects(unknownPartitions));
        }
        if (partitions.streamPartitions().findAny().isEmpty()
                && statuses.streamStatuses(Role.CHUNKSTORE)
                        .noneMatch(status -> status.state().isSettled())) {
            reasons.add("no store reports the partition map: " + statuses.describeUnsettledNodes(Role.CHUNKSTORE));
        }
        return reasons;
    }

    /** Describes each group that may commit now, and is not known to commit without {@code stoppedNodes}. */
    List<String> listBrokenQuorums(Set<NodeId> stoppedNodes) {
        var reasons = new ArrayList<String>();
        for (Role role : Quorums.REPLICA_ROLES) {
            GroupAvailability group = getGroup(role);
            List<NodeId> replicas =
                    group.getVoters().stream().filter(stoppedNodes::contains).toList();
            if (!replicas.isEmpty() && !group.hasLostMajority() && group.judgeCommits(stoppedNodes) != Verdict.YES) {
                String defects = group.describeDefects();
                reasons.add("role=%s ids=%s zones=%s %s"
                        .formatted(
                                role,
                                replicas,
                                replicas.stream()
                                        .map(topology::getZone)
                                        .distinct()
                                        .toList(),
                                defects.isEmpty()
                                                && 2 * replicas.size()
                                                        < group.getVoters().size()
                                        ? "the other replicas lack connections from the leader's clients"
                                        : defects)
                        .strip());
            }
        }
        return reasons;
    }

    /**
     * Describes the partitions that may be readable now or once a failing store recovers, and are not known to be readable without {@code stoppedNodes}.
     * A partition with one copy is left out, because its store could never be stopped.
     */
    Optional<String> describeBrokenPartitions(Set<NodeId> stoppedNodes) {
        List<Integer> brokenPartitions = partitions
                .streamPartitions()
                .filter(partition -> partitions.getStores(partition).size() > 1
                        && !Collections.disjoint(partitions.getStores(partition), stoppedNodes)
                        && partitions.mayNeedNodes(partition, stoppedNodes))
                .boxed()
                .toList();
        return brokenPartitions.isEmpty()
                ? Optional.empty()
                : Optional.of("role=chunkstore too few readable copies would remain: "
                        + partitions.describeDefects(brokenPartitions));
    }

    /** Describes why the workers and gateways in {@code stoppedNodes} are needed although others of both roles serve. */
    Optional<String> describeNeededLinks(Set<NodeId> stoppedNodes) {
        boolean isNeeded = Stream.of(Role.WORKER, Role.GATEWAY)
                        .allMatch(role -> statuses.streamStatuses(role)
                                .anyMatch(peer ->
                                        !stoppedNodes.contains(peer.id()) && peer.state() == NodeStatus.State.SERVING))
                && judgeAnyWorkerLinks(Set.of()) == Verdict.YES
                && judgeAnyWorkerLinks(stoppedNodes) != Verdict.YES;
        return isNeeded
                ? Optional.of("no worker would be known to have connections with %s: %s"
                        .formatted(WORKER_PEERS, describeWorkerLinks()))
                : Optional.empty();
    }

    /** Returns whether a node outside {@code nodeIds} has answered, has a connection, or could have one unnoticed. */
    boolean mayOtherNodeRun(Set<NodeId> nodeIds) {
        boolean areLinksKnown = Quorums.REPLICA_ROLES.stream()
                .flatMap(statuses::streamStatuses)
                .anyMatch(status -> status.reachability().isPresent());
        return Stream.of(Role.values())
                .flatMap(statuses::streamStatuses)
                .filter(status -> !nodeIds.contains(status.id()) && status.state() != NodeStatus.State.DOWN)
                .anyMatch(status -> status.hasAnswered() || !areLinksKnown || statuses.isConnected(status.id()));
    }

    private Verdict judgeLeader(Role role) {
        if (statuses.streamStatuses(role).anyMatch(NodeStatus::leader)) {
            return Verdict.YES;
        }
        return statuses.streamStatuses(role).anyMatch(status -> status.state() == NodeStatus.State.UNREACHABLE)
                ? Verdict.UNKNOWN
                : Verdict.NO;
    }

    /** A node that did not answer does not serve if the log's leader has no connection from it either. */
    private Verdict judgeAnyServing(Role role) {
        Optional<NodeStatus> leader = statuses.findServingLeader(Role.COMMITLOG);
        return Verdict.requireCount(
                statuses.streamStatuses(role)
                        .filter(status -> status.hasAnswered()
                                || leader.filter(known -> statuses.deniesLink(known.id(), status.id()))
                                        .isEmpty())
                        .map(status -> statuses.judgeServing(status.id())),
                1);
    }

    private Verdict judgeAnyWorkerLinks(Set<NodeId> stoppedNodes) {
        GroupAvailability lockGroup = getGroup(Role.LOCK);
        GroupAvailability logGroup = getGroup(Role.COMMITLOG);
        return Verdict.requireCount(
                statuses.streamStatuses(Role.WORKER)
                        .filter(worker -> !stoppedNodes.contains(worker.id()))
                        .map(worker -> statuses.judgeServing(worker.id())
                                .and(lockGroup.judgeWorker(worker.id()))
                                .and(logGroup.judgeWorker(worker.id()))
                                .and(judgeGatewayLinks(worker, stoppedNodes))),
                1);
    }

    /** Gateways connect to a slow worker only once it gets areas, which it does when the others have stopped. */
    private Verdict judgeGatewayLinks(NodeStatus worker, Set<NodeId> stoppedNodes) {
        boolean awaitsAreas = worker.isSlow() && stoppedNodes.stream().anyMatch(nodeId -> nodeId.role() == Role.WORKER);
        return Verdict.requireCount(
                statuses.streamStatuses(Role.GATEWAY)
                        .map(NodeStatus::id)
                        .filter(gateway -> !stoppedNodes.contains(gateway))
                        .map(gateway -> statuses.judgeServing(gateway)
                                .and(awaitsAreas ? Verdict.YES : statuses.judgeLink(gateway, worker.id()))),
                1);
    }

    private String describeWorkerLinks() {
        return "disconnected_or_silent_ids="
                + Stream.of(Role.LOCK, Role.COMMITLOG, Role.GATEWAY)
                        .flatMap(statuses::streamStatuses)
                        .map(NodeStatus::id)
                        .filter(peer -> statuses.streamStatuses(Role.WORKER)
                                .anyMatch(worker -> statuses.judgeLink(peer, worker.id()) != Verdict.YES))
                        .toList();
    }

    private static List<String> listLogFailures(LogStatus status) {
        var reasons = new ArrayList<String>();
        status.waitReason().ifPresent(reasons::add);
        status.describeStops().forEach(stop -> reasons.add(stop + "; see `world branches`"));
        if (!status.blockedPartitions().isEmpty()) {
            reasons.add("partitions are blocked until their stores flush: partition_count="
                    + status.blockedPartitions().size());
        }
        return reasons;
    }

    private List<String> listPartitionFailures() {
        var offlinePartitions = new ArrayList<Integer>();
        var lostPartitions = new ArrayList<Integer>();
        var unreadablePartitions = new ArrayList<Integer>();
        for (int partition : listPartitions(Verdict.NO)) {
            List<NodeStatus> stores = partitions.getStores(partition).stream()
                    .flatMap(store -> statuses.findStatus(store).stream())
                    .toList();
            if (stores.stream().noneMatch(NodeStatus::hasAnswered)) {
                offlinePartitions.add(partition);
            }
            // The log learns of a new copy only after its store has begun to serve.
            if (logStatus
                            .filter(status -> status.partitionsWithoutCopy().contains(partition))
                            .isPresent()
                    && stores.stream().noneMatch(store -> store.state().isSettled())) {
                lostPartitions.add(partition);
            } else if (stores.stream().anyMatch(NodeStatus::hasAnswered)
                    && logStatus
                            .flatMap(status -> status.describeStop(partition))
                            .isEmpty()) {
                unreadablePartitions.add(partition);
            }
        }
        var reasons = new ArrayList<String>();
        if (!offlinePartitions.isEmpty()) {
            reasons.add("partitions have no running store: partition_count=" + offlinePartitions.size());
        }
        if (!lostPartitions.isEmpty()) {
            reasons.add("partitions have no intact copy on a running store: partition_count=%d first_partition=%d"
                    .formatted(lostPartitions.size(), lostPartitions.getFirst()));
        }
        if (!unreadablePartitions.isEmpty()) {
            reasons.add("partitions have too few readable copies: " + partitions.describeDefects(unreadablePartitions));
        }
        return reasons;
    }

    private List<Integer> listPartitions(Verdict verdict) {
        return partitions
                .streamPartitions()
                .filter(partition -> partitions.judgeReads(partition) == verdict)
                .boxed()
                .toList();
    }
}
