package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.store.StoreAdminProtocol.AuditPage;
import dev.wildhearth.cluster.store.StoreAdminProtocol.CensusPage;
import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.cluster.store.StoreAdminProtocol.GenerationStatus;
import dev.wildhearth.cluster.store.StoreAdminProtocol.PageChecksum;
import dev.wildhearth.cluster.store.StoreAdminProtocol.Request;
import dev.wildhearth.cluster.store.StoreAdminProtocol.Response;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Census, export, audit trail and world generation. Any thread may call its methods. Consumers run on the event loop,
 * and a future fails with an {@link IOException} as its cause if the stores cannot answer. A read that names no store
 * returns what a majority of the partition's copies agrees on.
 */
public final class StoreAdminClient {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration CENSUS_FAILOVER_TIMEOUT = Duration.ofSeconds(6);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_GENERATION_ATTEMPTS = 240;

    private final NodeContext context;
    private final WorldSettings world;
    private final PartitionView partitionView;
    private final Map<NodeId, StoreCaller<Request, Response>> callers = new TreeMap<>();
    private final MajorityQueries majorityQueries;

    public StoreAdminClient(NodeContext context, WorldSettings world, PartitionView partitionView) {
        this.context = context;
        this.world = world;
        this.partitionView = partitionView;
        majorityQueries = new MajorityQueries(context.loop(), partitionView);
    }

    /** Counts every item at a marker. */
    public CompletableFuture<Census> takeCensus(long markerPosition) {
        List<CompletableFuture<ItemCounter>> counters = IntStream.range(0, world.partitionCount())
                .mapToObj(partition -> countAgreedItems(partition, markerPosition, CENSUS_FAILOVER_TIMEOUT))
                .toList();
        return joinAll(counters).thenApply(partitionCounters -> {
            var total = new ItemCounter();
            partitionCounters.forEach(counter -> total.addSubtotal(counter.toSubtotal()));
            return total.toCensus(markerPosition);
        });
    }

    /**
     * Reads all written resources of one copy at a marker. An image without terrain has the generator's. Copies compact
     * block changes independently, so equal chunks may have different images.
     */
    public CompletableFuture<Void> exportPartition(
            NodeId store, int partition, long markerPosition, Consumer<ResourceImage> consumer) {
        return exportResources(startKey -> exportPage(store, partition, markerPosition, startKey), 0, consumer);
    }

    /** Like {@link #exportPartition}, but the store replaces each chunk's bulk-loaded data by a checksum. */
    public CompletableFuture<Void> exportAbbreviated(
            NodeId store, int partition, long markerPosition, Consumer<ResourceImage> consumer) {
        return exportResources(
                startKey -> sendRequest(
                        store,
                        new StoreAdminProtocol.ExportAbbreviated(partition, markerPosition, startKey),
                        ExportPage.class),
                0,
                consumer);
    }

    /** Waits until every serving copy of {@code partition} has applied {@code position}, and returns each one's disk status. */
    CompletableFuture<List<Map.Entry<NodeId, StoreAdminProtocol.DiskStatus>>> awaitCopies(
            int partition, long position) {
        var request = new StoreAdminProtocol.AwaitPosition(partition, position);
        return retryOperation(
                MAX_GENERATION_ATTEMPTS,
                _ -> joinAll(getStores(partition).stream()
                        .map(store -> sendRequest(store, request, StoreAdminProtocol.DiskStatus.class)
                                .thenApply(status -> Map.entry(store, status)))
                        .toList()));
    }

    /**
     * Reads the matching records of one copy in position order.
     *
     * @return the position up to which retention has deleted records, or 0
     */
    public CompletableFuture<Long> readAuditTrail(
            NodeId store, int partition, AuditQuery query, Consumer<AuditRecord> consumer) {
        return readAuditPage(store, partition, query, false).thenCompose(page -> {
            page.records().forEach(consumer);
            return page.nextQuery()
                    .map(nextQuery -> readAuditTrail(store, partition, nextQuery, consumer)
                            .thenApply(position -> Math.max(position, page.trimmedPosition())))
                    .orElseGet(() -> CompletableFuture.completedFuture(page.trimmedPosition()));
        });
    }

    /** Searches every partition that can have a match. Cancelling the result ends the scan. */
    public CompletableFuture<AuditScan.Coverage> scanAuditTrail(AuditQuery query, AuditScan.Listener listener) {
        return new AuditScan(context.loop(), this, world, query, listener).startScan();
    }

