package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.commit.BatchedEdit;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An undo step, which is leased, fenced and committed like any other edit. It replies exactly once. */
final class UndoTask extends PendingEdit implements BatchedEdit {
    private final RuleRunner rules;
    private final CommitPipeline pipeline;
    private final ResourceId anchorChunk;
    private final UndoStep step;
    private final PreparedEdit edit;
    private final Consumer<UndoProtocol.Reply> responder;
    private UndoProtocol.Reply abortReply = new UndoProtocol.Retry("step was aborted");
    private UndoProtocol.@Nullable Reply commitReply;
    private boolean hasReplied;

    UndoTask(RuleRunner rules, CommitPipeline pipeline, UndoStep step, Consumer<UndoProtocol.Reply> responder) {
        this.rules = rules;
        this.pipeline = pipeline;
        this.step = step;
        this.responder = responder;
        anchorChunk = step.selectAnchorChunk();
        edit = rules.getEngine().prepareUndoStep(step);
    }

    @Override
    public ResourceSet getResources() {
        return edit.getResources();
    }

    @Override
    protected Object createFailureKey() {
        return List.of(
                UndoTask.class,
                step.runId(),
                step.effects().stream().map(EditEffect::id).toList());
    }

    @Override
    protected boolean tryExecute() {
        switch (rules.executeEdit(edit, anchorChunk)) {
            case ExecutionResult.Applied applied -> commitChanges(applied.changes());
            case ExecutionResult.Rejected rejected -> sendReply(new UndoProtocol.Rejected(rejected.reason()));
            case ExecutionResult.Deferred() -> onAborted();
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        abortReply = outcome.status() == Outcome.Status.REJECTED
                ? new UndoProtocol.Rejected(outcome.reason())
                : new UndoProtocol.Retry(outcome.reason());
        return false;
    }

    /** Players may be waiting for the leases that the step has taken from other workers. */
    @Override
    public boolean isDelayed() {
        return hasWaited();
    }

    @Override
    public void onCommitted(Commit commit) {
        sendReply(requireNonNull(commitReply));
    }

    @Override
    public void onAborted() {
        sendReply(abortReply);
    }

    /** A step that fails after it has joined a batch is aborted twice. */
    private void sendReply(UndoProtocol.Reply reply) {
        if (!hasReplied) {
            hasReplied = true;
            responder.accept(reply);
        }
    }

    /** A repeated step has no changes, but its reply also waits until the entry that it has read is committed. */
    private void commitChanges(List<ResourceChange> changes) {
        commitReply = new UndoProtocol.Committed(
                JournalEntry.readFrom(requireNonNull(rules.findResource(JournalEntry.RESOURCE_ID))));
        pipeline.addEdit(
                this,
                changes,
                new ResourceDelta.Cause(
                        0, pipeline.getNextEditNumber(), ResourceDelta.Cause.UNDO_RULE_ID, changes.size()));
    }
}
