package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.edit.WorkerTrace;
import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.EditFailures;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A player's edit. It runs only as the player's next sequence number, and records its outcome in the same commit. */
final class ActionTask extends PlayerTask {
    final Action action;

    private final AdmissionPolicy admission;
    private final ActionAccounting accounting;
    private @Nullable Outcome refusal;
    private long executionNanos;
    private int extraCost;
    private final ReplyDeltas deltas = new ReplyDeltas();

    ActionTask(
            Context context,
            AdmissionPolicy admission,
            ActionAccounting accounting,
            Action action,
            GatewayConnection gateway) {
        super(context, action.request, gateway);
        this.admission = admission;
        this.accounting = accounting;
        this.action = action;
        // Its rule would otherwise be called before the scheduler refuses it.
        if (context.worker().failures().hasEditFailed(action, Action::createFailureKey)) {
            refusal = EditFailures.REFUSAL;
            action.skipRule();
        }
    }

    @Override
    public ResourceSet getResources() {
        return action.getResources();
    }

    @Override
    protected long getArrivalNanos() {
        return action.arrivalNanos;
    }

    @Override
    protected long getAgeOnArrivalNanos() {
        return TimeUnit.MILLISECONDS.toNanos(action.request.ageMillis());
    }

    @Override
    boolean isInHotArea() {
        return action.isInHotArea;
    }

    @Override
    WorkClass getWorkClass() {
        return admission.selectWorkClass(action);
    }

    @Override
    protected WorkClass getResumptionClass() {
        // Hundreds of large edits can wait for one lease, and must not then run ahead of all small ones.
        return getWorkClass() == WorkClass.LARGE ? WorkClass.LARGE : WorkClass.RESUMED;
    }

    /** Behind an expired edit the deadline counts from the arrival, so that a backlog's deadlines do not add up. */
    void onDequeued(ActionTask predecessor) {
        if (Refusals.UNAVAILABLE.equals(predecessor.refusal)) {
            backdateWait(action.arrivalNanos);
        }
    }

    @Override
    protected void onFirstDispatch() {
        super.onFirstDispatch();
        if (!action.isRuleSkipped()) {
            refusal = admission.findRefusal(action);
            if (refusal != null) {
                action.skipRule();
            }
        }
    }

    @Override
    public void chargeLoads(Lease lease) {
        int byteCount = lease.takeUnchargedBytes();
        if (byteCount != 0) {
            action.cost.addLoad(lease.getResourceId().equals(ResourceId.ofPlayer(getPlayerId())), byteCount);
        }
    }

    @Override
    public void recordDelta(ResourceDelta delta, long previousBlockVersion, int byteCount) {
        if (action.request.needsDeltas()) {
            deltas.addDelta(new CommittedDelta(delta, previousBlockVersion), byteCount);
        }
    }

    @Override
    public void onCommitted(Commit commit) {
        accounting.onFinished(action);
        super.onCommitted(commit);
    }

    @Override
    public void onAborted() {
        accounting.onFinished(action);
        super.onAborted();
    }

    /** The resend of an edit that has an outcome needs only the player record. */
    @Override
    protected boolean tryReduceResources() {
        if (action.isRuleSkipped()) {
            return false;
        }
        PlayerRecord player = findPlayerRecord();
        if (player != null && action.request.sequenceNumber() <= player.getLastSequenceNumber()) {
            action.skipRule();
            return true;
        }
        return action.tryPostponeDeclarations();
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        if (refusal != null
                || (!outcome.equals(EditFailures.REFUSAL) && getResources().size() == 1)) {
            return false;
        }
        refusal = outcome;
        action.skipRule();
        return true;
    }

    @Override
    protected Object createFailureKey() {
        return action.createFailureKey();
    }

