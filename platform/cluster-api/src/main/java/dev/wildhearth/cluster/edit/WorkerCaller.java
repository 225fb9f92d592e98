package dev.wildhearth.cluster.edit;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends an administrator's idempotent request to the worker of its area, and to other workers until one answers. It runs on
 * the event loop.
 */
public final class WorkerCaller<Q, R> {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final NodeContext context;
    private final PlacementView placement;
    private final Protocol<Q, R> protocol;
    private final Function<R, Optional<String>> retryReasonFinder;

    /** A connection is absent while a request uses it, because a worker may answer concurrent ones in any order. */
    private final Map<NodeId, ArrayDeque<StoreCaller<Q, R>>> idleCallers = new HashMap<>();

    /** {@code retryReasonFinder} returns the reason of a reply that asks for a repetition. */
    public WorkerCaller(
            NodeContext context,
            PlacementView placement,
            Protocol<Q, R> protocol,
            Function<R, Optional<String>> retryReasonFinder) {
        this.context = context;
        this.placement = placement;
        this.protocol = protocol;
        this.retryReasonFinder = retryReasonFinder;
    }

    /** The result fails with an {@link IOException} after a minute without a final reply. Cancelling it ends the attempts. */
    public <T> CompletableFuture<T> startRequest(Q message, ResourceId anchorChunk, Function<R, T> replyDecoder) {
        var request = new Request<>(message, anchorChunk, replyDecoder);
        request.sendRequest();
        return request.result;
    }

    private final class Request<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final Q message;
        private final ResourceId anchorChunk;
        private final Function<R, T> replyDecoder;
        private final long deadlineNanos = context.loop().getMonotonicNanos() + FAILOVER_TIMEOUT.toNanos();
        private int failureCount;

        Request(Q message, ResourceId anchorChunk, Function<R, T> replyDecoder) {
            this.message = message;
            this.anchorChunk = anchorChunk;
            this.replyDecoder = replyDecoder;
        }

        void sendRequest() {
            selectWorker().ifPresentOrElse(this::sendToWorker, () -> retryRequest("no worker is live"));
        }

        /** Every second attempt goes to an arbitrary worker, in case only this client cannot reach the owner. */
        private Optional<NodeId> selectWorker() {
            List<NodeId> workers = placement.getLiveWorkers();
            return failureCount % 2 == 0 || workers.isEmpty()
                    ? placement.findOwner(AreaId.ofChunk(anchorChunk))
                    : Optional.of(workers.get(failureCount / 2 % workers.size()));
        }

        private void sendToWorker(NodeId worker) {
            ArrayDeque<StoreCaller<Q, R>> callers = idleCallers.computeIfAbsent(worker, _ -> new ArrayDeque<>());
            StoreCaller<Q, R> caller = Objects.requireNonNullElseGet(
                    callers.poll(), () -> new StoreCaller<>(context, worker, protocol, REPLY_TIMEOUT));
            caller.sendRequest(
                    message,
                    reply -> {
                        callers.push(caller);
                        retryReasonFinder
                                .apply(reply)
                                .ifPresentOrElse(this::retryRequest, () -> result.complete(replyDecoder.apply(reply)));
                    },
                    _ -> retryRequest("no reply: worker=" + worker));
        }

        private void retryRequest(String failure) {
            failureCount++;
            if (context.loop().getMonotonicNanos() > deadlineNanos) {
                result.completeExceptionally(new IOException(
                        "no worker answered: protocol=%s last_failure=%s".formatted(protocol.name(), failure)));
            } else if (!result.isDone()) {
                context.loop().schedule(RETRY_DELAY, this::sendRequest);
            }
        }
    }
}