    /**
     * Makes every copy store the terrain of {@code plan} instead of its previous plan, and completes when all have.
     * The stores continue without this client, also after a restart.
     */
    public CompletableFuture<GenerationProgress> generateWorld(
            GenerationPlan plan, Consumer<GenerationProgress> progressConsumer) {
        return retryOperation(MAX_GENERATION_ATTEMPTS, _ -> pollGeneration(plan))
                .thenCompose(statuses -> {
                    GenerationProgress progress = GenerationProgress.ZERO;
                    for (Map.Entry<NodeId, GenerationStatus> status : statuses) {
                        if (status.getValue().isDiskFull()) {
                            return CompletableFuture.failedFuture(new IOException(
                                    "generation is suspended until disk space is freed: store=" + status.getKey()));
                        }
                        progress = progress.add(status.getValue().progress());
                    }
                    progressConsumer.accept(progress);
                    // A store that has not received its assignment yet reports too few copies.
                    return progress.completedCopyCount()
                                    >= Math.max(
                                            progress.copyCount(), streamCopies().count())
                            ? CompletableFuture.completedFuture(progress)
                            : runAfter(POLL_INTERVAL, () -> generateWorld(plan, progressConsumer));
                });
    }

    /** Reads one page of {@link #exportPartition}. The next page may come from another copy. */
    public CompletableFuture<ExportPage> exportPage(NodeId store, int partition, long markerPosition, long startKey) {
        return sendRequest(
                store, new StoreAdminProtocol.ExportResources(partition, markerPosition, startKey), ExportPage.class);
    }

    /**
     * {@code voter} runs on the event loop. After the first copy, each is asked for the checksum of its page, and sends the
     * page only if that is a new one.
     */
    public CompletableFuture<ExportPage> exportPage(
            int partition, long markerPosition, long startKey, MajorityQueries.Voter<ExportPage> voter) {
        var pagesByChecksum = new HashMap<PageChecksum, ExportPage>();
        Function<NodeId, CompletableFuture<ExportPage>> pageReader =
                store -> exportPage(store, partition, markerPosition, startKey).thenApply(page -> {
                    pagesByChecksum.put(page.computeChecksum(), page);
                    return page;
                });
        var checksumRequest = new StoreAdminProtocol.ChecksumResources(partition, markerPosition, startKey);
        return queryMajority(
                partition,
                FAILOVER_TIMEOUT,
                store -> pagesByChecksum.isEmpty()
                        ? pageReader.apply(store)
                        : sendRequest(store, checksumRequest, PageChecksum.class)
                                .thenCompose(checksum -> pagesByChecksum.containsKey(checksum)
                                        ? CompletableFuture.completedFuture(pagesByChecksum.get(checksum))
                                        : pageReader.apply(store)),
                voter);
    }

    public CompletableFuture<AuditPage> readAuditPage(int partition, AuditQuery query) {
        return queryMajority(
                partition,
                FAILOVER_TIMEOUT,
                store -> readAuditPage(store, partition, query, true),
                new AuditPageVoter(query, false));
    }

    private CompletableFuture<AuditPage> readAuditPage(NodeId store, int partition, AuditQuery query, boolean isVote) {
        return sendRequest(store, new StoreAdminProtocol.ReadAuditTrail(partition, query, isVote), AuditPage.class);
    }

    /** Returns a page that lacks changes only if every copy has answered, and no majority has them. */
    public CompletableFuture<AuditPage> readChanges(StoreAdminProtocol.ReadChanges request) {
        return queryMajority(
                request.partition(),
                FAILOVER_TIMEOUT,
                store -> sendRequest(store, request, AuditPage.class),
                new AuditPageVoter(AuditQuery.ofPositions(request.afterPosition(), request.endPosition()), true));
    }

    /** Starts the comparison of the copies of {@code partitions} on {@code store} if necessary, and returns its progress. */
    public CompletableFuture<StoreAdminProtocol.ComparisonStatus> compareCopies(
            NodeId store, long afterPosition, List<Integer> partitions) {
        return sendRequest(
                store,
                new StoreAdminProtocol.CompareCopies(afterPosition, partitions),
                StoreAdminProtocol.ComparisonStatus.class);
    }

    /** Reads one page of the digests of one copy's resources at a marker. */
    public CompletableFuture<StoreAdminProtocol.DigestPage> listDigests(
            NodeId store, int partition, long markerPosition, long startKey) {
        return sendRequest(
                store,
                new StoreAdminProtocol.ListDigests(partition, markerPosition, startKey),
                StoreAdminProtocol.DigestPage.class);
    }

    /** Counts the items of one partition at a marker. */
    public CompletableFuture<ItemCounter> countPartition(int partition, long markerPosition) {
        return countAgreedItems(partition, markerPosition, FAILOVER_TIMEOUT);
    }

    /** Restarts a marker's idle timeout on every reachable copy. */
    public void renewMarker(long markerPosition) {
        context.loop().execute(() -> {
            for (int partition = 0; partition < world.partitionCount(); partition++) {
                for (NodeId store : partitionView.getServingStores(partition)) {
                    var _ = exportPage(store, partition, markerPosition, Long.MAX_VALUE);
                }
            }
        });
    }

    /** Disconnects and abandons all operations. */
    public void close() {
        context.loop().execute(() -> callers.values().forEach(StoreCaller::close));
    }

