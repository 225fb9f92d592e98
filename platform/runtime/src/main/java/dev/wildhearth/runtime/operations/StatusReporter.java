package dev.wildhearth.runtime.operations;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Collects a node's status from its server and its files, for the operations port and as metrics. */
public record StatusReporter(NodeContext context, Server server, FileMonitor files, Path restartLockFile) {
    private static final Duration METRICS_PERIOD = Duration.ofSeconds(1);

    /** Must be called on {@code loop}, the server's event loop. */
    public void startPublishingMetrics(EventLoop loop) {
        context.metrics()
                .getGauge("build_info", "1, with the node's version as a label", "version", Release.CURRENT.name())
                .set(1);
        publishMetrics();
        loop.scheduleRepeating(METRICS_PERIOD, this::publishMetrics);
        loop.scheduleRepeating(METRICS_PERIOD, new ReachabilityGauges(context, server)::updateValues);
    }

    /** Accesses a file on the calling thread, and then asks the server on {@code loop}, its event loop. */
    public CompletableFuture<StatusReport> fetchReport(EventLoop loop) {
        boolean isRestarting = ProcessLock.isHeld(restartLockFile);
        return CompletableFuture.supplyAsync(
                () -> new StatusReport(
                        context.nodeId(),
                        server.getState(),
                        server.isLeader(),
                        listProblems(),
                        listWarnings(),
                        VersionStatus.of(context.network().getClusterVersion()),
                        Collections.min(files.getExpirations().values()),
                        isRestarting,
                        server.countUnverifiedCopies(),
                        server.getMembers(),
                        server.getDegradation(),
                        server.getReachability(),
                        isRemoved()),
                loop::execute);
    }

    private boolean isRemoved() {
        return context.topology().isRetiring(context.nodeId())
                || !context.topology().getNodes(context.nodeId().role()).contains(context.nodeId());
    }

    private List<String> listProblems() {
        var problems = new ArrayList<>(context.network().getClusterVersion().listProblems());
        problems.addAll(server.getProblems());
        return problems;
    }

    private List<String> listWarnings() {
        var warnings = new ArrayList<>(files.getWarnings());
        warnings.addAll(server.checkWarnings());
        context.slowNodes()
                .findVerdict(context.nodeId())
                .ifPresent(verdict -> warnings.add(StatusReport.SLOW_WARNING_PREFIX + verdict.formatEvidence()));
        return warnings;
    }

    private void publishMetrics() {
        Metrics metrics = context.metrics();
        metrics.getGauge("cluster_version", "The cluster version that this node has activated")
                .set(context.getClusterVersion());
        metrics.getGauge("event_loop_timer_lag_microseconds", "How late recent timers have run on average")
                .set(TimeUnit.NANOSECONDS.toMicros(context.loop().getTimerLagNanos()));
        metrics.getGauge("node_problems", "Reasons for which the node cannot save edits; /status lists them")
                .set(listProblems().size());
        metrics.getGauge(
                        "node_warnings",
                        "Failed reloads, skipped keys, expiring certificates and slowness; /status lists them")
                .set(listWarnings().size());
        files.getExpirations()
                .forEach((file, expiration) -> metrics.getGauge(
                                "certificate_expiration_timestamp_seconds",
                                "Unix time at which a certificate in use expires",
                                "file",
                                file.getFileName().toString())
                        .set(expiration.getEpochSecond()));
    }
}
