package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps this gateway's {@link DeadlineClock} within a round trip of the workers', by pinging several of them. The
 * same pings show queues in the network.
 */
final class DeadlineClockSynchronizer {
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final int WORKER_COUNT = 3;

    private final NodeContext context;
    private final PlacementView placement;
    private final DeadlineClock deadlineClock;
    private final Map<NodeId, Target> targets = new LinkedHashMap<>();

    DeadlineClockSynchronizer(NodeContext context, PlacementView placement, DeadlineClock deadlineClock) {
        this.context = context;
        this.placement = placement;
        this.deadlineClock = deadlineClock;
    }

    void start() {
        context.loop().scheduleRepeating(PERIOD, this::sendPingRound);
    }

    /** Returns the queueing delay that the paths to all pinged workers have, so that one slow worker does not count. */
    long computePingDelayNanos() {
        return targets.values().stream()
                .mapToLong(target -> target.pathDelay.getMeanDelayNanos())
                .min()
                .orElse(0);
    }

    private void sendPingRound() {
        List<NodeId> workerIds = selectWorkers();
        for (NodeId workerId : List.copyOf(targets.keySet())) {
            if (!workerIds.contains(workerId)) {
                requireNonNull(targets.remove(workerId)).connection.close();
            }
        }
        long nowNanos = context.loop().getMonotonicNanos();
        workerIds.forEach(
                workerId -> targets.computeIfAbsent(workerId, Target::new).sendPing(nowNanos));
    }

    /** Spreads the selection over the list, because adjacent workers share a machine. */
    private List<NodeId> selectWorkers() {
        List<NodeId> liveWorkers = placement.getLiveWorkers();
        int count = Math.min(WORKER_COUNT, liveWorkers.size());
        return IntStream.range(0, count)
                .map(index -> (context.nodeId().index() + index * liveWorkers.size() / count) % liveWorkers.size())
                .mapToObj(liveWorkers::get)
                .toList();
    }

    private final class Target implements ConnectionHandler<EditProtocol.Replies> {
        final Connection<EditProtocol.Requests> connection;
        final PathDelay pathDelay = new PathDelay(context.loop().getMonotonicNanos());
        private final NodeId workerId;

        /** When the unanswered ping was sent, or 0. */
        private long pingNanos;

        Target(NodeId workerId) {
            this.workerId = workerId;
            connection = context.network().connect(workerId, EditProtocol.PROTOCOL, this);
        }

        void sendPing(long nowNanos) {
            if (pingNanos == 0) {
                pingNanos = nowNanos;
                connection.send(EditProtocol.Requests.PING);
            }
        }

        @Override
        public void onMessage(EditProtocol.Replies replies) {
            if (replies.deadlineClockMillis() != 0) {
                deadlineClock.advanceTo(replies.deadlineClockMillis());
                if (pingNanos != 0) {
                    long nowNanos = context.loop().getMonotonicNanos();
                    pathDelay.recordRoundTrip(nowNanos - pingNanos, nowNanos);
                    // The worker read its clock after pingNanos.
                    long roundTripMillis = Math.ceilDiv(nowNanos - pingNanos, 1_000_000);
                    deadlineClock.limitTo(replies.deadlineClockMillis() + roundTripMillis);
                }
            }
            pingNanos = 0;
        }

        @Override
        public void onClose() {
            targets.remove(workerId, this);
        }
    }
}
