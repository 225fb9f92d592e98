package dev.wildhearth.cluster.health;

import dev.wildhearth.cluster.health.HealthProtocols.Measurement;
import dev.wildhearth.cluster.health.HealthProtocols.Report;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Shares each lock replica's measurements with the others, and combines them. */
final class ReportExchange {
    private record ReceivedReport(Report report, long arrivalNanos) {}

    private final NodeContext context;
    private final Map<NodeId, Connection<Report>> connections = new TreeMap<>();
    private final Map<NodeId, ReceivedReport> reportsByObserver = new TreeMap<>();

    ReportExchange(NodeContext context) {
        this.context = context;
        context.network().listen(HealthProtocols.REPORT, connection -> createHandler(connection.getPeer(), () -> {}));
    }

    void publishReport(Report report) {
        recordReport(context.nodeId(), report);
        for (NodeId replica : context.topology().getNodes(Role.LOCK)) {
            if (!replica.equals(context.nodeId())) {
                Connection<Report> connection = connections.computeIfAbsent(replica, this::openConnection);
                if (connection.isWritable()) {
                    connection.send(report);
                }
            }
        }
    }

    /**
     * Returns for each node the values that most of its observers have at least measured. A slow observer therefore
     * makes no node slow, and an observer on a slow machine does not hide that machine's other nodes.
     */
    List<Measurement> combineReports() {
        long oldestNanos = context.loop().getMonotonicNanos() - PingChannel.WINDOW.toNanos();
        reportsByObserver.values().removeIf(received -> received.arrivalNanos() < oldestNanos);
        var measurementsByNode = new TreeMap<NodeId, List<Measurement>>();
        for (ReceivedReport received : reportsByObserver.values()) {
            for (Measurement measurement : received.report().measurements()) {
                measurementsByNode
                        .computeIfAbsent(measurement.nodeId(), _ -> new ArrayList<>())
                        .add(measurement);
            }
        }
        return measurementsByNode.values().stream()
                .map(Measurement::computeMedians)
                .toList();
    }

    private void recordReport(NodeId observer, Report report) {
        reportsByObserver.put(
                observer, new ReceivedReport(report, context.loop().getMonotonicNanos()));
    }

    private Connection<Report> openConnection(NodeId replica) {
        return context.network()
                .connect(replica, HealthProtocols.REPORT, createHandler(replica, () -> connections.remove(replica)));
    }

    private ConnectionHandler<Report> createHandler(NodeId observer, Runnable closeAction) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(Report report) {
                recordReport(observer, report);
            }

            @Override
            public void onClose() {
                closeAction.run();
            }
        };
    }
}
