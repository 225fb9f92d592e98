package dev.wildhearth.launcher;

import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.lock.LockAdminProtocol.LeaseDetails;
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
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.cluster.store.StoreAdminProtocol.AuditPage;
import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Blocking queries of a running cluster, for any number of threads. A query of a partition fails over between its copies. Failures
 * throw {@link ClusterException}. The connections close with the {@link Cluster}.
 */
public final class AdminSession {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MARKER_RENEWAL_INTERVAL = Duration.ofSeconds(10);
    private static final int LOADED_PARTITIONS_PER_STORE = 3;

    /** Derives a result from the answers of at least {@code quorum} copies, if that many agree. It runs after each answer. */
    public interface Voter<T> {
        Optional<T> findAgreement(List<T> answers, int quorum);
    }

    private final EventLoop loop;
    private final WorldSettings world;
    private final LogAdminClient log;
    private final LockAdminClient locks;
    private final PartitionView partitionView;
    private final StoreAdminClient stores;
    private final ResourceReader reader;

    /** The stores whose last request failed, least recent failure first. They are asked last. */
    private final List<NodeId> failedStores = new CopyOnWriteArrayList<>();

    private volatile String lastFailure = "no serving store is known";

    private AdminSession(NodeContext context, WorldSettings world) {
        this.world = world;
        loop = context.loop();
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

    public LogStatus fetchLogStatus() {
        return awaitResponse("the commit log", response -> log.fetchStatus(response::complete));
    }

    public LogHead fetchLogHead() {
        return awaitResponse("the commit log", response -> log.fetchHead(response::complete));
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

    /** Reads one copy, and does not compare it with another. */
    public ExportPage exportPage(int partition, long markerPosition, long startKey) {
        return queryAnyCopy(partition, 0, store -> stores.exportPage(store, partition, markerPosition, startKey));
    }

    public ExportPage exportPage(int partition, long markerPosition, long startKey, Voter<ExportPage> voter) {
        return queryMajority(partition, store -> stores.exportPage(store, partition, markerPosition, startKey), voter);
    }

    /** Returns the items on which a majority of the copies agrees. */
    public ItemCounter.Subtotal countItems(int partition, long markerPosition) {
        Voter<ItemCounter> voter = (counters, quorum) -> {
            List<Census> censuses = counters.stream()
                    .map(counter -> counter.toCensus(markerPosition))
                    .toList();
            return Optional.of(counters.getLast())
                    .filter(_ -> Collections.frequency(censuses, censuses.getLast()) >= quorum);
        };
        return queryMajority(partition, store -> stores.countPartition(store, partition, markerPosition), voter)
                .toSubtotal();
    }

    public AuditPage readAuditPage(int partition, AuditQuery query) {
        return queryAnyCopy(partition, 0, store -> stores.readAuditPage(store, partition, query));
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

    /** Returns a page that lacks changes only if every copy lacks some. */
    public AuditPage readChanges(StoreAdminProtocol.ReadChanges request) {
        AuditPage page = queryAnyCopy(request.partition(), 0, store -> stores.readChanges(store, request));
        if (page.trimmedPosition() <= request.afterPosition()) {
            return page;
        }
        boolean haveAllAnswered = true;
        for (NodeId store : listCopies(request.partition(), 1)) {
            var result = new CompletableFuture<AuditPage>();
            if (!tryQuery(store, _ -> stores.readChanges(store, request), result)) {
                haveAllAnswered = false;
            } else if (result.join().trimmedPosition() <= request.afterPosition()) {
                return result.join();
            }
        }
        if (!haveAllAnswered) {
            throw new ClusterException("only an unavailable copy may have the changes: partition=%d last_failure=%s"
                    .formatted(request.partition(), lastFailure));
        }
        return page;
    }

    private <T> T queryAnyCopy(int partition, int copyOffset, Function<NodeId, CompletableFuture<T>> query) {
        var result = new CompletableFuture<T>();
        Polling.waitUntil(
                () -> listCopies(partition, copyOffset).stream().anyMatch(store -> tryQuery(store, query, result)),
                FAILOVER_TIMEOUT,
                () -> "no copy answered: partition=%d last_failure=%s".formatted(partition, lastFailure));
        return result.join();
    }

    private <T> T queryMajority(int partition, Function<NodeId, CompletableFuture<T>> query, Voter<T> voter) {
        var answersByStore = new LinkedHashMap<NodeId, T>();
        return Polling.waitForValue(
                () -> {
                    List<NodeId> copies = listCopies(partition, 0);
                    int quorum = computeQuorum(copies);
                    for (NodeId store : copies) {
                        var answer = new CompletableFuture<T>();
                        if (!answersByStore.containsKey(store) && tryQuery(store, query, answer)) {
                            answersByStore.put(store, answer.join());
                            Optional<T> agreement = answersByStore.size() < quorum
                                    ? Optional.empty()
                                    : voter.findAgreement(List.copyOf(answersByStore.values()), quorum);
                            if (agreement.isPresent()) {
                                return agreement;
                            }
                        }
                    }
                    return Optional.empty();
                },
                FAILOVER_TIMEOUT,
                () ->
                        "no majority of copies agrees; check `cluster status` and `world compare`: partition=%d answering_stores=%s last_failure=%s"
                                .formatted(partition, answersByStore.keySet(), lastFailure));
    }

    private static int computeQuorum(List<NodeId> copies) {
        return copies.size() / 2 + 1;
    }

    private boolean hasMarkerOnMajority(int partition, long position) {
        List<NodeId> copies = listCopies(partition, 0);
        int quorum = computeQuorum(copies);
        return copies.stream()
                        .filter(store -> tryQuery(
                                store,
                                _ -> stores.exportPage(store, partition, position, Long.MAX_VALUE),
                                new CompletableFuture<>()))
                        .limit(quorum)
                        .count()
                == quorum;
    }

    private <T> boolean tryQuery(
            NodeId store, Function<NodeId, CompletableFuture<T>> query, CompletableFuture<T> result) {
        try {
            result.complete(query.apply(store).join());
            failedStores.removeIf(store::equals);
            return true;
        } catch (CompletionException e) {
            failedStores.removeIf(store::equals);
            failedStores.add(store);
            lastFailure = String.valueOf(e.getCause());
            return false;
        }
    }

    private List<NodeId> listCopies(int partition, int copyOffset) {
        List<NodeId> copies = awaitResponse(
                "the event loop",
                response -> response.complete(new ArrayList<>(partitionView.getServingStores(partition))));
        Collections.sort(copies);
        Collections.rotate(copies, -(partition + copyOffset));
        copies.sort(Comparator.comparingInt(List.copyOf(failedStores)::indexOf));
        return copies;
    }

    private <T> T awaitResponse(String service, Consumer<CompletableFuture<T>> request) {
        var response = new CompletableFuture<T>();
        loop.execute(() -> request.accept(response));
        return joinWithTimeout(service, response);
    }

    private static <T> T joinWithTimeout(String service, CompletableFuture<T> response) {
        try {
            return response.orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            String detail = e.getCause() instanceof TimeoutException
                    ? "timeout_s=" + REQUEST_TIMEOUT.toSeconds()
                    : "cause=" + e.getCause();
            throw new ClusterException("%s did not answer; check `cluster status`: %s".formatted(service, detail));
        }
    }
}
