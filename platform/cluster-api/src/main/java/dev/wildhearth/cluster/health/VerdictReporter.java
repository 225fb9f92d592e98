package dev.wildhearth.cluster.health;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each change of a verdict on the lock leader and on the node that it concerns, which also has its metrics. */
final class VerdictReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(VerdictReporter.class);

    private final NodeContext context;
    private final Server server;
    private final Metrics.Gauge isSlow;
    private final Metrics.Counter verdictCount;
    private List<NodeId> reportedNodes = List.of();

    VerdictReporter(NodeContext context, Server server) {
        this.context = context;
        this.server = server;
        isSlow = context.metrics().getGauge("node_slow", "1 while this node is judged slow, and work avoids it");
        isSlow.set(0);
        verdictCount = context.metrics().getCounter("node_slow_verdicts_total", "Times that this node was judged slow");
    }

    void reportChanges() {
        SlowNodes slowNodes = context.slowNodes();
        for (Verdict verdict : slowNodes.getVerdicts()) {
            if (!reportedNodes.contains(verdict.nodeId()) && isLogged(verdict.nodeId())) {
                LOGGER.warn(
                        "A node is slow, so work moves away: node={} {}", verdict.nodeId(), verdict.formatEvidence());
                verdictCount.add(verdict.nodeId().equals(context.nodeId()) ? 1 : 0);
            }
        }
        for (NodeId nodeId : reportedNodes) {
            if (!slowNodes.contains(nodeId) && isLogged(nodeId)) {
                LOGGER.info("A node no longer counts as slow, so work may return: node={}", nodeId);
            }
        }
        reportedNodes = slowNodes.getVerdicts().stream().map(Verdict::nodeId).toList();
        isSlow.set(slowNodes.contains(context.nodeId()) ? 1 : 0);
    }

    private boolean isLogged(NodeId nodeId) {
        return nodeId.equals(context.nodeId()) || (context.nodeId().role() == Role.LOCK && server.isLeader());
    }
}