    private CompletableFuture<List<Map.Entry<NodeId, GenerationStatus>>> pollGeneration(GenerationPlan plan) {
        return joinAll(streamCopies()
                .distinct()
                .map(store -> sendRequest(store, new StoreAdminProtocol.GenerateTerrain(plan), GenerationStatus.class)
                        .thenApply(status -> Map.entry(store, status)))
                .toList());
    }

    private Stream<NodeId> streamCopies() {
        return IntStream.range(0, world.partitionCount())
                .mapToObj(this::getStores)
                .flatMap(List::stream);
    }

    /** A copy that was just fetched from a peer would repeat that peer's wrong rows, so it has no vote. */
    private <T> CompletableFuture<T> queryMajority(
            int partition,
            Duration timeout,
            Function<NodeId, CompletableFuture<T>> request,
            MajorityQueries.Voter<T> voter) {
        var check = new StoreAdminProtocol.CheckCounted(partition);
        return majorityQueries.queryCopies(
                partition,
                timeout,
                store -> sendRequest(store, check, StoreAdminProtocol.Counted.class)
                        .thenCombine(request.apply(store), (_, answer) -> answer),
                voter);
    }

    private CompletableFuture<ItemCounter> countAgreedItems(int partition, long markerPosition, Duration timeout) {
        return queryMajority(
                partition,
                timeout,
                store -> countItems(store, partition, markerPosition, 0, new ItemCounter()),
                (counters, quorum) -> {
                    List<Census> censuses = counters.stream()
                            .map(counter -> counter.toCensus(markerPosition))
                            .toList();
                    return Optional.of(counters.getLast())
                            .filter(_ -> Collections.frequency(censuses, censuses.getLast()) >= quorum);
                });
    }

    private List<NodeId> getStores(int partition) {
        List<NodeId> stores = partitionView.getServingStores(partition);
        if (stores.isEmpty()) {
            throw new CompletionException(new IOException("no serving store is known: partition=" + partition));
        }
        return stores;
    }

    private CompletableFuture<ItemCounter> countItems(
            NodeId store, int partition, long markerPosition, long startKey, ItemCounter counter) {
        var request = new StoreAdminProtocol.CountItems(partition, markerPosition, startKey);
        return sendRequest(store, request, CensusPage.class).thenCompose(page -> {
            counter.addSubtotal(page.subtotal());
            return page.nextKey()
                    .map(nextKey -> countItems(store, partition, markerPosition, nextKey, counter))
                    .orElseGet(() -> CompletableFuture.completedFuture(counter));
        });
    }

    private static CompletableFuture<Void> exportResources(
            LongFunction<CompletableFuture<ExportPage>> pageReader, long startKey, Consumer<ResourceImage> consumer) {
        return pageReader.apply(startKey).thenCompose(page -> {
            page.images().forEach(consumer);
            return page.nextKey()
                    .map(nextKey -> exportResources(pageReader, nextKey, consumer))
                    .orElseGet(CompletableFuture::allOf);
        });
    }

    private <T extends Response> CompletableFuture<T> sendRequest(NodeId store, Request request, Class<T> type) {
        var result = new CompletableFuture<T>();
        Consumer<String> onFailure = reason -> result.completeExceptionally(new IOException(reason));
        Consumer<Response> onResponse = response -> {
            if (response instanceof StoreAdminProtocol.Refusal(String reason)) {
                onFailure.accept(reason + " store=" + store);
            } else if (response instanceof StoreAdminProtocol.UnconfirmedRecords) {
                result.completeExceptionally(new UnconfirmedRecordsException(
                        "audit records from a peer are not confirmed yet: store=" + store));
            } else {
                result.complete(type.cast(response));
            }
        };
        context.loop()
                .execute(() -> callers.computeIfAbsent(
                                store,
                                _ -> new StoreCaller<>(context, store, StoreAdminProtocol.PROTOCOL, RESPONSE_TIMEOUT))
                        .sendRequest(request, onResponse, onFailure));
        return result;
    }

    /** Runs {@code operation}, which receives the number of remaining attempts, until it succeeds. */
    private <T> CompletableFuture<T> retryOperation(int attemptCount, IntFunction<CompletableFuture<T>> operation) {
        return runAfter(Duration.ZERO, () -> operation.apply(attemptCount))
                .exceptionallyCompose(failure -> attemptCount == 1
                        ? CompletableFuture.failedFuture(failure)
                        : runAfter(POLL_INTERVAL, () -> retryOperation(attemptCount - 1, operation)));
    }

    /** Starts {@code operation} on the event loop after {@code delay}. */
    private <T> CompletableFuture<T> runAfter(Duration delay, Supplier<CompletableFuture<T>> operation) {
        Executor executor = task -> context.loop().execute(() -> context.loop().schedule(delay, task));
        return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, executor);
    }

    private static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