    @Override
    protected boolean tryExecute() {
        PlayerRecord player = getPlayerRecord();
        long sequenceNumber = action.request.sequenceNumber();
        if (action.request.epoch() != player.getEpoch() || action.request.clientId() != player.getClientId()) {
            commitSuperseded();
        } else if (sequenceNumber <= player.getLastSequenceNumber()) {
            repeatOutcome(player.findOutcome(sequenceNumber).orElse(null), player.getReply(sequenceNumber));
        } else if (sequenceNumber > player.getLastSequenceNumber() + 1) {
            onAborted();
        } else if (refusal != null) {
            commitOutcome(player, new ArrayList<>(), refusal, getWorker().loop().getMonotonicNanos());
        } else if (action.isRuleSkipped()) {
            // The outcome was uncommitted and has been discarded, so the rule must run after all.
            action.restoreRule();
            return false;
        } else if (action.request.preconditions().originRefusal().isPresent() || isFromBeforeTeleport(player)) {
            commitOutcome(
                    player,
                    new ArrayList<>(),
                    action.request.preconditions().originRefusal().orElse(Teleport.STALE_POSITION),
                    getWorker().loop().getMonotonicNanos());
        } else if (action.isPastDeadline(getWorker().lockSession().getDeadlineClock())) {
            commitOutcome(
                    player,
                    new ArrayList<>(),
                    Refusals.PAST_DEADLINE,
                    getWorker().loop().getMonotonicNanos());
        } else {
            return tryRunRule(player);
        }
        return true;
    }

    private boolean isFromBeforeTeleport(PlayerRecord player) {
        Teleport teleport = player.findPendingTeleport();
        return teleport != null
                && !teleport.destination().equals(action.request.actor().position());
    }

    private void repeatOutcome(@Nullable Outcome outcome, byte[] reply) {
        commitRead(commit -> outcome == null
                ? new PlayerReply.OutcomeUnknown(requestId)
                : new PlayerReply.Completed(
                        requestId, outcome, commit.position(), 0, 0, Optional.empty(), List.of(), List.of(), reply));
    }

    private boolean tryRunRule(PlayerRecord player) {
        switch (action.executeRule()) {
            case ExecutionResult.Applied applied -> {
                accounting.onApplied(action, applied);
                output = applied.output();
                commitOutcome(player, applied.changes(), Outcome.SAVED, action.getEndNanos());
            }
            case ExecutionResult.Rejected(String reason, boolean isFault) -> {
                if (isFault) {
                    accounting.onFault(action, reason);
                }
                commitOutcome(
                        player, new ArrayList<>(), new Outcome(Outcome.Status.REJECTED, reason), action.getEndNanos());
            }
            case ExecutionResult.Deferred() -> onAborted();
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    private void commitOutcome(PlayerRecord player, List<ResourceChange> changes, Outcome outcome, long nowNanos) {
        PlayerRequest.Edit request = action.request;
        ResourceChange.applyMutation(changes, player, new Mutation.RecordOutcome(request.sequenceNumber(), outcome));
        if (output.reply().length > 0) {
            ResourceChange.applyMutation(
                    changes, player, new Mutation.RecordReply(request.sequenceNumber(), output.reply()));
        }
        BlockPosition playerPosition = request.actor().position();
        if (!playerPosition.equals(player.getPosition().orElse(null))) {
            player.getPosition().ifPresent(previous -> accounting.onPlayerMoved(action, previous));
            ResourceChange.applyMutation(changes, player, new Mutation.SetPosition(playerPosition));
        }
        executionNanos = nowNanos;
        int lockWaitMicros = WorkerTrace.toMicros(nowNanos - action.arrivalNanos);
        boolean isTraced = WorkerTrace.isSampled(getPlayerId(), request.sequenceNumber());
        commitChanges(changes, request.sequenceNumber(), request.actionId(), commit -> {
            getWorker().metrics().countEdit(outcome);
            return new PlayerReply.Completed(
                    requestId,
                    outcome,
                    commit.position(),
                    lockWaitMicros,
                    extraCost,
                    isTraced ? Optional.of(createTrace(commit)) : Optional.empty(),
                    deltas.getDeltas(),
                    deltas.getSummaries(),
                    output.reply());
        });
        extraCost = accounting.chargeCost(action, nowNanos);
    }

    private WorkerTrace createTrace(Commit commit) {
        long queueEndNanos = hasWaited() ? getWaitStartNanos() : executionNanos;
        return new WorkerTrace(
                WorkerTrace.toMicros(queueEndNanos - action.arrivalNanos),
                Math.max(hasWaited() ? 1 : 0, WorkerTrace.toMicros(executionNanos - queueEndNanos)),
                WorkerTrace.toMicros(commit.closeNanos() - executionNanos),
                WorkerTrace.toMicros(commit.submitNanos() - commit.closeNanos()),
                WorkerTrace.toMicros(commit.commitNanos() - commit.submitNanos()));
    }
}
