package dev.wildhearth.gateway;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Exchanges load reports with every other gateway. Reports travel in both directions, whichever side connected. */
final class LoadExchange {
    record Report(int playerCount, boolean hasCapacity) {}

    static final Protocol<Report, Report> PROTOCOL =
            Protocol.of("gateway-load", 1, Report.class, Report.class, Role.GATEWAY);

    private static final Duration REPORT_PERIOD = Duration.ofSeconds(1);
    private static final long REPORT_TIMEOUT_NANOS = Duration.ofMillis(2500).toNanos();

    // A peer without this protocol logs every attempt, so the backoff is steep. A peer that starts connects by itself.
    private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(4).toNanos();
    private static final int BACKOFF_FACTOR = 4;

    private final NodeContext context;
    private final Supplier<Report> localReport;
    private final Map<NodeId, Peer> peersById = new HashMap<>();

    LoadExchange(NodeContext context, Supplier<Report> localReport) {
        this.context = context;
        this.localReport = localReport;
        context.network()
                .listen(PROTOCOL, connection -> getPeer(connection.getPeer()).acceptConnection(connection));
        context.loop().scheduleRepeating(REPORT_PERIOD, this::sendReports);
    }

    int countPeers() {
        return listPeers().size();
    }

    /** Counts the other gateways that have had capacity throughout the last {@code duration}. */
    long countPeersWithCapacity(Duration duration) {
        long nowNanos = context.loop().getMonotonicNanos();
        return listPeers().stream()
                .filter(peer -> peer.hasCapacity(nowNanos) && nowNanos - peer.capacityStartNanos >= duration.toNanos())
                .count();
    }

    /** Returns the mean over the other gateways whose report has not expired. */
    double computeMeanPlayerCount() {
        long nowNanos = context.loop().getMonotonicNanos();
        return listPeers().stream()
                .filter(peer -> nowNanos < peer.expirationNanos)
                .mapToInt(peer -> peer.report.playerCount())
                .average()
                .orElse(0);
    }

    private void sendReports() {
        Report report = localReport.get();
        listPeers().forEach(peer -> peer.sendReport(report));
    }

    private List<Peer> listPeers() {
        return context.topology().getNodes(Role.GATEWAY).stream()
                .filter(gatewayId -> !gatewayId.equals(context.nodeId()))
                .map(this::getPeer)
                .toList();
    }

    private Peer getPeer(NodeId gatewayId) {
        return peersById.computeIfAbsent(gatewayId, Peer::new);
    }

    private final class Peer {
        private final NodeId gatewayId;

        /** There are two if both sides connected at the same time. */
        private final Map<ConnectionHandler<Report>, Connection<Report>> connections = new LinkedHashMap<>();

        private long backoffNanos = MIN_BACKOFF_NANOS;
        private long nextAttemptNanos;
        Report report = new Report(0, false);
        long expirationNanos;
        long capacityStartNanos;

        Peer(NodeId gatewayId) {
            this.gatewayId = gatewayId;
        }

        boolean hasCapacity(long nowNanos) {
            return report.hasCapacity() && nowNanos < expirationNanos;
        }

        void sendReport(Report outgoingReport) {
            long nowNanos = context.loop().getMonotonicNanos();
            if (connections.isEmpty() && nowNanos >= nextAttemptNanos) {
                nextAttemptNanos = nowNanos + backoffNanos;
                backoffNanos = Math.min(BACKOFF_FACTOR * backoffNanos, MAX_BACKOFF_NANOS);
                ConnectionHandler<Report> handler = createHandler();
                connections.put(handler, context.network().connect(gatewayId, PROTOCOL, handler));
            }
            connections.values().forEach(connection -> connection.send(outgoingReport));
        }

        ConnectionHandler<Report> acceptConnection(Connection<Report> connection) {
            ConnectionHandler<Report> handler = createHandler();
            connections.put(handler, connection);
            return handler;
        }

        private ConnectionHandler<Report> createHandler() {
            return new ConnectionHandler<>() {
                @Override
                public void onMessage(Report message) {
                    long nowNanos = context.loop().getMonotonicNanos();
                    if (!hasCapacity(nowNanos)) {
                        capacityStartNanos = nowNanos;
                    }
                    report = message;
                    expirationNanos = nowNanos + REPORT_TIMEOUT_NANOS;
                    backoffNanos = MIN_BACKOFF_NANOS;
                    nextAttemptNanos = 0;
                }

                @Override
                public void onClose() {
                    connections.remove(this);
                }
            };
        }
    }
}
