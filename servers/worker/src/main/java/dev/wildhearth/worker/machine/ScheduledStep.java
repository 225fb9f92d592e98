package dev.wildhearth.worker.machine;

import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.RuleOutput;
import dev.wildhearth.worker.commit.BatchedEdit;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;

/** An edit that no player has sent: the step of a machine or an entity, or a block update. */
abstract class ScheduledStep extends PendingEdit implements BatchedEdit {
    final WorkerContext worker;
    final StepContext context;
    private final ResourceId chunkId;
    private final long dueNanos;
    private RuleOutput output = RuleOutput.NONE;
    private boolean wasAdmitted;
    private long logBytes;

    /** The step's messages are published from {@code chunkId}, and its latency counts from {@code dueNanos}. */
    ScheduledStep(WorkerContext worker, StepContext context, ResourceId chunkId, long dueNanos) {
        this.worker = worker;
        this.context = context;
        this.chunkId = chunkId;
        this.dueNanos = dueNanos;
    }

    abstract WorkerMetrics.MachineMetrics getMetrics();

    /** Returns who pays if the step's owner is {@code ownerId}, which may be 0. */
    abstract StepBudgets.Payer getPayer(long ownerId);

    /** Returns the owner as far as it is known before the step runs, or 0. */
    abstract long getExpectedOwnerId();

    /** Returns a value that is equal for all steps of one machine or entity, and for all block updates of one chunk. */
    abstract Object getSource();

    /** Like {@link #tryExecute}, for an admitted step. */
    abstract boolean tryRunStep();

    /** Ends or postpones a step that was not admitted. */
    abstract void skipStep();

    @Override
    protected final boolean tryExecute() {
        wasAdmitted =
                context.limiter().tryAdmit(chunkId, getPayer(getExpectedOwnerId()), wasAdmitted ? null : getSource());
        if (wasAdmitted) {
            return tryRunStep();
        }
        skipStep();
        return true;
    }

    @Override
    public final void recordDelta(ResourceDelta delta, long previousBlockVersion, int byteCount) {
        logBytes += byteCount;
        context.limiter().stores.addDelta(chunkId, delta.resourceId(), byteCount);
    }

    /** Is called once the changes are committed, and the messages published. */
    abstract void onSaved();

    @Override
    public final boolean isDelayed() {
        return false;
    }

    @Override
    public final RuleOutput getOutput() {
        return output;
    }

    @Override
    public final void onCommitted(Commit commit) {
        context.limiter().stores.onStepCommitted(commit.position());
        worker.messages().publishMessages(chunkId, commit.position(), output.messages());
        getMetrics().latency().recordNanos(commit.commitNanos() - dueNanos);
        onSaved();
    }

    /** {@code ownerId} is the player to whom the audit trail attributes the step, or 0. */
    final void commitChanges(ExecutionResult.Applied applied, int ruleId, long ownerId) {
        output = applied.output();
        CommitPipeline pipeline = context.pipeline();
        pipeline.addEdit(
                this,
                applied.changes(),
                new ResourceDelta.Cause(
                        0,
                        pipeline.getNextEditNumber(),
                        ruleId,
                        applied.changes().size(),
                        ownerId));
        context.limiter().budgets.chargeBytes(getPayer(ownerId), logBytes);
    }
}
