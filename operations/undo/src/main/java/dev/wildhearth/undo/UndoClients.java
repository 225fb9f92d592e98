package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Blocking requests of an undo to a cluster, from any thread but the event loop. Failures throw {@link UndoException}.
 * The connections close with the context.
 */
public final class UndoClients implements UndoTarget {
    /** The disputed position of a stopped partition, any of whose deltas may yet be discarded. */
    static final long STOPPED_PARTITION_POSITION = Long.MAX_VALUE;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_CONCURRENT_READS = 64;

    private final NodeContext context;
    private final WorldSettings world;
    private final Consumer<CompletableFuture<?>> beforeWait;
    private final PartitionView partitionView;
    private final LogAdminClient log;
    private final StoreAdminClient stores;
    private final ResourceReader reader;
    private final StepSender stepSender;

    /** {@code beforeWait} receives each future that the calling thread is about to wait for. A simulation runs there. */
    public UndoClients(NodeContext context, WorldSettings world, Consumer<CompletableFuture<?>> beforeWait) {
        this.context = context;
        this.world = world;
        this.beforeWait = beforeWait;
        partitionView = callOnLoop(() -> new PartitionViewClient(context));
        log = callOnLoop(() -> new LogAdminClient(context));
        stores = new StoreAdminClient(context, world, partitionView);
        reader = callOnLoop(() -> new StoreReadClient(context, world, partitionView));
        stepSender = new StepSender(context, callOnLoop(() -> new PlacementClient(context)));
    }

    /** {@code context} must have an administrator's identity. */
    public static UndoClients open(NodeContext context, WorldSettings world) {
        return new UndoClients(context, world, _ -> {});
    }

    @Override
    public void readResources(Collection<ResourceId> resourceIds, Consumer<Resource> consumer) {
        if (resourceIds.isEmpty()) {
            return;
        }
        long position = fetchLogPosition();
        var reads = new ArrayDeque<CompletableFuture<ResourceImage>>();
        for (ResourceId id : resourceIds) {
            reads.add(startRequest(
                    "the chunk stores",
                    result -> reader.readResource(id, position, id.isChunk(), (image, _) -> result.complete(image))));
            if (reads.size() == MAX_CONCURRENT_READS) {
                consumer.accept(awaitResult(reads.remove()).toResource());
            }
        }
        reads.forEach(read -> consumer.accept(awaitResult(read).toResource()));
    }

    @Override
    public Optional<JournalEntry> runStep(UndoStep step) {
        return awaitResult(callOnLoop(() -> stepSender.sendStep(step)));
    }

    WorldSettings getWorld() {
        return world;
    }

    /** Returns the blocks and items of the deployed game. */
    public GameContent fetchContent() {
        return awaitResult(callOnLoop(stepSender::fetchContent));
    }

    /**
     * Returns, by partition, the position up to which the audit trail may have deltas that a choice of a branch has
     * discarded or will discard. Requires a completed scan, which has waited for the partition map.
     */
    long[] listDisputedPositions() {
        return callOnLoop(() -> IntStream.range(0, world.partitionCount())
                .mapToObj(partitionView::getHistory)
                .mapToLong(history -> history.isStopped() ? STOPPED_PARTITION_POSITION : history.branchPosition())
                .toArray());
    }

    long getMonotonicNanos() {
        return callOnLoop(context.loop()::getMonotonicNanos);
    }

    long getWallClockMillis() {
        return callOnLoop(context.loop()::getWallClockMillis);
    }

    /** Requires a completed request, because a command learns the version from a node. */
    int getClusterVersion() {
        return callOnLoop(context::getClusterVersion);
    }

    /** Returns the time of each batch that matches {@code query}, in Unix milliseconds by position. */
    Map<Long, Long> readBatchTimes(AuditQuery query) {
        var times = new HashMap<Long, Long>();
        awaitResult(
                stores.scanAuditTrail(query, (_, record) -> times.put(record.position(), record.wallClockMillis())));
        return times;
    }

    long drawRunId() {
        return callOnLoop(() -> context.random().nextLong());
    }

