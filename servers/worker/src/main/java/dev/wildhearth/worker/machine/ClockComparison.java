package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.lock.ProbeProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Compares a starting worker's wall clock with those of a majority of lock replicas. */
final class ClockComparison {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** How long to wait for the other replicas if the clocks of a majority differ. */
    private static final Duration DISAGREEMENT_TIMEOUT = Duration.ofSeconds(3);

    /** Bounds the error of one sample. */
    private static final long MAX_ROUND_TRIP_NANOS = Duration.ofSeconds(1).toNanos();

    private final Map<NodeId, Connection<ProbeProtocol.Probe>> connections = new LinkedHashMap<>();
    private final Map<NodeId, Long> offsetNanosByReplica = new HashMap<>();
    private final NodeContext context;
    private final LongSupplier unixNanos;
    private final LongConsumer onCompared;
    private final EventLoop.Timer timer;
    private OptionalLong deadlineNanos = OptionalLong.empty();

    /** {@code onCompared} receives, once, the median of the replicas' clocks less {@code unixNanos}. */
    ClockComparison(NodeContext context, LongSupplier unixNanos, LongConsumer onCompared) {
        this.context = context;
        this.unixNanos = unixNanos;
        this.onCompared = onCompared;
        timer = context.loop().scheduleRepeating(RETRY_INTERVAL, this::sendProbes);
    }

    void sendProbes() {
        for (NodeId replica : context.topology().getNodes(Role.LOCK)) {
            connections
                    .computeIfAbsent(replica, this::connectToReplica)
                    .send(new ProbeProtocol.Probe(context.loop().getMonotonicNanos()));
        }
    }

    private Connection<ProbeProtocol.Probe> connectToReplica(NodeId replica) {
        return context.network().connect(replica, ProbeProtocol.PROTOCOL, new ConnectionHandler<>() {
            @Override
            public void onMessage(ProbeProtocol.Answer answer) {
                if (context.loop().getMonotonicNanos() - answer.number() <= MAX_ROUND_TRIP_NANOS) {
                    offsetNanosByReplica.put(
                            replica, TimeUnit.MILLISECONDS.toNanos(answer.wallClockMillis()) - unixNanos.getAsLong());
                    finishIfMajority(answer.members());
                }
            }

            @Override
            public void onClose() {
                connections.remove(replica);
            }
        });
    }

    /** This worker's clock only breaks a tie, because a replica on its host has the same error. */
    private void finishIfMajority(List<NodeId> members) {
        List<Long> offsets = members.stream()
                .map(offsetNanosByReplica::get)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        if (offsets.size() <= members.size() / 2) {
            return;
        }
        long nowNanos = context.loop().getMonotonicNanos();
        if (deadlineNanos.isEmpty()) {
            deadlineNanos = OptionalLong.of(nowNanos + DISAGREEMENT_TIMEOUT.toNanos());
        }
        if (offsets.getLast() - offsets.getFirst() <= MAX_ROUND_TRIP_NANOS
                || offsets.size() == members.size()
                || nowNanos - deadlineNanos.getAsLong() >= 0) {
            timer.cancel();
            connections.values().forEach(Connection::close);
            // Between two middle values, the one that is nearest to this worker's clock counts.
            onCompared.accept(Math.clamp(0L, offsets.get((offsets.size() - 1) / 2), offsets.get(offsets.size() / 2)));
        }
    }
}
