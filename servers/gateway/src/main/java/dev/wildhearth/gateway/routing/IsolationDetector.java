package dev.wildhearth.gateway.routing;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this gateway is cut off from the cluster, alone or together with a minority of the nodes. A partition
 * closes no connection, so once requests wait and none completes, every live worker is pinged. The gateway is connected
 * if most workers answer, or if one answers and the lock leader has sent a message since the requests stalled.
 */
final class IsolationDetector {
    private static final Logger LOG = LoggerFactory.getLogger(IsolationDetector.class);
    private static final int PING_DELAY_CHECKS = 2;

    /** Longer than a session term, after which workers that have failed are no longer live. */
    private static final int TIMEOUT_CHECKS = 8;

    private final PlacementView placement;
    private final Topology topology;
    private final Consumer<NodeId> pingSender;
    private final Runnable onIsolated;
    private final Set<NodeId> answeringWorkers = new TreeSet<>();

    /** Consecutive checks without evidence that the gateway is connected. */
    private int silentCheckCount;

    private long leaderMessageCountAtSilence;

    /** Until then, logins wait for a cluster that may be starting. */
    private boolean hasHadWorkers;

    IsolationDetector(PlacementView placement, Topology topology, Consumer<NodeId> pingSender, Runnable onIsolated) {
        this.placement = placement;
        this.topology = topology;
        this.pingSender = pingSender;
        this.onIsolated = onIsolated;
    }

    boolean isIsolated() {
        return silentCheckCount == TIMEOUT_CHECKS;
    }

    void recordWorkerMessage(NodeId workerId) {
        if (silentCheckCount > 0) {
            answeringWorkers.add(workerId);
            if (placement.getLeaderMessageCount() > leaderMessageCountAtSilence || haveMostWorkersAnswered()) {
                resetSilence();
            }
        }
    }

    /** Is called when a request completes. */
    void resetSilence() {
        silentCheckCount = 0;
        answeringWorkers.clear();
    }

    /** Is called on each of the router's checks. */
    void checkSilence(boolean hasWaitingRequests) {
        List<NodeId> workers = placement.getLiveWorkers();
        hasHadWorkers |= !workers.isEmpty();
        if (silentCheckCount == 0) {
            leaderMessageCountAtSilence = placement.getLeaderMessageCount();
        }
        boolean isEveryWorkerDown = workers.isEmpty() && (placement.isConnected() || !hasHadWorkers);
        if (isEveryWorkerDown || (!hasWaitingRequests && silentCheckCount < PING_DELAY_CHECKS)) {
            resetSilence();
        } else if (!isIsolated() && ++silentCheckCount == TIMEOUT_CHECKS) {
            LOG.warn(
                    "cut off from the cluster; refusing players: answeringWorkers={} liveWorkerCount={}",
                    answeringWorkers,
                    workers.size());
            onIsolated.run();
        }
        if (silentCheckCount >= PING_DELAY_CHECKS) {
            workers.forEach(pingSender);
        }
    }

    /** A stale placement may have only a few of the workers, so the listed ones count too. */
    private boolean haveMostWorkersAnswered() {
        return 2 * answeringWorkers.size() > placement.getLiveWorkers().size()
                && 2 * answeringWorkers.size() >= topology.getNodes(Role.WORKER).size();
    }
}
