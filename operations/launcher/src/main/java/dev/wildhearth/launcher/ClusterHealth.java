package dev.wildhearth.launcher;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One observation of a whole cluster, and what follows from it.
 *
 * @param logStatus empty without a commit log leader, or without the administrator's credential
 */
public record ClusterHealth(Topology topology, List<NodeStatus> statuses, Optional<LogStatus> logStatus) {
    /** Returns the reasons for which some or all edits are not being saved. */
    public List<String> listSavingFailures() {
        var reasons = new ArrayList<String>();
        for (Role role : Quorums.REPLICA_ROLES) {
            if (!hasMajority(role, Set.of())) {
                reasons.add("the %s group has no majority: %s%s"
                        .formatted(role, describeUnsettledNodes(role), describeAwaitedVoters(role)));
            } else if (streamStatuses(role).noneMatch(NodeStatus::leader)) {
                reasons.add("the %s group has no leader".formatted(role));
            }
        }
        for (Role role : List.of(Role.WORKER, Role.GATEWAY)) {
            if (streamStatuses(role).noneMatch(status -> status.state() == NodeStatus.State.SERVING)) {
                reasons.add("no %s is serving: %s".formatted(role, describeUnsettledNodes(role)));
            } else {
                streamStatuses(role)
                        .filter(status -> status.state() == NodeStatus.State.FAILING)
                        .forEach(status -> reasons.add(status.describeState()));
            }
        }
        logStatus.ifPresent(status -> reasons.addAll(listPartitionFailures(status)));
        return reasons;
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
        Stream.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE)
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

    /** Describes each group that has a majority now, and would have none without {@code stoppedNodes}. */
    public List<String> listBrokenQuorums(Set<NodeId> stoppedNodes) {
        return Quorums.REPLICA_ROLES.stream()
                .filter(role -> hasMajority(role, Set.of()) && !hasMajority(role, stoppedNodes))
                .map(role -> {
                    List<NodeId> replicas = topology.getNodes(role).stream()
                            .filter(stoppedNodes::contains)
                            .toList();
                    return "role=%s ids=%s zones=%s %s"
                            .formatted(
                                    role,
                                    replicas,
                                    replicas.stream()
                                            .map(topology::getZone)
                                            .distinct()
                                            .toList(),
                                    describeUnsettledNodes(role))
                            .strip();
                })
                .toList();
    }

    private List<String> listPartitionFailures(LogStatus status) {
        var reasons = new ArrayList<String>();
        status.waitReason().ifPresent(reasons::add);
        status.describeStops().forEach(stop -> reasons.add(stop + "; see `world branches`"));
        Set<NodeId> answeringStores = streamStatuses(Role.CHUNKSTORE)
                .filter(NodeStatus::hasAnswered)
                .map(NodeStatus::id)
                .collect(Collectors.toSet());
        long offlineCount = status.partitionMap().assignments().stream()
                .filter(assignment -> Collections.disjoint(assignment.servingStores(), answeringStores))
                .count();
        if (offlineCount > 0) {
            reasons.add("partitions have no running store: partition_count=" + offlineCount);
        }
        // The log learns of a new copy only after its store has begun to serve.
        Set<NodeId> settledStores = streamStatuses(Role.CHUNKSTORE)
                .filter(store -> store.state().isSettled())
                .map(NodeStatus::id)
                .collect(Collectors.toSet());
        List<Integer> lostPartitions = status.partitionsWithoutCopy().stream()
                .filter(partition -> Collections.disjoint(
                        status.partitionMap().assignments().get(partition).servingStores(), settledStores))
                .toList();
        if (!lostPartitions.isEmpty()) {
            reasons.add("partitions have no intact copy on a running store: partition_count=%d first_partition=%d"
                    .formatted(lostPartitions.size(), lostPartitions.getFirst()));
        }
        List<Integer> unreadablePartitions = IntStream.range(
                        0, status.partitionMap().assignments().size())
                .filter(partition -> !lostPartitions.contains(partition))
                .filter(partition -> {
                    List<NodeId> stores =
                            status.partitionMap().assignments().get(partition).servingStores();
                    long readableCount = stores.stream()
                            .filter(store -> settledStores.contains(store)
                                    || (answeringStores.contains(store) && status.hasIntactCopy(store, partition)))
                            .count();
                    // A read needs two of three copies, or one of fewer.
                    return !Collections.disjoint(stores, answeringStores) && readableCount < (stores.size() + 1) / 2;
                })
                .boxed()
                .toList();
        if (!unreadablePartitions.isEmpty()) {
            reasons.add("partitions have too few readable copies: partition_count=%d first_partition=%d store_ids=%s"
                    .formatted(
                            unreadablePartitions.size(),
                            unreadablePartitions.getFirst(),
                            unreadablePartitions.stream()
                                    .flatMap(partition ->
                                            status.partitionMap().assignments().get(partition).servingStores().stream())
                                    .filter(store -> !settledStores.contains(store))
                                    .distinct()
                                    .sorted()
                                    .toList()));
        }
        if (!status.blockedPartitions().isEmpty()) {
            reasons.add("partitions are blocked until their stores flush: partition_count="
                    + status.blockedPartitions().size());
        }
        return reasons;
    }

    private boolean hasMajority(Role role, Set<NodeId> excludedNodes) {
        List<NodeId> voters = listVoters(role);
        long servingCount = streamStatuses(role)
                .filter(status -> status.state() == NodeStatus.State.SERVING
                        && voters.contains(status.id())
                        && !excludedNodes.contains(status.id()))
                .count();
        return servingCount > voters.size() / 2;
    }

    /** Prefers the leader's report, and then a serving replica's. Without any, every listed replica that may vote counts. */
    private List<NodeId> listVoters(Role role) {
        return streamStatuses(role)
                .filter(status -> !status.voters().isEmpty())
                .max(Comparator.comparing(NodeStatus::leader)
                        .thenComparing(status -> status.state() == NodeStatus.State.SERVING))
                .map(NodeStatus::voters)
                .orElseGet(() -> streamStatuses(role)
                        .filter(status -> status.state() != NodeStatus.State.STANDBY
                                && status.state() != NodeStatus.State.RETIRED)
                        .map(NodeStatus::id)
                        .toList());
    }

    /** Explains a group without a majority that has a restarted and a missing voter. Returns "" for any other. */
    private String describeAwaitedVoters(Role role) {
        var awaitedIds = new ArrayList<>(listVoters(role));
        streamStatuses(role).filter(NodeStatus::hasAnswered).forEach(status -> awaitedIds.remove(status.id()));
        return awaitedIds.isEmpty()
                        || streamStatuses(role).noneMatch(status -> status.state() == NodeStatus.State.RECOVERING)
                ? ""
                : "; after a restart it waits for all its replicas, so start the missing ones, or see `cluster force-rejoin` in the runbook if they cannot return: awaited_ids="
                        + awaitedIds;
    }

    private String describeUnsettledNodes(Role role) {
        return streamStatuses(role)
                .filter(status -> !status.state().isSettled())
                .map(NodeStatus::describeState)
                .collect(Collectors.joining(", "));
    }

    private Stream<NodeStatus> streamStatuses(Role role) {
        return statuses.stream().filter(status -> status.id().role() == role);
    }
}
