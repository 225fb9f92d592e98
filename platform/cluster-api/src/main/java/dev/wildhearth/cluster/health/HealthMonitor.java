package dev.wildhearth.cluster.health;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.health.HealthProtocols.Measurement;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.SlowNodes.Signal;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Runs the detection of slow nodes on one lock replica. Followers measure and keep the same records as the leader, so a
 * new leader continues where the last one stopped.
 */
public final class HealthMonitor {
    /**
     * A new leader may have missed the last verdict of the old one. It would reach that verdict itself within these
     * rounds, so until then it sends only changes.
     */
    private static final int TAKEOVER_ROUNDS = 4;

    private final NodeContext context;
    private final Server server;
    private final PingSender pings;
    private final ReportExchange reports;
    private final Map<Role, SlowNodeDetector> detectors = new EnumMap<>(Role.class);
    private long leaderRoundCount;

    private HealthMonitor(NodeContext context, Server server) {
        this.context = context;
        this.server = server;
        Predicate<NodeId> canTakeWork = nodeId -> nodeId.role() != Role.WORKER || server.hasWorkerSession(nodeId);
        SlowNodeDetector.JUDGED_ROLES.forEach(role -> detectors.put(
                role, new SlowNodeDetector(role, context.topology(), canTakeWork, server::isBacklogShared)));
        pings = new PingSender(context, this::isSuspected);
        reports = new ReportExchange(context);
    }

    /** Makes {@code server}'s node answer pings and report verdicts, and a lock replica also measure the others. */
    public static <S extends Server> S attachTo(NodeContext context, S server) {
        context.network().listen(HealthProtocols.PING, new PingResponder(context, server)::acceptConnection);
        context.slowNodes().addListener(new VerdictReporter(context, server)::reportChanges);
        if (context.nodeId().role() == Role.LOCK) {
            context.loop()
                    .scheduleRepeating(SlowNodeDetector.ROUND_PERIOD, new HealthMonitor(context, server)::runRound);
        }
        return server;
    }

    private boolean isSuspected(NodeId nodeId) {
        return requireNonNull(detectors.get(nodeId.role())).isSuspected(nodeId);
    }

    private void runRound() {
        pings.updateChannels();
        reports.publishReport(pings.createReport());
        List<Measurement> measurements = reports.combineReports();
        measurements.forEach(this::updateGauges);
        detectors
                .values()
                .forEach(detector ->
                        detector.recordRound(measurements, context.slowNodes().getVerdicts()));
        if (server.isLeader()) {
            publishVerdicts();
        } else {
            leaderRoundCount = 0;
            pings.forgetSentVerdicts();
        }
    }

    private void publishVerdicts() {
        List<Verdict> verdicts = detectors.values().stream()
                .flatMap(detector -> detector.decideVerdicts().stream())
                .toList();
        if (++leaderRoundCount > TAKEOVER_ROUNDS
                || !verdicts.equals(context.slowNodes().getVerdicts())) {
            pings.sendVerdicts(verdicts);
            context.slowNodes().replaceVerdicts(verdicts);
        }
    }

    private void updateGauges(Measurement measurement) {
        for (Signal signal : Signal.values()) {
            context.metrics()
                    .getGauge(
                            "health_delay_microseconds",
                            "A node's delay over the last second, as most lock replicas measure it",
                            "peer",
                            measurement.nodeId().toString(),
                            "signal",
                            signal.toString())
                    .set(measurement.getMicros(signal));
        }
    }
}
