package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.cache.BlockCompactor;
import dev.wildhearth.chunkstore.cache.Checkpointer;
import dev.wildhearth.chunkstore.cache.ResourceCache;
import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.cache.TerrainChecksums;
import dev.wildhearth.chunkstore.comparison.FormerHolderTable;
import dev.wildhearth.chunkstore.feed.FeedFollower;
import dev.wildhearth.chunkstore.feed.GenerationScheduler;
import dev.wildhearth.chunkstore.feed.RecordApplier;
import dev.wildhearth.chunkstore.integrity.AuditConfirmer;
import dev.wildhearth.chunkstore.integrity.AuditCorrector;
import dev.wildhearth.chunkstore.integrity.ComparisonService;
import dev.wildhearth.chunkstore.integrity.CopyHasher;
import dev.wildhearth.chunkstore.integrity.CopyTrust;
import dev.wildhearth.chunkstore.integrity.DamageHandler;
import dev.wildhearth.chunkstore.integrity.Scrubber;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerConfirmer;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.peer.PeerService;
import dev.wildhearth.chunkstore.peer.SequentialSession;
import dev.wildhearth.chunkstore.read.ReadService;
import dev.wildhearth.chunkstore.rebuild.PartitionManager;
import dev.wildhearth.chunkstore.rebuild.PartitionRemover;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.chunkstore.view.ViewService;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A chunk store: it applies the commit log's records to its partitions, and serves them to workers, gateways, peers and
 * administrators. The commit log is its write-ahead log, so it may stop at any time without flushing.
 */
public final class ChunkStoreServer implements Server {
    private static final Duration REPORT_INTERVAL = CopyReadiness.CHECK_PERIOD;
    private static final Duration REMOVAL_CHECK_INTERVAL = Duration.ofSeconds(10);
    private static final Duration FINAL_FLUSH_TIMEOUT = Duration.ofSeconds(3);

    /** A cache of 700 MiB gets checksums for 950,000 chunks. */
    private static final int CACHE_BYTES_PER_CHECKSUM_BYTE = 32;

    private final StoreContext context;
    private final ResourceCache cache;
    private final ResourceLoader loader;
    private final Checkpointer checkpointer;
    private final ViewService views;
    private final FeedFollower follower;
    private final PartitionManager manager;
    private final ComparisonService comparisons;
    private final Scrubber scrubber;
    private final CopyReadiness readiness;

    private boolean isStopping;

    /**
     * Reads the partitions' headers from {@code rows}, which blocks, and starts serving.
     *
     * @throws IllegalStateException if {@code rows} holds another world or format
     */
    public ChunkStoreServer(
            NodeContext node,
            WorldSettings world,
            ChunkStoreSettings settings,
            RowStore rows,
            PartitionView partitionView,
            Function<RecordFeed.Listener, RecordFeed> feedFactory)
            throws IOException {
        StoredState stored = StoredState.readFrom(rows, world);
        context = new StoreContext(
                node,
                world,
                settings,
                partitionView,
                new Storage(node, world, rows),
                new PartitionTable(world.partitionCount()),
                new FormerHolderTable(node.loop()));
        cache = new ResourceCache(settings.cacheBytes());
        var checksums =
                new TerrainChecksums(settings.cacheBytes() / CACHE_BYTES_PER_CHECKSUM_BYTE, world.partitionCount());
        context.partitions().addListener(checksums);
        checkpointer = new Checkpointer(context, cache, checksums);
        loader = new ResourceLoader(context, cache, checkpointer);
        new AuditTrimmer(context).start();
        views = new ViewService(context, cache, loader);
        var snapshots = new SnapshotRegistry(context, checkpointer);
        var compactor = new BlockCompactor(context, loader, checkpointer, checksums);
        var applier =
                new RecordApplier(context, checkpointer, compactor, views, new ReadService(context, loader, checksums));
        follower = new FeedFollower(context, cache, loader, checkpointer, applier, snapshots, feedFactory);
        var generation = new GenerationScheduler(context);
        var peerClient = new PeerClient(context);
        manager = new PartitionManager(context, follower, peerClient, generation);
        var damageHandler = new DamageHandler(
                context, peerClient, new PeerConfirmer(context, follower::getLogPosition), generation);
        new AuditConfirmer(context, peerClient, new AuditCorrector(context, peerClient, snapshots)).start();
        var hasher = new CopyHasher(context, snapshots);
        var trust = new CopyTrust(context, follower.getComparisonLog(), damageHandler, follower::reportFlush);
        comparisons = new ComparisonService(context, follower.getComparisonLog(), snapshots, hasher, trust);
        stored.partitions().forEach(manager::openPartition);
        stored.damage().forEach(damageHandler::handleDamage);

        var admin = new AdminService(context, snapshots, comparisons, hasher, generation);
        SequentialSession.listen(
                node, StoreAdminProtocol.PROTOCOL, (_, request, responder) -> admin.handleRequest(request, responder));
        SequentialSession.listen(node, PeerProtocol.PROTOCOL, new PeerService(context, snapshots)::handleRequest);
        node.loop()
                .scheduleRepeating(REMOVAL_CHECK_INTERVAL, new PartitionRemover(context, peerClient)::checkPartitions);
        readiness = new CopyReadiness(context, follower::getLogPosition);
        node.loop().scheduleRepeating(REPORT_INTERVAL, this::reportStatus);
        node.loop().execute(this::reportStatus);
        new DatabaseMetrics(context).startSampling();
        scrubber = new Scrubber(context, damageHandler::handleDamage);
        scrubber.startPass();
    }

