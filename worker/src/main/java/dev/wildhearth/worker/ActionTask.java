package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.edit.WorkerTrace;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A player's edit. It runs only as the player's next sequence number, and records its outcome in the same commit. */
final class ActionTask extends PlayerTask {
    /** What an edit needs besides {@link PlayerTask.Context}. */
    record Context(
            EventLoop loop,
            RuleRunner rules,
            EditRouter router,
            ChunkLookahead lookahead,
            LargeEditLimiter largeEdits,
            PlayerBudgets budgets,
            FaultReporter faults) {}

    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCH_BYTES = 512;

    /** Bounds the leases that one player's backlog requests before any of its cost is charged. */
    private static final int MAX_EARLY_RESOURCE_COUNT = 16;

    private final Context context;
    private final PlayerRequest.Edit request;
    private final long arrivalNanos;
    private final boolean isInHotArea;
    private final EditCost cost = new EditCost();
    private final ActionRule rule;

    /** Present while the rule is not to run, because the edit is refused or the cached record has its outcome. */
    private @Nullable ResourceSet recordOnly;

    private @Nullable Outcome refusal;
    private int mutationCount;
    private long executionNanos;
    private @Nullable WorkerTrace trace;
    private int extraCost;

    ActionTask(
            PlayerTask.Context playerContext,
            Context context,
            PlayerRequest.Edit request,
            GatewayConnection gateway,
            long arrivalNanos) {
        super(playerContext, request, gateway);
        this.context = context;
        this.request = request;
        this.arrivalNanos = arrivalNanos;
        isInHotArea = context.router().isHot(request.anchorChunk());
        rule = new ActionRule(context.rules(), context.loop(), request, cost);
    }

    @Override
    @Nullable
    ResourceId findRemoteHotChunk() {
        return isInHotArea || request.isRedirected()
                ? null
                : context.router().findRemoteHotChunk(request, getResources(), arrivalNanos);
    }

    @Override
    boolean tryRedirectToOwner() {
        if (request.isRedirected() || !context.router().isRemote(request.anchorChunk())) {
            return false;
        }
        sendRedirect(request.anchorChunk());
        return true;
    }

    @Override
    long prefetchRequest() {
        byte[] payload = request.payload();
        long sum = request.anchorChunk().value();
        for (int offset = 0; offset < Math.min(payload.length, MAX_PREFETCH_BYTES); offset += CACHE_LINE_BYTES) {
            sum += payload[offset];
        }
        return sum;
    }

    @Override
    boolean isInHotArea() {
        return isInHotArea;
    }

    @Override
    boolean mayRequestResourcesEarly() {
        // A crowd's chunks are either loaded already or contended, and an early request would not keep them.
        return !isInHotArea
                && context.budgets().findRefusal(getPlayerId(), arrivalNanos) == null
                && getResources().size() <= MAX_EARLY_RESOURCE_COUNT
                && findRemoteHotChunk() == null
                && rule.checkDeclarations();
    }

    @Override
    boolean wasSlow() {
        return cost.computeTimeCost() > 0;
    }

    @Override
    Priority getPriority() {
        if (context.largeEdits().isLargeAction(request.actionId())) {
            return isInHotArea ? Priority.LARGE_CROWD : Priority.LARGE;
        }
        return isInHotArea ? Priority.CROWD : Priority.PLAYER;
    }

    @Override
    Priority getResumptionPriority() {
        // Hundreds of large edits can wait for one lease, and must not then run ahead of all small ones.
        return getPriority().isLarge() ? Priority.LARGE : Priority.RESUMED;
    }

    @Override
    boolean isSameEdit(PlayerTask other) {
        return other instanceof ActionTask action
                && request.sequenceNumber() == action.request.sequenceNumber()
                && request.epoch() == action.request.epoch();
    }

    @Override
    boolean followsEdit(PlayerTask other) {
        return other instanceof ActionTask action && request.sequenceNumber() > action.request.sequenceNumber();
    }

    /** Behind an expired edit the deadline counts from the arrival, so that a backlog's deadlines do not add up. */
    @Override
    void onDequeued(PlayerTask predecessor) {
        if (predecessor instanceof ActionTask action && Refusals.UNAVAILABLE.equals(action.refusal)) {
            waitStartNanos = arrivalNanos;
        }
    }

    @Override
    void onFirstDispatch() {
        super.onFirstDispatch();
        // Most edits cannot be refused here, and reading the clock costs 1% of an edit.
        if (recordOnly != null
                || !(context.budgets().hasCharges(getPlayerId())
                        || context.largeEdits().isOverloaded())) {
            return;
        }
        long nowNanos = context.loop().getMonotonicNanos();
        refusal = context.budgets().findRefusal(getPlayerId(), nowNanos);
        if (refusal == null
                && context.largeEdits().isOverloaded()
                && context.largeEdits().isSheddable(request.actionId(), nowNanos - arrivalNanos)) {
            getMetrics().shedEdits.increment();
            refusal = Refusals.OVERLOADED;
        }
        if (refusal != null) {
            skipRule();
        }
    }

