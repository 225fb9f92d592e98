package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Separates assigned groups that overload one worker. Regions then make room for them. */
final class HotGroupBalancer {
    private static final double OVERLOAD_FACTOR = 1.4;
    /** A move must leave the target below this fraction of the source's load. */
    private static final double MAX_TARGET_FRACTION = 0.8;
    /** Long enough for the rates to show the previous move. */
    private static final long MOVE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    private final GroupTable groups;
    private final LoadStatistics statistics;
    private final int busyWorkerEditsPerSecond;
    private long nextMoveNanos;

    HotGroupBalancer(GroupTable groups, LoadStatistics statistics, int busyWorkerEditsPerSecond) {
        this.groups = groups;
        this.statistics = statistics;
        this.busyWorkerEditsPerSecond = busyWorkerEditsPerSecond;
    }

    /**
     * Moves the second busiest assigned group of each overloaded worker to the worker with the least load in such
     * groups, if that lowers the maximum. Requires a live worker.
     */
    void moveHotGroups(WorkerTable workerTable, long nowNanos) {
        if (nowNanos < nextMoveNanos) {
            return;
        }
        Map<AreaGroup, Double> groupRates = new HashMap<>();
        Map<NodeId, Double> assignedRates = new HashMap<>();
        Map<NodeId, List<AreaGroup>> groupsByWorker = new TreeMap<>();
        for (AreaGroup group : groups.getAssignedGroups()) {
            NodeId worker = group.assignedWorker.orElseThrow();
            double rate = statistics.sumAreaRates(group.areas, nowNanos);
            groupRates.put(group, rate);
            assignedRates.merge(worker, rate, Double::sum);
            groupsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(group);
        }
        List<NodeId> workers = workerTable.getLiveWorkers();
        double meanRate = statistics.workerRates().sumRates(workers, nowNanos) / workers.size();
        double overloadRate = Math.max(busyWorkerEditsPerSecond, meanRate * OVERLOAD_FACTOR);
        groupsByWorker.forEach((source, sourceGroups) -> {
            double sourceRate = assignedRates.getOrDefault(source, 0.0);
            if (sourceGroups.size() < 2 || sourceRate <= overloadRate) {
                return;
            }
            sourceGroups.sort(Comparator.comparingDouble(group -> -groupRates.getOrDefault(group, 0.0)));
            AreaGroup movedGroup = sourceGroups.get(1);
            NodeId target = selectTarget(workerTable, assignedRates, nowNanos);
            double targetRate = assignedRates.getOrDefault(target, 0.0) + groupRates.getOrDefault(movedGroup, 0.0);
            if (targetRate < sourceRate * MAX_TARGET_FRACTION) {
                groups.assignWorker(movedGroup, Optional.of(target));
                assignedRates.put(target, targetRate);
                nextMoveNanos = nowNanos + MOVE_INTERVAL_NANOS;
            }
        });
    }

    /** Prefers workers that are warm. Their other load only breaks ties, because they can pass it on. */
    private NodeId selectTarget(WorkerTable workerTable, Map<NodeId, Double> assignedRates, long nowNanos) {
        return Collections.min(
                        workerTable.getLiveSessions(),
                        Comparator.<WorkerSession>comparingInt(session -> -session.share())
                                .thenComparingDouble(session -> assignedRates.getOrDefault(session.worker(), 0.0))
                                .thenComparingDouble(
                                        session -> statistics.workerRates().getRate(session.worker(), nowNanos)))
                .worker();
    }
}
