package dev.wildhearth.cluster.health;

import dev.wildhearth.cluster.health.HealthProtocols.Measurement;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A lock replica's pings of all other nodes. */
final class PingSender {
    private static final Duration TICK_PERIOD = Duration.ofMillis(40);

    private final NodeContext context;
    private final Map<NodeId, PingChannel> channels = new TreeMap<>();

    /** Only suspected nodes get frequent pings, so that slowness that all nodes share adds no load. */
    PingSender(NodeContext context, Predicate<NodeId> isSuspected) {
        this.context = context;
        context.loop().scheduleRepeating(TICK_PERIOD, () -> {
            long nowNanos = context.loop().getMonotonicNanos();
            channels.forEach((nodeId, channel) -> channel.handleTick(nowNanos, isSuspected.test(nodeId)));
        });
    }

    /** Follows the cluster file. */
    void updateChannels() {
        Set<NodeId> peers = new HashSet<>();
        for (Role role : SlowNodeDetector.JUDGED_ROLES) {
            peers.addAll(context.topology().getNodes(role));
        }
        peers.remove(context.nodeId());
        channels.forEach((nodeId, channel) -> {
            if (!peers.contains(nodeId)) {
                channel.close();
            }
        });
        channels.keySet().retainAll(peers);
        peers.forEach(peer -> channels.computeIfAbsent(peer, _ -> new PingChannel(context, peer)));
    }

    HealthProtocols.Report createReport() {
        long nowNanos = context.loop().getMonotonicNanos();
        var measurements = new ArrayList<Measurement>();
        channels.values()
                .forEach(channel -> channel.computeMeasurement(nowNanos).ifPresent(measurements::add));
        return new HealthProtocols.Report(measurements);
    }

    void sendVerdicts(List<Verdict> verdicts) {
        channels.values().forEach(channel -> channel.sendVerdicts(verdicts));
    }

    void forgetSentVerdicts() {
        channels.values().forEach(PingChannel::forgetSentVerdicts);
    }
}
