package dev.wildhearth.worker.machine;

import dev.wildhearth.engine.BlockUpdate;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.engine.RuleOutput;
import dev.wildhearth.worker.commit.BatchedEdit;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;

/** One run of a block's rule. If that is rejected, the step commits only the removal or postponement of the update. */
final class BlockUpdateStep extends PendingEdit implements BatchedEdit {
    /** Block updates are counted as the steps of machines with this label. */
    private static final String METRICS_LABEL = "block_update";

    private final ChunkVisit visit;
    private final BlockUpdate update;
    private final long startNanos;
    private PreparedEdit edit;
    private RuleOutput output = RuleOutput.NONE;
    private boolean isRejected;
    private boolean isFinished;

    BlockUpdateStep(ChunkVisit visit, BlockUpdate update, boolean isIsolated) {
        this.visit = visit;
        this.update = update;
        startNanos = visit.worker.loop().getMonotonicNanos();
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
    protected boolean tryExecute() {
        switch (visit.context.rules().executeEdit(edit, visit.getChunkId())) {
            case ExecutionResult.Applied applied
            when applied.isIdle() -> getMetrics().idle().increment();
            case ExecutionResult.Applied applied -> commitChanges(applied);
            case ExecutionResult.Rejected rejected -> {
                // A notification leaves no trace while an update is pending, so no edit may precede the removal, and
                // the
                // removal's commit guards all that the rule has read.
                if (tryPrepareRejection(rejected.isFault(), edit.getResources())) {
                    return tryExecute();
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
                        visit.worker
                                .engine()
                                .prepareEmptyEdit(visit.getChunkId())
                                .getResources());
    }

    @Override
    public boolean isDelayed() {
        return false;
    }

    @Override
    public RuleOutput getOutput() {
        return output;
    }

    @Override
    public void onCommitted(Commit commit) {
        visit.worker.messages().publishMessages(visit.getChunkId(), commit.position(), output.messages());
        getMetrics().latency().recordNanos(commit.commitNanos() - startNanos);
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

    private void commitChanges(ExecutionResult.Applied applied) {
        output = applied.output();
        CommitPipeline pipeline = visit.context.pipeline();
        pipeline.addEdit(
                this,
                applied.changes(),
                new ResourceDelta.Cause(
                        0,
                        pipeline.getNextEditNumber(),
                        update.getRuleId(),
                        applied.changes().size()));
    }

    /** The next tick's updates do not wait for the commit, which can take longer than a tick. */
    private void finishStep() {
        if (!isFinished) {
            isFinished = true;
            visit.onStepFinished();
        }
    }

    private WorkerMetrics.MachineMetrics getMetrics() {
        return visit.worker.metrics().getMachineMetrics(METRICS_LABEL);
    }
}
