package dev.wildhearth.undo;

import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.cluster.edit.WorkerCaller;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the requests of an undo to workers. It runs on the event loop. */
final class StepSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepSender.class);

    private final WorkerCaller<UndoProtocol.Request, UndoProtocol.Reply> workers;

    StepSender(NodeContext context, PlacementView placement) {
        workers = new WorkerCaller<>(
                context,
                placement,
                UndoProtocol.PROTOCOL,
                reply -> reply instanceof UndoProtocol.Retry(String reason) ? Optional.of(reason) : Optional.empty());
    }

    /** See {@link UndoTarget#runStep}. */
    CompletableFuture<Optional<JournalEntry>> sendStep(UndoStep step) {
        return workers.startRequest(new UndoProtocol.RunStep(step), step.selectAnchorChunk(), reply -> {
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
        return workers.startRequest(
                new UndoProtocol.ReadContent(),
                ResourceId.ofChunk(0, 0),
                reply -> ((UndoProtocol.Content) reply).content().toGameContent());
    }
}
