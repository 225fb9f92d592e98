package dev.wildhearth.launcher;

import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.lock.LockAdminProtocol.LeaseDetails;
import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.BulkLoad;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.GenerationProgress;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.MajorityQueries;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.cluster.store.StoreAdminProtocol.AuditPage;
import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Blocking queries of a running cluster, for any number of threads. A query of a partition needs a majority of its copies. Failures
 * throw {@link ClusterException}. The connections close with the {@link Cluster}.
 */
public final class AdminSession {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MARKER_RENEWAL_INTERVAL = Duration.ofSeconds(10);
    private static final int LOADED_PARTITIONS_PER_STORE = 3;

    private final EventLoop loop;
    private final ClusterVersion clusterVersion;
    private final WorldSettings world;
    private final LogAdminClient log;
    private final LockAdminClient locks;
    private final PartitionView partitionView;
    private final StoreAdminClient stores;
    private final ResourceReader reader;

    private AdminSession(NodeContext context, WorldSettings world) {
        this.world = world;
        loop = context.loop();
        clusterVersion = context.network().getClusterVersion();
        log = new LogAdminClient(context);
        locks = new LockAdminClient(context);
        partitionView = new PartitionViewClient(context);
        stores = new StoreAdminClient(context, world, partitionView);
        reader = new StoreReadClient(context, world, partitionView);
    }

    public static AdminSession open(Cluster cluster) {
        NodeContext context = cluster.getAdminContext();
        WorldSettings world = cluster.getWorldSettings();
        return cluster.getAdminRuntime()
                .submitTask(() -> new AdminSession(context, world))
                .join();
    }

    public WorldSettings getWorld() {
        return world;
    }

    /** Returns a cluster version that is at least that of everything this session has read. */
    public int getClusterVersion() {
        return clusterVersion.getActiveVersion();
    }

    public LogStatus fetchLogStatus() {
        return awaitResponse("the commit log", response -> log.fetchStatus(response::complete));
    }

    public LogHead fetchLogHead() {
        return awaitResponse("the commit log", response -> log.fetchHead(response::complete));
    }

    public List<ArrivalTime> fetchArrivalTimes(long afterPosition, long endPosition) {
        return awaitResponse(
                "the commit log", response -> log.fetchArrivalTimes(afterPosition, endPosition, response::complete));
    }

    /** Appends a marker and returns its position. Stores keep their snapshots at it while this session is open. */
    public long holdMarker() {
        long position = this.<Long>awaitResponse("the commit log", response -> log.appendMarker(response::complete));
        startRenewals(position);
        return position;
    }

    /** Holds an earlier marker again, if most copies of every partition still have it. */
    public boolean tryHoldMarker(long position) {
        // The first query also waits for the partition map.
        var _ = readAuditPage(0, AuditQuery.ofPositions(0, 0));
        boolean isHeld = IntStream.range(0, world.partitionCount())
                .allMatch(partition -> hasMarkerOnMajority(partition, position));
        if (isHeld) {
            stores.renewMarker(position);
            startRenewals(position);
        }
        return isHeld;
    }

    private void startRenewals(long markerPosition) {
        loop.execute(() -> loop.scheduleRepeating(MARKER_RENEWAL_INTERVAL, () -> stores.renewMarker(markerPosition)));
    }

    /** Counts every item at a new marker. */
    public Census takeCensus() {
        return stores.takeCensus(holdMarker()).join();
    }

    /** Returns once every store has executed {@code plan}. {@code onProgress} runs on the event loop. */
    public GenerationProgress generateWorld(GenerationPlan plan, Consumer<GenerationProgress> onProgress) {
        return stores.generateWorld(plan, onProgress).join();
    }

    /** Like {@link #generateWorld}, but stores the chunks as ordinary data, which cannot be regenerated. */
    public GenerationProgress loadWorld(GenerationPlan plan, Consumer<GenerationProgress> onProgress) {
        int concurrentPartitionCount =
                LOADED_PARTITIONS_PER_STORE * fetchLogStatus().stores().size();
        var load = new BulkLoad(log::appendLoadStep, stores, world, plan, onProgress);
        return CompletableFuture.completedFuture(concurrentPartitionCount)
                .thenComposeAsync(load::loadChunks, loop::execute)
                .join();
    }

    /** Returns the client for requests to single stores. Any thread may use it. */
    public StoreAdminClient getStoreClient() {
        return stores;
    }

    /** Appends a marker to one partition, and returns its position. */
    public long appendPartitionMarker(int partition) {
        return this.<Long>awaitResponse(
                "the commit log", response -> log.appendPartitionMarker(partition, false, response::complete));
    }

