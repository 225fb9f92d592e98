package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.QueueDelay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Gives a worker that joins a busy cluster its regions as fast as it runs their edits without a queue. A new process is
 * slow until its code is compiled and its cache is filled. See journal/design/restarts.md.
 */
final class WorkerShares {
    /** The increase after a load report without a delay. Workers report twice a second, so the share is full after 8 s. */
    private static final int UNDELAYED_STEP = 2;

    /** A delayed worker's share rises by 1 in this time, because the others are probably no better off. */
    private static final long DELAYED_STEP_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long MAX_DELAY_MILLIS = TimeUnit.NANOSECONDS.toMillis(QueueDelay.TARGET_NANOS) / 4;

    private final LoadStatistics statistics;
    private final int busyWorkerEditsPerSecond;
    private final Map<SessionId, Long> stepEndNanos = new HashMap<>();

    /** The workers that have reported since the last plan, without a delay. */
    private final Set<NodeId> undelayedWorkers = new HashSet<>();

    WorkerShares(LoadStatistics statistics, int busyWorkerEditsPerSecond) {
        this.statistics = statistics;
        this.busyWorkerEditsPerSecond = busyWorkerEditsPerSecond;
    }

    /** A new session starts gradually only if the cluster is busy and most workers are there to carry its load. */
    int getInitialShare(WorkerTable workerTable, int listedWorkerCount, long nowNanos) {
        List<NodeId> workers = workerTable.getLiveWorkers();
        boolean isThrottled = workers.size() * 2 > listedWorkerCount
                && statistics.workerRates().sumRates(workers, nowNanos) >= busyWorkerEditsPerSecond;
        return isThrottled ? 0 : Shares.FULL;
    }

    /** By Little's law, the queued requests divided by the rate are the delay. It includes waits for leases and reads. */
    void recordLoad(NodeId worker, LoadReport report) {
        if (!report.isOverloaded()
                && (long) report.queuedRequestCount() * report.periodMillis()
                        <= MAX_DELAY_MILLIS * report.editCount()) {
            undelayedWorkers.add(worker);
        } else {
            undelayedWorkers.remove(worker);
        }
    }

    /** Returns the changed shares. */
    List<PlacementChange.Share> raiseShares(WorkerTable workerTable, long nowNanos) {
        stepEndNanos.values().removeIf(endNanos -> endNanos <= nowNanos);
        List<WorkerSession> newSessions = workerTable.getLiveSessions().stream()
                .filter(session -> session.share() < Shares.FULL)
                .toList();
        if (2 * newSessions.size() > workerTable.getLiveSessions().size()) {
            // The others cannot carry the load, and each step would move areas between substitutes.
            return newSessions.stream()
                    .map(session -> new PlacementChange.Share(session.sessionId(), Shares.FULL))
                    .toList();
        }
        var shares = new ArrayList<PlacementChange.Share>();
        for (WorkerSession session : newSessions) {
            boolean isUndelayed = undelayedWorkers.contains(session.worker()) && session.share() > 0;
            if (isUndelayed || !stepEndNanos.containsKey(session.sessionId())) {
                stepEndNanos.put(session.sessionId(), nowNanos + DELAYED_STEP_NANOS);
                int share = Math.min(session.share() + (isUndelayed ? UNDELAYED_STEP : 1), Shares.FULL);
                shares.add(new PlacementChange.Share(session.sessionId(), share));
            }
        }
        undelayedWorkers.clear();
        return shares;
    }
}
