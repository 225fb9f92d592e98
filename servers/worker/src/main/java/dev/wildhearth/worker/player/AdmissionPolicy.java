package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerRequest.Pace;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.routing.EditRouter;
import dev.wildhearth.worker.scheduling.LargeEditLimiter;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** Decides on which worker an action runs, in which class of work, and whether it runs at all. */
final class AdmissionPolicy {
    /** Bounds the leases that one player's backlog requests before any of its cost is charged. */
    private static final int MAX_EARLY_RESOURCE_COUNT = 16;

    private final WorkerContext worker;
    private final EditRouter router;
    private final LargeEditLimiter largeEdits;
    private final PlayerBudgets budgets;

    AdmissionPolicy(WorkerContext worker, EditRouter router, LargeEditLimiter largeEdits, PlayerBudgets budgets) {
        this.worker = worker;
        this.router = router;
        this.largeEdits = largeEdits;
        this.budgets = budgets;
    }

    /** Returns a declared chunk that is in heavy use on another worker, to which the action should go. */
    @Nullable
    ResourceId findRemoteHotChunk(Action action) {
        return action.isInHotArea || action.request.isRedirected() || !action.mayGetResourcesEarly()
                ? null
                : router.findRemoteHotChunk(action.request, action.getResources(), action.arrivalNanos);
    }

    /** Like {@link #findRemoteHotChunk}, for an action whose own area may have moved while it was queued. */
    @Nullable
    ResourceId findRedirectTarget(Action action) {
        return !action.request.isRedirected() && router.isRemote(action.request.anchorChunk())
                ? action.request.anchorChunk()
                : findRemoteHotChunk(action);
    }

    /** Returns whether the action's leases may be requested while it is still behind the player's earlier requests. */
    boolean mayRequestResourcesEarly(Action action) {
        // A hot area's chunks are either loaded already or contended, and an early request would not keep them.
        return !action.isInHotArea
                && action.mayCallRuleEarly()
                && budgets.findRefusal(action.request.playerId(), action.arrivalNanos) == null
                && action.getResources().size() <= MAX_EARLY_RESOURCE_COUNT
                && findRemoteHotChunk(action) == null
                && action.mayCallRuleEarly()
                && action.checkDeclarations();
    }

    /** Records that {@code action} has entered the queue (1) or left it (-1). */
    void recordQueueChange(Action action, int countChange) {
        router.recordQueueChange(action.request, countChange);
    }

    /** An overdue edit is not large, because it is shed. */
    PendingEdit.WorkClass selectWorkClass(Action action) {
        Pace pace = action.request.pace();
        if (pace != Pace.OVERDUE && largeEdits.isLargeAction(action.request.actionId())) {
            return PendingEdit.WorkClass.LARGE;
        }
        return pace == Pace.ORDINARY ? PendingEdit.WorkClass.PLAYER : PendingEdit.WorkClass.BULK;
    }

    /** Returns the outcome of an action that is over its player's budget or is shed. */
    @Nullable
    Outcome findRefusal(Action action) {
        // Most edits cannot be refused, and reading the clock costs 1% of an edit.
        long playerId = action.request.playerId();
        Outcome refusal = budgets.hasCharges(playerId)
                ? budgets.findRefusal(playerId, worker.loop().getMonotonicNanos())
                : null;
        if (refusal == null && isOverdue(action) && largeEdits.isLargeAction(action.request.actionId())) {
            worker.metrics().shedEdits.increment();
            return EditProtocol.OVERLOADED;
        }
        return refusal;
    }

    private boolean isOverdue(Action action) {
        return action.request.pace() == Pace.OVERDUE || largeEdits.getShedder().isOverdue(action.arrivalNanos);
    }
}
