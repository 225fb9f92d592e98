package dev.wildhearth.worker.player;

import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.worker.context.LogRateLimiter;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.routing.ChunkLookahead;
import dev.wildhearth.worker.routing.EditRouter;
import dev.wildhearth.worker.scheduling.LargeEditLimiter;
import dev.wildhearth.world.BlockPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports what actions did to the limiters, the router, the lookahead and the log. */
final class ActionAccounting {
    private static final Logger LOGGER = LoggerFactory.getLogger(ActionAccounting.class);

    private final WorkerMetrics metrics;
    private final LogRateLimiter logLimiter;
    private final EditRouter router;
    private final ChunkLookahead lookahead;
    private final LargeEditLimiter largeEdits;
    private final PlayerBudgets budgets;

    ActionAccounting(
            WorkerContext worker,
            EditRouter router,
            ChunkLookahead lookahead,
            LargeEditLimiter largeEdits,
            PlayerBudgets budgets) {
        metrics = worker.metrics();
        logLimiter = new LogRateLimiter(worker.loop());
        this.router = router;
        this.lookahead = lookahead;
        this.largeEdits = largeEdits;
        this.budgets = budgets;
    }

    /** {@link #onFinished} must follow. */
    void onApplied(Action action, ExecutionResult.Applied result) {
        action.cost.addWrites(result);
        largeEdits.onEditApplied(action.request.actionId(), action.cost.getMutationCount());
        router.recordOtherPlayers(action.request, action.getResources());
    }

    void onFault(Action action, String reason) {
        metrics.faultyEdits.increment();
        if (logLimiter.tryAddLine()) {
            LOGGER.warn(
                    "rejected an edit whose rule failed: playerId={} sequenceNumber={} actionId={} reason={}",
                    action.request.playerId(),
                    action.request.sequenceNumber(),
                    action.request.actionId(),
                    reason);
        }
    }

    /** The action's player was at {@code previous} before it. */
    void onPlayerMoved(Action action, BlockPosition previous) {
        router.recordPlayerUse(action.request, previous);
        lookahead.onPlayerMoved(previous, action.request.actor().position(), action.getResources());
    }

    /** Charges the player for an action that has joined a batch, and returns the amount. */
    int chargeCost(Action action, long nowNanos) {
        return budgets.chargeEdit(action.request.actor(), action.cost, nowNanos);
    }

    /** The action has been committed or aborted. */
    void onFinished(Action action) {
        largeEdits.onEditFinished(action.cost.getMutationCount());
    }
}