    @Override
    void chargeLoad(ResourceId resourceId, long byteCount) {
        cost.addLoad(resourceId.equals(ResourceId.ofPlayer(getPlayerId())), byteCount);
    }

    @Override
    void traceCommit(long closeNanos, long submitNanos, long commitNanos) {
        if (WorkerTrace.isSampled(getPlayerId(), request.sequenceNumber())) {
            long queueEndNanos = isDelayed() ? waitStartNanos : executionNanos;
            trace = new WorkerTrace(
                    WorkerTrace.toMicros(queueEndNanos - arrivalNanos),
                    Math.max(isDelayed() ? 1 : 0, WorkerTrace.toMicros(executionNanos - queueEndNanos)),
                    WorkerTrace.toMicros(closeNanos - executionNanos),
                    WorkerTrace.toMicros(submitNanos - closeNanos),
                    WorkerTrace.toMicros(commitNanos - submitNanos));
        }
    }

    @Override
    void onCommitted(long position) {
        context.largeEdits().onEditFinished(mutationCount);
        super.onCommitted(position);
    }

    @Override
    void onAborted() {
        context.largeEdits().onEditFinished(mutationCount);
        super.onAborted();
    }

    /** The resend of an edit that has an outcome needs only the player record. */
    @Override
    boolean tryReduceResources() {
        if (recordOnly != null) {
            return false;
        }
        PlayerRecord player = findPlayerRecord();
        if (player != null && request.sequenceNumber() <= player.getLastSequenceNumber()) {
            skipRule();
            return true;
        }
        return rule.tryPostponeDeclarations();
    }

    @Override
    boolean tryRefuse(Outcome outcome) {
        if (refusal != null || getResources().size() == 1) {
            return false;
        }
        refusal = outcome;
        skipRule();
        return true;
    }

    @Override
    ResourceSet getResources() {
        return recordOnly != null ? recordOnly : rule.getResources();
    }

    @Override
    boolean tryExecute() {
        PlayerRecord player = getPlayerRecord();
        if (request.epoch() != player.getEpoch()) {
            commitSuperseded();
        } else if (request.sequenceNumber() <= player.getLastSequenceNumber()) {
            repeatOutcome(player.findOutcome(request.sequenceNumber()).orElse(null));
        } else if (request.sequenceNumber() > player.getLastSequenceNumber() + 1) {
            onAborted();
        } else if (refusal != null) {
            commitOutcome(player, new ArrayList<>(), refusal, context.loop().getMonotonicNanos());
        } else if (recordOnly != null) {
            // The outcome was uncommitted and has been discarded, so the rule must run after all.
            recordOnly = null;
            return false;
        } else {
            return tryRunRule(player);
        }
        return true;
    }

    private void skipRule() {
        recordOnly = context.rules()
                .getEngine()
                .prepareEmptyEdit(ResourceId.ofPlayer(getPlayerId()))
                .getResources();
    }

    private void repeatOutcome(@Nullable Outcome outcome) {
        commitRead(position -> outcome == null
                ? new PlayerReply.OutcomeUnknown(requestId)
                : new PlayerReply.Completed(requestId, outcome, position, 0, 0));
    }

    private boolean tryRunRule(PlayerRecord player) {
        switch (rule.executeRule()) {
            case ExecutionResult.Applied applied -> {
                mutationCount = applied.countMutations();
                cost.addWrites(applied);
                context.largeEdits().onEditApplied(request.actionId(), mutationCount);
                context.router().recordOtherPlayers(request, getResources());
                commitOutcome(player, applied.changes(), Outcome.SAVED, rule.getEndNanos());
            }
            case ExecutionResult.Rejected(String reason, boolean isFault) -> {
                if (isFault) {
                    getMetrics().faultyEdits.increment();
                    context.faults().reportEdit(request, reason);
                }
                commitOutcome(
                        player, new ArrayList<>(), new Outcome(Outcome.Status.REJECTED, reason), rule.getEndNanos());
            }
            case ExecutionResult.Deferred() -> onAborted();
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    private void commitOutcome(PlayerRecord player, List<ResourceChange> changes, Outcome outcome, long nowNanos) {
        ResourceChange.applyMutation(changes, player, new Mutation.RecordOutcome(request.sequenceNumber(), outcome));
        BlockPosition playerPosition = request.actor().position();
        if (!playerPosition.equals(player.getPosition().orElse(null))) {
            player.getPosition().ifPresent(previous -> {
                context.router().recordPlayerUse(request, previous);
                context.lookahead().onPlayerMoved(previous, playerPosition, getResources());
            });
            ResourceChange.applyMutation(changes, player, new Mutation.SetPosition(playerPosition));
        }
        executionNanos = nowNanos;
        int lockWaitMicros = WorkerTrace.toMicros(nowNanos - arrivalNanos);
        commitChanges(changes, request.sequenceNumber(), request.actionId(), position -> {
            getMetrics().countEdit(outcome);
            return new PlayerReply.Completed(
                    requestId, outcome, position, lockWaitMicros, extraCost, Optional.ofNullable(trace));
        });
        extraCost = context.budgets().chargeEdit(request.actor(), cost, nowNanos);
    }
}
