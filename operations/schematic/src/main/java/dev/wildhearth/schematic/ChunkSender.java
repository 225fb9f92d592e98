package dev.wildhearth.schematic;

import dev.wildhearth.cluster.edit.ImportProtocol;
import dev.wildhearth.cluster.edit.WorkerCaller;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.imports.ChunkImport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends an import's chunks to the workers of their areas. A fixed window bounds the queues that players' edits wait in. */
public final class ChunkSender {
    private static final int MAX_CONCURRENT_REQUESTS = 8;
    private static final int MAX_REQUEST_CHUNKS = 16;

    /** A request ends with the chunk that reaches this size. */
    private static final int TARGET_REQUEST_BYTES = 128 << 10;

    private static final Codec<ChunkImport> CHUNK_CODEC = Codecs.derive(ChunkImport.class);

    private final WorkerCaller<ImportProtocol.Request, ImportProtocol.Reply> workers;
    private final EventLoop loop;
    private final long nanosPerChunk;
    private final long runId;
    private final ArrayDeque<List<ChunkImport>> unsentBatches;
    private final Consumer<ImportProgress> onProgress;
    private final CompletableFuture<ImportProgress> result;
    private final List<CompletableFuture<?>> requests = new ArrayList<>();
    private ImportProgress progress = ImportProgress.NONE;
    private long nextSendNanos;
    private EventLoop.Timer sendTimer = () -> {};

    private ChunkSender(
            NodeContext context,
            List<List<ChunkImport>> batches,
            int maxChunksPerSecond,
            Consumer<ImportProgress> onProgress,
            CompletableFuture<ImportProgress> result) {
        loop = context.loop();
        nanosPerChunk = Duration.ofSeconds(1).toNanos() / maxChunksPerSecond;
        nextSendNanos = loop.getMonotonicNanos();
        this.onProgress = onProgress;
        this.result = result;
        unsentBatches = new ArrayDeque<>(batches);
        runId = context.random().nextLong();
        workers = new WorkerCaller<>(
                context,
                new PlacementClient(context),
                ImportProtocol.PROTOCOL,
                reply -> reply instanceof ImportProtocol.Retry(String reason) ? Optional.of(reason) : Optional.empty());
    }

    /**
     * The result completes once every chunk is saved, or fails with a {@link SchematicException}. Cancelling it sends no
     * further chunk. {@code context} must have an administrator's identity and {@link ChunkImport#CLUSTER_VERSION}.
     * {@code onProgress} runs on its event loop.
     */
    public static CompletableFuture<ImportProgress> sendChunks(
            NodeContext context, ImportPlan plan, int maxChunksPerSecond, Consumer<ImportProgress> onProgress) {
        List<List<ChunkImport>> batches = createBatches(plan.chunks());
        var result = new CompletableFuture<ImportProgress>();
        context.loop()
                .execute(
                        () -> new ChunkSender(context, batches, maxChunksPerSecond, onProgress, result).sendRequests());
        return result;
    }

    /** Each batch is in one area, which has one worker. */
    private static List<List<ChunkImport>> createBatches(List<ChunkImport> chunks) {
        var batches = new ArrayList<List<ChunkImport>>();
        long batchBytes = 0;
        for (ChunkImport chunk : chunks.stream()
                .sorted(Comparator.comparing(ChunkImport::chunkId))
                .toList()) {
            if (batches.isEmpty()
                    || batches.getLast().size() == MAX_REQUEST_CHUNKS
                    || batchBytes >= TARGET_REQUEST_BYTES
                    || !AreaId.ofChunk(batches.getLast().getFirst().chunkId())
                            .equals(AreaId.ofChunk(chunk.chunkId()))) {
                batches.add(new ArrayList<>());
                batchBytes = 0;
            }
            batches.getLast().add(chunk);
            batchBytes += CHUNK_CODEC.encode(chunk).length;
        }
        return batches;
    }

    private void sendRequests() {
        while (!result.isDone() && requests.size() < MAX_CONCURRENT_REQUESTS && !unsentBatches.isEmpty()) {
            long nowNanos = loop.getMonotonicNanos();
            if (nowNanos < nextSendNanos) {
                sendTimer.cancel();
                sendTimer = loop.schedule(Duration.ofNanos(nextSendNanos - nowNanos), this::sendRequests);
                return;
            }
            List<ChunkImport> batch = unsentBatches.remove();
            nextSendNanos = nowNanos + nanosPerChunk * batch.size();
            CompletableFuture<ImportProtocol.Reply> request = workers.startRequest(
                    new ImportProtocol.Request(runId, batch), batch.getFirst().chunkId(), reply -> reply);
            requests.add(request);
            var _ = request.thenAccept(reply -> {
                        requests.removeIf(CompletableFuture::isDone);
                        handleReply(reply);
                    })
                    .exceptionally(failure -> {
                        failImport("check `cluster status`, and repeat the command to continue", failure.getCause());
                        return null;
                    });
        }
        if (result.isDone()) {
            cancelRequests();
        } else if (requests.isEmpty()) {
            result.complete(progress);
        }
    }

    private void handleReply(ImportProtocol.Reply reply) {
        if (reply instanceof ImportProtocol.Rejected(String reason)) {
            failImport("a worker has refused a chunk; remove the cause, and repeat the command to continue", reason);
            return;
        }
        for (ChunkImport.Receipt receipt : ((ImportProtocol.Committed) reply).receipts()) {
            progress = receipt.runId() == runId ? progress.addCounts(receipt.counts()) : progress.addEarlierChunk();
        }
        onProgress.accept(progress);
        sendRequests();
    }

    private void failImport(String advice, @Nullable Object cause) {
        if (result.completeExceptionally(
                new SchematicException("the import is incomplete; %s: finished_chunk_count=%d cause=%s"
                        .formatted(advice, progress.countFinishedChunks(), cause)))) {
            cancelRequests();
        }
    }

    private void cancelRequests() {
        requests.forEach(request -> request.cancel(false));
    }
}
