package dev.wildhearth.evidence;

import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the servers' side of the evidence from a running cluster, real or simulated. Any thread may call it. Futures
 * do not complete while the commit log has no leader.
 */
public final class ClusterCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterCollector.class);

    /** The export of a large world outlasts a marker's idle timeout. */
    private static final Duration MARKER_RENEWAL_INTERVAL = Duration.ofMinutes(2);

    private final NodeContext context;
    private final WorldSettings world;
    private final Executor executor;
    private final Path directory;

    /**
     * Creates a collector that writes to {@code directory}.
     *
     * @param context has the administrator's credential
     * @param executor converts and compresses the evidence; {@code Runnable::run} in a simulation
     */
    public ClusterCollector(NodeContext context, WorldSettings world, Executor executor, Path directory) {
        this.context = context;
        this.world = world;
        this.executor = executor;
        this.directory = directory;
    }

    /** Exports the world before the first recorded edit. A run that starts with an empty world does not need this.
     * The result is the number of exported chunks.
     */
    public CompletableFuture<Long> collectInitialState() {
        return collectAtMarker((collector, markerPosition) -> collector.collectInitialState(directory, markerPosition));
    }

    /** Collects every replica's audit trail and export, and then the lease journals, which thus cover every token. */
    public CompletableFuture<Void> collectFinalState() {
        int replicaCount = Math.min(
                PartitionMap.COPY_COUNT,
                context.topology().getNodes(Role.CHUNKSTORE).size());
        return collectAtMarker((collector, markerPosition) ->
                        collector.collectFinalState(directory, markerPosition, replicaCount))
                .thenCompose(_ -> collectLeaseJournals());
    }

    /**
     * Copies the journals of the lock replicas that answer. The checker merges all copies, and fails the run if an
     * event is in none of them.
     */
    private CompletableFuture<Void> collectLeaseJournals() {
        List<NodeId> replicas = context.topology().getNodes(Role.LOCK);
        var collector = new LeaseCollector(new LockAdminClient(context), world, replicas);
        return CompletableFuture.allOf(replicas.stream()
                .map(replica -> collector.collectJournal(directory, replica).exceptionallyCompose(failure -> {
                    LOGGER.warn("lease journal was not collected: replica={} failure={}", replica, failure.toString());
                    return CompletableFuture.allOf();
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    private <T> CompletableFuture<T> collectAtMarker(
            BiFunction<StorageCollector, Long, CompletableFuture<T>> collection) {
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        _ -> {
                            var log = new LogAdminClient(context);
                            var partitionView = new PartitionViewClient(context);
                            var stores = new StoreAdminClient(context, world, partitionView);
                            var markerPosition = new CompletableFuture<Long>();
                            var status = new CompletableFuture<LogStatus>();
                            var renewal = context.loop().scheduleRepeating(MARKER_RENEWAL_INTERVAL, () -> {
                                if (markerPosition.isDone()) {
                                    stores.renewMarker(markerPosition.join());
                                }
                            });
                            log.appendMarker(position -> {
                                markerPosition.complete(position);
                                log.fetchStatus(status::complete);
                            });
                            return status.thenApply(ClusterCollector::listServingStores)
                                    .thenCompose(servingStores -> collection.apply(
                                            new StorageCollector(stores, world, servingStores, executor),
                                            markerPosition.join()))
                                    .whenCompleteAsync(
                                            (_, _) -> {
                                                renewal.cancel();
                                                stores.close();
                                                partitionView.close();
                                                log.close();
                                            },
                                            context.loop()::execute);
                        },
                        context.loop()::execute);
    }

    private static List<List<NodeId>> listServingStores(LogStatus status) {
        return status.partitionMap().assignments().stream()
                .map(PartitionMap.Assignment::servingStores)
                .toList();
    }
}
