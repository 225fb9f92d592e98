package dev.wildhearth.undo;

import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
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
    private final Map<NodeId, StoreCaller<UndoStep, UndoProtocol.Reply>> idleCallers = new HashMap<>();

    StepSender(NodeContext context, PlacementView placement) {
        this.context = context;
        this.placement = placement;
    }

    /** See {@link UndoTarget#runStep}. */
    CompletableFuture<Optional<JournalEntry>> sendStep(UndoStep step) {
        var request = new Request(step);
        request.sendRequest();
        return request.result;
    }

    private final class Request {
        final CompletableFuture<Optional<JournalEntry>> result = new CompletableFuture<>();
        private final UndoStep step;
        private final long deadlineNanos = context.loop().getMonotonicNanos() + FAILOVER_TIMEOUT.toNanos();
        private int failureCount;

        Request(UndoStep step) {
            this.step = step;
        }

        void sendRequest() {
            selectWorker().ifPresentOrElse(this::sendToWorker, () -> retryRequest("no worker is live"));
        }

        /** Every second attempt goes to an arbitrary worker, in case only this client cannot reach the owner. */
        private Optional<NodeId> selectWorker() {
            List<NodeId> workers = placement.getLiveWorkers();
            return failureCount % 2 == 0 || workers.isEmpty()
                    ? placement.findOwner(AreaId.ofChunk(step.selectAnchorChunk()))
                    : Optional.of(workers.get(failureCount / 2 % workers.size()));
        }

        private void sendToWorker(NodeId worker) {
            StoreCaller<UndoStep, UndoProtocol.Reply> caller = Objects.requireNonNullElseGet(
                    idleCallers.remove(worker),
                    () -> new StoreCaller<>(context, worker, UndoProtocol.PROTOCOL, REPLY_TIMEOUT));
            caller.sendRequest(
                    step,
                    reply -> {
                        if (idleCallers.putIfAbsent(worker, caller) != null) {
                            caller.close();
                        }
                        handleReply(reply);
                    },
                    _ -> retryRequest("no reply: worker=" + worker));
        }

        private void handleReply(UndoProtocol.Reply reply) {
            switch (reply) {
                case UndoProtocol.Committed(JournalEntry entry) -> result.complete(Optional.of(entry));
                case UndoProtocol.Retry(String reason) -> retryRequest(reason);
                case UndoProtocol.Rejected(String reason) -> {
                    if (step.effects().size() == 1) {
                        LOGGER.warn(
                                "an edit cannot be reverted: edit={} reason={}",
                                step.effects().getFirst().id(),
                                reason);
                    }
                    result.complete(Optional.empty());
                }
            }
        }

        private void retryRequest(String failure) {
            failureCount++;
            if (context.loop().getMonotonicNanos() > deadlineNanos) {
                result.completeExceptionally(
                        new IOException("no worker confirmed an undo step: last_failure=" + failure));
            } else if (!result.isDone()) {
                context.loop().schedule(RETRY_DELAY, this::sendRequest);
            }
        }
    }
}