    /** Makes the copy on {@code store} the content of {@code partition}, and returns the position of that choice. */
    public long chooseBranch(int partition, NodeId store) {
        return this.<Long>awaitResponse(
                "the commit log", response -> log.chooseBranch(partition, store, response::complete));
    }

    public LeaseDetails inspectLease(ResourceId resourceId) {
        return joinWithTimeout("the lock service", locks.inspectLease(resourceId));
    }

    /** Returns a resource, including its terrain, with every edit that was saved before this call. */
    public Resource readResource(ResourceId resourceId) {
        LogStatus status = fetchLogStatus();
        status.describeStop(world.getPartition(resourceId)).ifPresent(stop -> {
            throw new ClusterException(stop);
        });
        long position = status.position();
        ResourceImage image = awaitResponse(
                "the chunk stores",
                response -> reader.readResource(
                        resourceId, position, resourceId.isChunk(), (result, _) -> response.complete(result)));
        if (resourceId.isChunk() && image.terrain().length == 0) {
            throw new ClusterException("the terrain generator failed; see the stores' logs: chunk_id=" + resourceId);
        }
        return image.toResource();
    }

    /** Includes every erasure that was saved before this call. */
    public ErasedPlayers readErasedPlayers() {
        // A command learns the cluster version from its first reply.
        var _ = fetchLogStatus();
        return getClusterVersion() < ErasedPlayers.CLUSTER_VERSION
                ? ErasedPlayers.NONE
                : ErasedPlayers.readFrom(readResource(ErasedPlayers.COUNTER_ID), this::readResource);
    }

    public ExportPage exportPage(
            int partition, long markerPosition, long startKey, MajorityQueries.Voter<ExportPage> voter) {
        return joinQuery(stores.exportPage(partition, markerPosition, startKey, voter));
    }

    public ItemCounter.Subtotal countItems(int partition, long markerPosition) {
        return joinQuery(stores.countPartition(partition, markerPosition)).toSubtotal();
    }

    public AuditPage readAuditPage(int partition, AuditQuery query) {
        return joinQuery(stores.readAuditPage(partition, query));
    }

    /** Reads the matching records in order, and returns the position up to which retention has deleted any, or 0. */
    public long readAuditTrail(int partition, AuditQuery query, Consumer<AuditRecord> consumer) {
        return readAuditTrail(partition, query, consumer, () -> {});
    }

    /** Also calls {@code onPage} after each page, which may have no match. */
    public long readAuditTrail(int partition, AuditQuery query, Consumer<AuditRecord> consumer, Runnable onPage) {
        long trimmedPosition = 0;
        Optional<AuditQuery> nextQuery = Optional.of(query);
        while (nextQuery.isPresent()) {
            AuditPage page = readAuditPage(partition, nextQuery.get());
            page.records().forEach(consumer);
            onPage.run();
            trimmedPosition = Math.max(trimmedPosition, page.trimmedPosition());
            nextQuery = page.nextQuery();
        }
        return trimmedPosition;
    }

    public AuditPage readChanges(StoreAdminProtocol.ReadChanges request) {
        return joinQuery(stores.readChanges(request));
    }

    private static <T> T joinQuery(CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw new ClusterException(String.valueOf(cause.getMessage()), cause);
            }
            throw e;
        }
    }

    private boolean hasMarkerOnMajority(int partition, long position) {
        List<NodeId> copies = awaitResponse(
                "the event loop", response -> response.complete(partitionView.getServingStores(partition)));
        int quorum = copies.size() / 2 + 1;
        var hasMajority = new CompletableFuture<Boolean>();
        var answerCount = new AtomicInteger();
        CompletableFuture<?>[] requests = copies.stream()
                .map(store -> stores.exportPage(store, partition, position, Long.MAX_VALUE)
                        .thenRun(() -> {
                            if (answerCount.incrementAndGet() == quorum) {
                                hasMajority.complete(true);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(requests).whenComplete((_, _) -> hasMajority.complete(false));
        return hasMajority.join();
    }

    private <T> T awaitResponse(String service, Consumer<CompletableFuture<T>> request) {
        var response = new CompletableFuture<T>();
        loop.execute(() -> request.accept(response));
        return joinWithTimeout(service, response);
    }

    private <T> T joinWithTimeout(String service, CompletableFuture<T> response) {
        try {
            return response.orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            // No repetition helps a tool whose release lacks the cluster version.
            clusterVersion.listProblems().stream().findFirst().ifPresent(problem -> {
                throw new ConfigurationException(problem);
            });
            String detail = e.getCause() instanceof TimeoutException
                    ? "timeout_s=" + REQUEST_TIMEOUT.toSeconds()
                    : "cause=" + e.getCause();
            throw new ClusterException("%s did not answer; check `cluster status`: %s".formatted(service, detail));
        }
    }
}
