package dev.wildhearth.worker.machine;

import dev.wildhearth.engine.BlockUpdate;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.Outcome;
import java.util.List;

/** One run of a block's rule. If that is rejected, the step commits only the removal or postponement of the update. */
final class BlockUpdateStep extends ScheduledStep {
    /** Block updates are counted as the steps of machines with this label. */
    private static final String METRICS_LABEL = "block_update";

    private final ChunkVisit visit;
    private final BlockUpdate update;
    private PreparedEdit edit;
    private boolean isRejected;
    private boolean isFinished;

    BlockUpdateStep(ChunkVisit visit, BlockUpdate update, boolean isIsolated) {
        super(
                visit.worker,
                visit.context,
                visit.getChunkId(),
                visit.worker.loop().getMonotonicNanos());
        this.visit = visit;
        this.update = update;
        edit = update.prepareRun(isIsolated);
    }

    @Override
    public ResourceSet getResources() {
        return edit.getResources();
    }

    @Override
    protected Object createFailureKey() {
        return List.of(BlockUpdateStep.class, visit.getChunkId(), update.getRuleId(), isRejected);
    }

    @Override
    StepBudgets.Payer getPayer(long ownerId) {
        return visit.getPayer();
    }

    @Override
    long getExpectedOwnerId() {
        return 0;
    }

    @Override
    Object getSource() {
        return visit.getChunkId();
    }

    /** The update stays due, and the visit has scheduled the next one. */
    @Override
    void skipStep() {
        getMetrics().skipped().increment();
        finishStep();
    }

    @Override
    boolean tryRunStep() {
        switch (visit.runUpdate(edit)) {
            case ExecutionResult.Applied applied
            when applied.isIdle() -> getMetrics().idle().increment();
            case ExecutionResult.Applied applied -> commitChanges(applied, update.getRuleId(), 0);
            case ExecutionResult.Rejected rejected -> {
                // A notification leaves no trace while an update is pending, so no edit may precede the removal,
                // and the removal's commit guards all that the rule has read.
                if (tryPrepareRejection(rejected.isFault(), edit.getResources())) {
                    return tryRunStep();
                }
                onAborted();
            }
            case ExecutionResult.Deferred() -> {
                getMetrics().skipped().increment();
                visit.onStepDeferred();
            }
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        finishStep();
        return true;
    }

    /** Unavailable resources are no fault of the rule, so the update stays due. */
    @Override
    protected boolean tryRefuse(Outcome outcome) {
        return !Refusals.isUnavailability(outcome)
                && tryPrepareRejection(
                        true,
                        worker.engine().prepareEmptyEdit(visit.getChunkId()).getResources());
    }

    @Override
    void onSaved() {
        (isRejected ? getMetrics().rejected() : getMetrics().saved()).increment();
    }

    @Override
    public void onAborted() {
        getMetrics().failed().increment();
        visit.retryLater();
        finishStep();
    }

    private boolean tryPrepareRejection(boolean isFault, ResourceSet resources) {
        if (isRejected) {
            return false;
        }
        isRejected = true;
        edit = update.prepareRejection(isFault, resources);
        return true;
    }

    /** The next tick's updates do not wait for the commit, which can take longer than a tick. */
    private void finishStep() {
        if (!isFinished) {
            isFinished = true;
            visit.onStepFinished();
        }
    }

    @Override
    WorkerMetrics.MachineMetrics getMetrics() {
        return worker.metrics().getMachineMetrics(METRICS_LABEL);
    }
}
