package dev.wildhearth.launcher;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers whether every worker and gateway can read a partition, now or without some nodes. */
final class PartitionAvailability {
    private final StatusIndex statuses;
    private final Optional<LogStatus> logStatus;
    private final List<List<NodeId>> servingStores;

    PartitionAvailability(StatusIndex statuses, Optional<LogStatus> logStatus) {
        this.statuses = statuses;
        this.logStatus = logStatus;
        servingStores = logStatus
                .map(status -> status.partitionMap().assignments().stream()
                        .map(PartitionMap.Assignment::servingStores)
                        .toList())
                .orElseGet(this::findReportedMap);
    }

    /** Returns no partition if neither the log nor a store has reported the partition map. */
    IntStream streamPartitions() {
        return IntStream.range(0, servingStores.size());
    }

    List<NodeId> getStores(int partition) {
        return servingStores.get(partition);
    }

    Verdict judgeReads(int partition) {
        return streamReaders()
                .map(reader -> judgeReader(reader, partition, Set.of()))
                .reduce(judgeCopies(partition, _ -> true), Verdict::and);
    }

    /** Returns whether the copies, or the reads of any one reader, may suffice now and are not known to without {@code stoppedNodes}. */
    boolean mayNeedNodes(int partition, Set<NodeId> stoppedNodes) {
        boolean mayRecover = getStores(partition).stream()
                .anyMatch(store -> !stoppedNodes.contains(store) && statuses.isFailing(store));
        return ((mayRecover || judgeCopies(partition, _ -> true) != Verdict.NO)
                        && judgeCopies(partition, store -> !stoppedNodes.contains(store)) != Verdict.YES)
                || streamReaders()
                        .filter(reader -> !stoppedNodes.contains(reader))
                        .anyMatch(reader -> (mayRecover || judgeReader(reader, partition, Set.of()) != Verdict.NO)
                                && judgeReader(reader, partition, stoppedNodes) != Verdict.YES);
    }

    /** Names the stores whose copies of {@code partitions} some reader cannot use, and the readers that lack a link. */
    String describeDefects(List<Integer> partitions) {
        List<NodeId> defectiveStores = partitions.stream()
                .flatMap(partition -> getStores(partition).stream()
                        .filter(store -> judgeCopy(store, partition) != Verdict.YES
                                || streamReaders().anyMatch(reader -> statuses.deniesLink(reader, store))))
                .distinct()
                .sorted()
                .toList();
        List<NodeId> defectiveReaders = streamReaders()
                .filter(reader -> statuses.judgeServing(reader) == Verdict.UNKNOWN
                        || defectiveStores.stream()
                                .anyMatch(store -> statuses.deniesLink(reader, store)
                                        && statuses.judgeServing(store) == Verdict.YES))
                .toList();
        return "partition_count=%d first_partition=%d store_ids=%s%s"
                .formatted(
                        partitions.size(),
                        partitions.getFirst(),
                        defectiveStores,
                        defectiveReaders.isEmpty() ? "" : " disconnected_or_silent_ids=" + defectiveReaders);
    }

    /** Returns the workers and gateways that serve, and those that run although they did not answer. */
    private Stream<NodeId> streamReaders() {
        return Stream.of(Role.WORKER, Role.GATEWAY)
                .flatMap(statuses::streamStatuses)
                .filter(status -> status.state() == NodeStatus.State.SERVING
                        || (status.state() == NodeStatus.State.UNREACHABLE && statuses.isConnected(status.id())))
                .map(NodeStatus::id);
    }

    private Verdict judgeReader(NodeId reader, int partition, Set<NodeId> stoppedNodes) {
        return judgeCopies(partition, store -> !stoppedNodes.contains(store) && !statuses.deniesLink(reader, store))
                .and(statuses.judgeServing(reader));
    }

    /** A read needs two of three copies, or one of fewer. */
    private Verdict judgeCopies(int partition, Predicate<NodeId> isUsable) {
        List<NodeId> stores = getStores(partition);
        return Verdict.requireCount(
                stores.stream().filter(isUsable).map(store -> judgeCopy(store, partition)), (stores.size() + 1) / 2);
    }

    private Verdict judgeCopy(NodeId store, int partition) {
        NodeStatus status = statuses.findStatus(store).orElse(null);
        if (status == null || status.state() == NodeStatus.State.UNREACHABLE) {
            return findLogReport(store).filter(report -> !report.isLive()).isPresent() ? Verdict.NO : Verdict.UNKNOWN;
        }
        if (status.state() == NodeStatus.State.DOWN || status.state() == NodeStatus.State.STOPPING) {
            return Verdict.NO;
        }
        return status.reachability()
                .map(reachability -> Verdict.of(
                                reachability.readablePartitions().contains(partition))
                        .and(status.problems().isEmpty() ? Verdict.YES : judgeFeed(store)))
                .orElseGet(() -> judgeUnreportedCopy(status, partition));
    }

    /** A store without the log's leader cannot know its lag, but may still get the records from a follower. */
    private Verdict judgeFeed(NodeId store) {
        if (statuses.findServingLeader(Role.COMMITLOG)
                .filter(leader -> !statuses.deniesLink(leader.id(), store))
                .isPresent()) {
            return Verdict.YES;
        }
        return statuses.streamStatuses(Role.COMMITLOG)
                        .map(NodeStatus::id)
                        .anyMatch(replica ->
                                statuses.judgeServing(replica) != Verdict.NO && !statuses.deniesLink(replica, store))
                ? Verdict.UNKNOWN
                : Verdict.NO;
    }

    /** A store of release 0.5.0 does not list its copies. The log knows whether all of them count, but not which do. */
    private Verdict judgeUnreportedCopy(NodeStatus status, int partition) {
        Optional<LogStatus.Store> report = findLogReport(status.id());
        if (report.isEmpty()) {
            return status.state().isSettled() ? Verdict.YES : Verdict.UNKNOWN;
        }
        if (!report.get().isLive()) {
            return Verdict.NO;
        }
        if (status.state().isSettled()) {
            return report.get().completeCopyCount() == report.get().copyCount() ? Verdict.YES : Verdict.UNKNOWN;
        }
        return report.get().intactPartitions().contains(partition) ? Verdict.UNKNOWN : Verdict.NO;
    }

    private Optional<LogStatus.Store> findLogReport(NodeId store) {
        return logStatus.stream()
                .flatMap(status -> status.stores().stream())
                .filter(report -> report.nodeId().equals(store))
                .findFirst();
    }

    /** A store that has a problem may have an outdated map. */
    private List<List<NodeId>> findReportedMap() {
        return statuses.streamStatuses(Role.CHUNKSTORE)
                .sorted(Comparator.comparing(status -> !status.problems().isEmpty()))
                .flatMap(status -> status.reachability().stream())
                .map(Reachability::servingStores)
                .filter(map -> !map.isEmpty())
                .findFirst()
                .orElse(List.of());
    }
}
