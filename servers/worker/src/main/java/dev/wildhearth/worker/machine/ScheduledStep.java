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

    /** The step's messages are published from {@code chunkId}, and its latency counts from {@code dueNanos}. */
    ScheduledStep(WorkerContext worker, StepContext context, ResourceId chunkId, long dueNanos) {
        this.worker = worker;
        this.context = context;
        this.chunkId = chunkId;
        this.dueNanos = dueNanos;
    }

    abstract WorkerMetrics.MachineMetrics getMetrics();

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
    }
}
