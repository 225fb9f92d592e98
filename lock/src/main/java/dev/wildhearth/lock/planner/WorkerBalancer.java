package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.SlotTable;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Evens out the workers' loads. An overloaded worker loses share in proportion to its load, which moves its hashed areas
 * away and leaves its hot groups. A worker with spare capacity regains one step per plan, which throttles failback.
 */
final class WorkerBalancer {
    private static final double OVERLOAD_FACTOR = 1.4;
    private static final double SPARE_CAPACITY_FRACTION = 0.8;
    private static final int MAX_SHARE_DECREASE = 4;
    private static final long MIN_OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SHARE_RECOVERY_DELAY_NANOS =
            Duration.ofSeconds(20).toNanos();

    /** A new worker stays at the first step for this long, while it loads and compiles its code. */
    private static final long WARM_UP_NANOS = Duration.ofSeconds(3).toNanos();

    /** Long enough for the rates to show the previous move. */
    private static final long GROUP_MOVE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    private final GroupTable groups;
    private final LoadStatistics statistics;
    private final int busyWorkerEditsPerSecond;
    private final Map<SessionId, Long> overloadStartNanos = new HashMap<>();
    private final Map<SessionId, Long> shareRecoveryNanos = new HashMap<>();
    private long nextGroupMoveNanos;

    WorkerBalancer(GroupTable groups, LoadStatistics statistics, int busyWorkerEditsPerSecond) {
        this.groups = groups;
        this.statistics = statistics;
        this.busyWorkerEditsPerSecond = busyWorkerEditsPerSecond;
    }

    /** A new session starts gradually only if the cluster is busy and most workers are there to carry its load. */
    int getInitialShare(SlotTable slots, int listedWorkerCount, long nowNanos) {
        boolean isThrottled = slots.getLiveWorkers().size() * 2 > listedWorkerCount
                && sumWorkerRates(slots, nowNanos) >= busyWorkerEditsPerSecond;
        return isThrottled ? 0 : WorkerSession.FULL_SHARE;
    }

    /** Moves at most one hot group, and returns the changed shares. Requires a live worker. */
    List<PlacementChange.Share> balanceWorkers(SlotTable slots, long nowNanos) {
        double meanRate =
                sumWorkerRates(slots, nowNanos) / slots.getLiveWorkers().size();
        double overloadRate = Math.max(busyWorkerEditsPerSecond, meanRate * OVERLOAD_FACTOR);
        Set<SessionId> liveIds =
                slots.getLiveSessions().stream().map(WorkerSession::sessionId).collect(Collectors.toSet());
        overloadStartNanos.keySet().retainAll(liveIds);
        shareRecoveryNanos.values().removeIf(recoveryNanos -> recoveryNanos <= nowNanos);

        var shares = new ArrayList<PlacementChange.Share>();
        for (WorkerSession session : slots.getLiveSessions()) {
            SessionId sessionId = session.sessionId();
            double rate = getRate(session.worker(), nowNanos);
            int share = session.share();
            if (rate <= overloadRate) {
                overloadStartNanos.remove(sessionId);
                if (rate < overloadRate * SPARE_CAPACITY_FRACTION && !shareRecoveryNanos.containsKey(sessionId)) {
                    if (share == 0) {
                        shareRecoveryNanos.put(sessionId, nowNanos + WARM_UP_NANOS);
                    }
                    share = Math.min(share + 1, WorkerSession.FULL_SHARE);
                }
            } else if (nowNanos - overloadStartNanos.computeIfAbsent(sessionId, _ -> nowNanos) >= MIN_OVERLOAD_NANOS) {
                moveHotGroup(session.worker(), slots, nowNanos);
                shareRecoveryNanos.put(sessionId, nowNanos + SHARE_RECOVERY_DELAY_NANOS);
                share = Math.max(share - Math.min(MAX_SHARE_DECREASE, (int) (rate / overloadRate)), 0);
            }
            if (share != session.share()) {
                shares.add(new PlacementChange.Share(sessionId, share));
            }
        }
        return shares;
    }

    /**
     * Moves the second busiest hot group of {@code source} to the worker with the least load in hot groups, if that
     * lowers the maximum. Hashed load only breaks ties, because the target can shed it.
     */
    private void moveHotGroup(NodeId source, SlotTable slots, long nowNanos) {
        if (nowNanos < nextGroupMoveNanos) {
            return;
        }
        Map<NodeId, Double> assignedRates = new HashMap<>();
        var sourceGroups = new ArrayList<AreaGroup>();
        for (AreaGroup group : groups.getAssignedGroups()) {
            NodeId worker = group.assignedWorker.orElseThrow();
            assignedRates.merge(worker, statistics.sumAreaRates(group.areas, nowNanos), Double::sum);
            if (worker.equals(source)) {
                sourceGroups.add(group);
            }
        }
        if (sourceGroups.size() < 2) {
            return;
        }
        sourceGroups.sort(Comparator.comparingDouble(group -> -statistics.sumAreaRates(group.areas, nowNanos)));
        AreaGroup movedGroup = sourceGroups.get(1);
        NodeId target = Collections.min(
                slots.getLiveWorkers(),
                Comparator.<NodeId>comparingDouble(worker -> assignedRates.getOrDefault(worker, 0.0))
                        .thenComparingDouble(worker -> getRate(worker, nowNanos)));
        double targetRate =
                assignedRates.getOrDefault(target, 0.0) + statistics.sumAreaRates(movedGroup.areas, nowNanos);
        if (targetRate < assignedRates.getOrDefault(source, 0.0) * SPARE_CAPACITY_FRACTION) {
            groups.assignWorker(movedGroup, Optional.of(target));
            nextGroupMoveNanos = nowNanos + GROUP_MOVE_INTERVAL_NANOS;
        }
    }

    private double getRate(NodeId worker, long nowNanos) {
        return statistics.workerRates().getRate(worker, nowNanos);
    }

    private double sumWorkerRates(SlotTable slots, long nowNanos) {
        return statistics.workerRates().sumRates(slots.getLiveWorkers(), nowNanos);
    }
}
