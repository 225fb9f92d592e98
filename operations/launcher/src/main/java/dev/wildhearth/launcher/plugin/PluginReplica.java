package dev.wildhearth.launcher.plugin;

import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the current and the previous plug-ins, and the list of completed rollouts, on a lock replica's disk. */
public final class PluginReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(PluginReplica.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);

    /** Also the maximum retry delay. */
    private static final Duration VERIFICATION_INTERVAL = Duration.ofMinutes(1);

    /** When to verify or fetch one version next. */
    private static final class Schedule {
        private long delayNanos;
        private long lastCompletionNanos;
        private boolean isRunning;
        private boolean hasFailed;
        private List<NodeId> lastWorkersWithSession = List.of();
    }

    private final NodeContext context;
    private final Supplier<PluginRollout> rolloutSource;
    private final Predicate<NodeId> hasSession;
    private final PluginStore store;
    private final BlockingExecutor executor;
    private final Map<String, Schedule> schedulesByVersion = new HashMap<>();
    private final ActivationLog activations;
    private long recordedRolloutNumber;

    /** {@code rolloutSource} and {@code hasSession} read this replica's state, so they need no leader. */
    public PluginReplica(
            NodeContext context,
            ClusterDirectory directory,
            Supplier<PluginRollout> rolloutSource,
            Predicate<NodeId> hasSession) {
        this.context = context;
        this.rolloutSource = rolloutSource;
        this.hasSession = hasSession;
        // A replica runs no plug-ins, and nothing creates this directory.
        Path emptyDirectory = directory.getTemporaryDirectory(context.nodeId()).resolve("plugins");
        store = new PluginStore(context, directory, PluginSnapshot.openDirectory(emptyDirectory));
        activations = PluginStore.openActivationLog(directory, context.nodeId());
        executor = context.loop().createBackgroundExecutor("plugin-fetcher");
    }

    /** Call it on the node's event loop. */
    public void startReplication() {
        store.startServing(this::storeVersion);
        context.loop().scheduleRepeating(POLL_INTERVAL, () -> {
            recordActivation();
            storeDueVersions();
        });
    }

    private void recordActivation() {
        PluginRollout rollout = rolloutSource.get();
        if (rollout.isComplete() && rollout.number() > recordedRolloutNumber) {
            recordedRolloutNumber = rollout.number();
            writeActivation(new PluginActivation(rollout.number(), rollout.version()));
        }
    }

    private void writeActivation(PluginActivation activation) {
        executor.submit(Executors.callable(() -> activations.addActivation(activation)), _ -> {}, failure -> {
            LOGGER.warn("cannot record the activation: cause={}", failure.toString());
            context.loop().schedule(VERIFICATION_INTERVAL, () -> writeActivation(activation));
        });
    }

    private void storeDueVersions() {
        List<String> versions = rolloutSource.get().listVersions();
        schedulesByVersion.keySet().retainAll(versions);
        for (String version : versions) {
            Schedule schedule = schedulesByVersion.computeIfAbsent(version, _ -> new Schedule());
            if (!schedule.isRunning && isDue(schedule)) {
                schedule.isRunning = true;
                schedule.lastWorkersWithSession = listWorkersWithSession();
                storeVersion(version, response -> recordResponse(schedule, response));
            }
        }
    }

    /** A worker that has just opened its session may have the only copy of a missing version. */
    private boolean isDue(Schedule schedule) {
        return schedule.delayNanos == 0
                || context.loop().getMonotonicNanos() - schedule.lastCompletionNanos >= schedule.delayNanos
                || (schedule.hasFailed && !schedule.lastWorkersWithSession.containsAll(listWorkersWithSession()));
    }

    private void recordResponse(Schedule schedule, PluginProtocol.Response response) {
        long retryDelayNanos = schedule.hasFailed ? 2 * schedule.delayNanos : MIN_RETRY_DELAY.toNanos();
        schedule.isRunning = false;
        schedule.hasFailed = response instanceof PluginProtocol.Failed;
        schedule.lastCompletionNanos = context.loop().getMonotonicNanos();
        schedule.delayNanos = schedule.hasFailed
                ? Math.min(retryDelayNanos, VERIFICATION_INTERVAL.toNanos())
                : VERIFICATION_INTERVAL.toNanos();
    }

    private List<NodeId> listWorkersWithSession() {
        return context.topology().getNodes(Role.WORKER).stream()
                .filter(hasSession)
                .toList();
    }

    private void storeVersion(String version, Consumer<PluginProtocol.Response> callback) {
        // The next deployment may start before the next poll.
        recordActivation();
        List<NodeId> peers = PluginStore.listPeers(context);
        List<String> usedVersions = Stream.concat(rolloutSource.get().listVersions().stream(), Stream.of(version))
                .toList();
        executor.submit(
                () -> {
                    store.fetchVersion(version, peers);
                    store.retainVersions(usedVersions);
                    return new PluginProtocol.Completed();
                },
                callback::accept,
                failure -> {
                    LOGGER.warn("cannot store plug-ins: version={} cause={}", version, failure.toString());
                    callback.accept(new PluginProtocol.Failed(String.valueOf(failure.getMessage())));
                });
    }
}
