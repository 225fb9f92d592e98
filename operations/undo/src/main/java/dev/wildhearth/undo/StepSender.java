package dev.wildhearth.undo;

import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends each step to the worker of its area, and to other workers until one answers. It runs on the event loop. */
final class StepSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepSender.class);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final NodeContext context;
    private final PlacementView placement;

    /** A connection is absent while a step uses it, because a worker may answer concurrent steps in any order. */
    private final Map<NodeId, StoreCaller<UndoProtocol.Request, UndoProtocol.Reply>> idleCallers = new HashMap<>();

    StepSender(NodeContext context, PlacementView placement) {
        this.context = context;
        this.placement = placement;
    }

    /** See {@link UndoTarget#runStep}. */
    CompletableFuture<Optional<JournalEntry>> sendStep(UndoStep step) {
        return startRequest(new UndoProtocol.RunStep(step), step.selectAnchorChunk(), reply -> {
            if (reply instanceof UndoProtocol.Rejected(String reason)) {
                if (step.effects().size() == 1) {
                    LOGGER.warn(
                            "an edit cannot be reverted: edit={} reason={}",
                            step.effects().getFirst().id(),
                            reason);
                }
                return Optional.empty();
            }
            return Optional.of(((UndoProtocol.Committed) reply).entry());
        });
    }

    CompletableFuture<GameContent> fetchContent() {
        return startRequest(
                new UndoProtocol.ReadContent(),
                ResourceId.ofChunk(0, 0),
                reply -> ((UndoProtocol.Content) reply).content().toGameContent());
    }

    private <T> CompletableFuture<T> startRequest(
            UndoProtocol.Request message, ResourceId anchorChunk, Function<UndoProtocol.Reply, T> replyDecoder) {
        var request = new Request<>(message, anchorChunk, replyDecoder);
        request.sendRequest();
        return request.result;
    }

    private final class Request<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final UndoProtocol.Request message;
        private final ResourceId anchorChunk;
        private final Function<UndoProtocol.Reply, T> replyDecoder;
        private final long deadlineNanos = context.loop().getMonotonicNanos() + FAILOVER_TIMEOUT.toNanos();
        private int failureCount;

        Request(UndoProtocol.Request message, ResourceId anchorChunk, Function<UndoProtocol.Reply, T> replyDecoder) {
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
            StoreCaller<UndoProtocol.Request, UndoProtocol.Reply> caller = Objects.requireNonNullElseGet(
                    idleCallers.remove(worker),
                    () -> new StoreCaller<>(context, worker, UndoProtocol.PROTOCOL, REPLY_TIMEOUT));
            caller.sendRequest(
                    message,
                    reply -> {
                        if (idleCallers.putIfAbsent(worker, caller) != null) {
                            caller.close();
                        }
                        handleReply(reply);
                    },
                    _ -> retryRequest("no reply: worker=" + worker));
        }

        private void handleReply(UndoProtocol.Reply reply) {
            if (reply instanceof UndoProtocol.Retry(String reason)) {
                retryRequest(reason);
            } else {
                result.complete(replyDecoder.apply(reply));
            }
        }

        private void retryRequest(String failure) {
            failureCount++;
            if (context.loop().getMonotonicNanos() > deadlineNanos) {
                result.completeExceptionally(
                        new IOException("no worker answered an undo request: last_failure=" + failure));
            } else if (!result.isDone()) {
                context.loop().schedule(RETRY_DELAY, this::sendRequest);
            }
        }
    }
}