    /** Returns a position at or after every edit that was saved before this call. */
    public long fetchLogPosition() {
        return awaitResult(this.<LogStatus>startRequest("the commit log", result -> log.fetchStatus(result::complete)))
                .position();
    }

    /** The journal's last step as of {@code position}. */
    record JournalState(JournalEntry lastEntry, long position, ErasedPlayers erasedPlayers) {}

    JournalState readJournalState() {
        long minPosition = fetchLogPosition();
        ReadProtocol.Image result = awaitResult(startRequest(
                "the chunk stores",
                image -> reader.readImage(
                        new ReadProtocol.ReadResource(JournalEntry.RESOURCE_ID, false, true),
                        minPosition,
                        image::complete)));
        Resource journal = result.image().toResource();
        return new JournalState(
                JournalEntry.readFrom(journal), result.position(), ErasedPlayers.readFrom(journal, this::readResource));
    }

    /** Includes every erasure that was saved before this call. */
    public ErasedPlayers readErasedPlayers() {
        return readJournalState().erasedPlayers();
    }

    private Resource readResource(ResourceId resourceId) {
        var resources = new ArrayList<Resource>(1);
        readResources(List.of(resourceId), resources::add);
        return resources.getFirst();
    }

    /** Both callbacks run on the event loop. {@code consumer} receives the deltas of each resource in order. */
    AuditScan.Coverage scanAuditTrail(
            AuditQuery query,
            UndoProgress.Phase phase,
            Consumer<UndoProgress> onProgress,
            BiConsumer<EditId, ResourceDelta> consumer) {
        return awaitResult(stores.scanAuditTrail(query, new AuditScan.Listener() {
            @Override
            public void onRecord(int partition, AuditRecord record) {
                record.decodeDeltas()
                        .forEach(delta -> consumer.accept(EditId.of(record.position(), delta.cause()), delta));
            }

            @Override
            public void onPage(int completedPartitionCount, int partitionCount) {
                onProgress.accept(new UndoProgress(phase, completedPartitionCount, partitionCount));
            }
        }));
    }

    StoreAdminClient getStores() {
        return stores;
    }

    /** Must be called on the event loop. */
    List<NodeId> listServingStores(int partition) {
        return List.copyOf(partitionView.getServingStores(partition));
    }

    /** Calls {@code request} for each of {@code partitions} on the event loop, and returns the results in that order. */
    <T> List<T> queryPartitions(Collection<Integer> partitions, IntFunction<CompletableFuture<T>> request) {
        var results = new ArrayList<T>();
        var requests = new ArrayDeque<CompletableFuture<T>>();
        for (int partition : partitions) {
            requests.add(callOnLoop(() -> request.apply(partition)));
            if (requests.size() == MAX_CONCURRENT_READS) {
                results.add(awaitResult(requests.remove()));
            }
        }
        requests.forEach(result -> results.add(awaitResult(result)));
        return results;
    }

    private <T> T callOnLoop(Supplier<T> task) {
        return awaitResult(CompletableFuture.supplyAsync(task, context.loop()::execute));
    }

    private <T> CompletableFuture<T> startRequest(String service, Consumer<CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        context.loop().execute(() -> {
            EventLoop.Timer timer = context.loop()
                    .schedule(
                            REQUEST_TIMEOUT,
                            () -> result.completeExceptionally(new IOException("%s did not answer: timeout_s=%d"
                                    .formatted(service, REQUEST_TIMEOUT.toSeconds()))));
            var _ = result.thenRun(timer::cancel);
            request.accept(result);
        });
        return result;
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        beforeWait.accept(result);
        try {
            return result.get();
        } catch (InterruptedException e) {
            result.cancel(false);
            Thread.currentThread().interrupt();
            throw new UndoException("the undo was interrupted; run it again to continue", e);
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            throw cause instanceof RuntimeException failure
                    ? failure
                    : new UndoException(
                            "check `cluster status`, and run the command again to continue: " + cause.getMessage());
        }
    }
}
