package dev.wildhearth.launcher.plugin;

import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Changes the plug-ins of a running cluster. Only its last step, one command of the lock service, has an effect on edits. */
public final class PluginDeployer implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(15);

    private final Cluster cluster;
    private final NodeContext context;
    private final PlacementClient placement;

    public PluginDeployer(Cluster cluster) {
        this.cluster = cluster;
        context = cluster.getAdminContext();
        placement = callOnLoop(() -> new PlacementClient(context));
    }

    /** Returns the current rollout, or throws if the lock service has no leader. */
    public PluginRollout fetchRollout() {
        Polling.waitUntil(() -> findRollout().isPresent(), LIST_TIMEOUT, () -> "the lock service has no leader");
        return findRollout().orElseThrow();
    }

    /** Returns the current rollout, if the lock service has answered by now. */
    public Optional<PluginRollout> findRollout() {
        return callOnLoop(placement::findRollout);
    }

    /** Returns the names of the jars that any worker runs, or throws if no worker answers. */
    public Set<String> fetchRunningJarNames() {
        Map<List<PluginProtocol.Jar>, List<NodeId>> workersByJars = RunningPlugins.groupWorkers(cluster, LIST_TIMEOUT);
        var _ = listWorkers(workersByJars);
        return workersByJars.keySet().stream()
                .flatMap(List::stream)
                .map(PluginProtocol.Jar::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Uploads, loads and activates {@code plugins}. */
    public PluginRollout deployPlugins(PluginSnapshot plugins) throws IOException {
        PluginRollout current = fetchRollout();
        Map<List<PluginProtocol.Jar>, List<NodeId>> workersByJars = RunningPlugins.groupWorkers(cluster, LIST_TIMEOUT);
        List<NodeId> workers = listWorkers(workersByJars);
        for (PluginProtocol.Jar jar : plugins.getJars()) {
            for (long offset = 0; offset < jar.sizeBytes(); offset += PluginProtocol.PAGE_BYTES) {
                byte[] bytes = PluginSnapshot.readPage(plugins.getDirectory().resolve(jar.name()), offset)
                        .bytes();
                sendToWorkers(workers, new PluginProtocol.WritePage(plugins.getVersion(), jar.name(), offset, bytes));
            }
        }
        String runningVersion = current.number() > 0
                ? current.version()
                : PluginProtocol.computeVersion(Collections.max(
                                workersByJars.entrySet(),
                                Comparator.comparingInt(
                                        entry -> entry.getValue().size()))
                        .getKey());
        return activateVersion(workers, current, plugins.getVersion(), runningVersion);
    }

    /** Activates the version that the last deployment or rollback replaced. */
    public PluginRollout rollBack() {
        PluginRollout current = fetchRollout();
        if (current.number() == 0) {
            throw new ClusterException("no plug-ins have been deployed, so there is no previous version");
        }
        if (current.previousVersion().equals(current.version())) {
            throw new ClusterException(
                    "the deployed plug-ins have replaced no others, so there is no previous version; deploy the jars instead: version="
                            + current.version());
        }
        return activateVersion(
                listWorkers(RunningPlugins.groupWorkers(cluster, LIST_TIMEOUT)),
                current,
                current.previousVersion(),
                current.version());
    }

    @Override
    public void close() {
        context.loop().execute(placement::close);
    }

    private PluginRollout activateVersion(
            List<NodeId> workers, PluginRollout current, String version, String previousVersion) {
        sendToWorkers(workers, new PluginProtocol.StageVersion(version));
        var quorum = new PluginQuorum(cluster, fetchLockVoters());
        quorum.storeVersion(version);
        // A previous version that is lost or damaged must not prevent its replacement.
        var _ = quorum.tryStoreVersion(previousVersion);
        // The deployed version gets a new rollout too, because that ends its rules' suspensions.
        long number = current.number() + 1;
        var request = new PlacementProtocol.ActivatePlugins(
                number, version, version.equals(current.version()) ? current.previousVersion() : previousVersion);
        Polling.waitUntil(
                () -> {
                    PluginRollout rollout = fetchRollout();
                    if (rollout.number() < number) {
                        context.loop().execute(() -> placement.sendRequest(request));
                    }
                    return rollout.number() >= number && rollout.isComplete();
                },
                TIMEOUT,
                () -> "the activation is not confirmed, and may still take effect: version=" + version);
        PluginRollout result = fetchRollout();
        if (!result.version().equals(version)) {
            throw new ClusterException(
                    "a concurrent command has activated other plug-ins: version=" + result.version());
        }
        return result;
    }

    private List<NodeId> fetchLockVoters() {
        return Polling.waitForValue(
                () -> cluster.fetchStatuses(cluster.getConfig().getNodes(Role.LOCK)).stream()
                        .filter(NodeStatus::leader)
                        .map(NodeStatus::voters)
                        .findFirst(),
                LIST_TIMEOUT,
                () -> "the lock service has no leader");
    }

    private void sendToWorkers(List<NodeId> workers, PluginProtocol.Request request) {
        var responses = new TreeMap<NodeId, CompletableFuture<Optional<PluginProtocol.Response>>>();
        workers.forEach(worker -> responses.put(worker, RunningPlugins.sendRequest(context, worker, request, TIMEOUT)));
        responses.forEach((worker, response) -> {
            if (response.join().orElseGet(() -> new PluginProtocol.Failed("no response"))
                    instanceof PluginProtocol.Failed(String reason)) {
                throw new ClusterException("the active plug-ins are unchanged, because a worker failed: id=%s reason=%s"
                        .formatted(worker, reason));
            }
        });
    }

    private static List<NodeId> listWorkers(Map<List<PluginProtocol.Jar>, List<NodeId>> workersByJars) {
        if (workersByJars.isEmpty()) {
            throw new ClusterException("no worker answers");
        }
        return workersByJars.values().stream().flatMap(List::stream).toList();
    }

    private <T> T callOnLoop(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, context.loop()::execute).join();
    }
}
