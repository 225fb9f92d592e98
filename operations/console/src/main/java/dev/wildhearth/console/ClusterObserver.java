package dev.wildhearth.console;

import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.console.map.CurrentTerrain;
import dev.wildhearth.console.map.EntityLayer;
import dev.wildhearth.console.map.LeaseLayer;
import dev.wildhearth.console.map.PlayerLayer;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterHealth;
import dev.wildhearth.launcher.ClusterVersions;
import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.launcher.Overload;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.world.WorldSettings;
import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Owns every connection to the cluster except players' own. It exists only while a page is requesting data. */
final class ClusterObserver implements Closeable {
    record NodeSummary(
            String id, String role, String zone, String state, boolean leader, List<String> problems, String release) {}

    /** Has the sentences of {@link ClusterHealth} and {@link Overload}. {@code clusterVersion} is 0 if no node answers. */
    record HealthSummary(
            List<NodeSummary> nodes,
            List<String> savingFailures,
            List<String> warnings,
            String overload,
            int clusterVersion) {}

    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAX_AGE = Duration.ofMillis(800);
    private static final Duration CONTENT_MAX_AGE = Duration.ofSeconds(5);

    final SharedQuery<HealthSummary> health;
    final SharedQuery<MetricHistory.Summary> metrics;
    final SharedQuery<Census> census;
    final SharedQuery<Map<Integer, String>> contentNames;
    final PlayerLayer players;
    final LeaseLayer leases;
    final CurrentTerrain terrain;
    final EntityLayer entities;
    final Moderation moderation;
    final ChunkHistory chunkHistory;

    private final Cluster cluster;

    ClusterObserver(ClusterDirectory directory, WorldSettings world, MetricHistory history) {
        cluster = new Cluster(directory);
        NodeRuntime runtime = cluster.getAdminRuntime();
        NodeContext context = runtime.getContext();
        var partitions =
                runtime.submitTask(() -> new PartitionViewClient(context)).join();
        var log = runtime.submitTask(() -> new LogAdminClient(context)).join();
        var placement = runtime.submitTask(() -> new PlacementClient(context)).join();
        var reader = runtime.submitTask(() -> new StoreReadClient(context, world, partitions))
                .join();
        var stores = new StoreAdminClient(context, world, partitions);
        health = new SharedQuery<>(MAX_AGE, this::fetchHealth);
        metrics = new SharedQuery<>(MAX_AGE, () -> history.recordScrapes(System.currentTimeMillis(), scrapeMetrics()));
        census = new SharedQuery<>(Duration.ZERO, () -> {
            var marker = new CompletableFuture<Long>();
            context.loop().execute(() -> log.appendMarker(marker::complete));
            return stores.takeCensus(marker.get(15, TimeUnit.SECONDS)).get();
        });
        var content = new ContentReader(context, placement);
        contentNames = new SharedQuery<>(
                CONTENT_MAX_AGE, () -> content.fetchNamesByType().get());
        players = new PlayerLayer(context);
        var lockService = new LockAdminClient(context);
        moderation = new Moderation(
                new BanClient(context, placement),
                () -> lockService.fetchWorldMillis().join(),
                () -> UndoClients.open(context, world));
        chunkHistory = new ChunkHistory(stores);
        leases = new LeaseLayer(context, placement);
        terrain = new CurrentTerrain(world, context.loop()::execute, reader::readResource);
        entities = new EntityLayer(terrain::fetchEntities, lockService::fetchWorldMillis);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private HealthSummary fetchHealth() {
        ClusterHealth observation = cluster.fetchHealth(LOG_TIMEOUT);
        List<NodeSummary> nodes = observation.statuses().stream()
                .map(status -> new NodeSummary(
                        status.id().toString(),
                        status.id().role().toString(),
                        observation.topology().getZone(status.id()),
                        status.state().toString(),
                        status.leader(),
                        status.problems(),
                        status.version().orElse("")))
                .toList();
        return new HealthSummary(
                nodes,
                observation.listSavingFailures(),
                Stream.concat(
                                observation.listSavingUnknowns().stream()
                                        .map(reason -> "whether edits are being saved is unknown: " + reason),
                                observation.listWarnings().stream())
                        .toList(),
                Overload.summarizeStatuses(observation.statuses()).describeOverload(),
                new ClusterVersions(observation.statuses()).findActiveVersion().orElse(0));
    }

    /** Omits the nodes that do not answer promptly, so that a paused one does not interrupt the charts. */
    private Map<NodeId, MetricSamples> scrapeMetrics() {
        var requests = new HashMap<NodeId, CompletableFuture<Optional<MetricSamples>>>();
        for (Role role : List.of(Role.GATEWAY, Role.COMMITLOG, Role.LOCK, Role.WORKER, Role.CHUNKSTORE)) {
            for (NodeId nodeId : cluster.getConfig().getNodes(role)) {
                var request =
                        CompletableFuture.supplyAsync(() -> cluster.scrapeMetrics(nodeId), Thread::startVirtualThread);
                requests.put(nodeId, request.completeOnTimeout(Optional.empty(), 1, TimeUnit.SECONDS));
            }
        }
        var scrapes = new HashMap<NodeId, MetricSamples>();
        requests.forEach((nodeId, request) -> request.join().ifPresent(samples -> scrapes.put(nodeId, samples)));
        return scrapes;
    }
}