    @Override
    public State getState() {
        if (isStopping) {
            return State.STOPPING;
        }
        return context.isAssignmentKnown() && context.countUnservedPartitions() == 0 && !readiness.hasCopyWithoutVote()
                ? State.SERVING
                : State.RECOVERING;
    }

    @Override
    public Reachability getReachability() {
        return readiness.getReachability();
    }

    @Override
    public List<String> getProblems() {
        return Stream.concat(context.storage().getProblems().stream(), readiness.listProblems().stream())
                .toList();
    }

    @Override
    public long countUnverifiedCopies() {
        // Any file may have been damaged while the store was down.
        return scrubber.hasCompletedPass()
                ? comparisons.countUnverifiedCopies()
                : context.partitions().getAll().stream()
                        .filter(partition -> partition.isAssigned)
                        .count();
    }

    @Override
    public void stop(Runnable onStopped) {
        isStopping = true;
        comparisons.stop();
        // If the log's disks are then rolled back, the stores have the only copies of the last edits.
        checkpointer.flushAllPartitions(
                FINAL_FLUSH_TIMEOUT,
                () -> follower.stopReports(() -> {
                    manager.stop();
                    context.storage().close(onStopped);
                }));
    }

    private void reportStatus() {
        List<Partition> partitions = context.partitions().getAll();
        partitions.forEach(follower::reportFlush);
        readiness.checkLog();

        setGauge(
                "store_unverified_partitions",
                "Assigned copies that have not passed a comparison",
                comparisons.countUnverifiedCopies());
        setGauge(
                "store_comparison_age_seconds",
                "Longest time since a copy was compared",
                comparisons.computeMaxAge().toSeconds());
        setGauge("store_cache_bytes", "Estimated heap of cached resources", cache.getByteCount());
        setGauge("store_unflushed_bytes", "Estimated heap of unflushed changes", checkpointer.getUnflushedBytes());
        setGauge("store_subscriptions", "Active subscriptions of gateways", views.getSubscriptionCount());
        setGauge(
                "store_unserved_partitions",
                "Assigned partitions that are not served; all until the assignment is known",
                context.isAssignmentKnown()
                        ? context.countUnservedPartitions()
                        : context.world().partitionCount());
        setGauge(
                "store_distinct_chunks_read_estimate",
                "Estimate (1.6% standard error) of distinct chunks read from the database since the start",
                loader.estimateDistinctChunkCount());
        setGauge(
                "store_generated_chunks",
                "Chunks whose generated terrain is stored",
                partitions.stream()
                        .mapToLong(partition -> partition.generation.chunkCount())
                        .sum());
    }

    private void setGauge(String name, String help, long value) {
        context.getMetrics().getGauge(name, help).set(value);
    }
}
