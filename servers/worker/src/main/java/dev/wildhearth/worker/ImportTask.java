package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.ImportProtocol;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ImportEdit;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.commit.BatchedEdit;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.imports.ChunkImport;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The import of one chunk, which is leased, fenced and committed like any other edit. It replies exactly once. */
final class ImportTask extends PendingEdit implements BatchedEdit {
    private final RuleRunner rules;
    private final CommitPipeline pipeline;
    private final ChunkImport chunk;
    private final ImportEdit edit;
    private final Consumer<ImportProtocol.Reply> responder;
    private ImportProtocol.Reply abortReply = new ImportProtocol.Retry("edit was aborted");
    private ChunkImport.@Nullable Receipt receipt;
    private boolean hasReplied;

    ImportTask(
            RuleRunner rules,
            CommitPipeline pipeline,
            ChunkImport chunk,
            long runId,
            Consumer<ImportProtocol.Reply> responder) {
        this.rules = rules;
        this.pipeline = pipeline;
        this.chunk = chunk;
        this.responder = responder;
        edit = new ImportEdit(rules.getEngine(), chunk, runId);
    }

    @Override
    public ResourceSet getResources() {
        return edit.getEdit().getResources();
    }

    @Override
    protected Object createFailureKey() {
        return List.of(ImportTask.class, chunk.importId(), chunk.chunkId());
    }

    /** Nearly every chunk waits for its lease, which must not give it precedence over players' edits. */
    @Override
    protected WorkClass getResumptionClass() {
        return WorkClass.LARGE;
    }

    @Override
    protected boolean tryExecute() {
        switch (rules.executeEdit(edit.getEdit(), chunk.chunkId())) {
            case ExecutionResult.Applied applied -> commitChanges(applied.changes());
            case ExecutionResult.Rejected rejected -> sendReply(createRejection(rejected.reason()));
            case ExecutionResult.Deferred() ->
                sendReply(new ImportProtocol.Retry(
                        "an unfinished undo pauses the chunk, or plug-ins are changing: chunk=" + chunk.chunkId()));
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        abortReply = outcome.status() == Outcome.Status.REJECTED
                ? createRejection(outcome.reason())
                : new ImportProtocol.Retry(outcome.reason());
        return false;
    }

    /** A player who needs the lease closes the batch early. */
    @Override
    public boolean isDelayed() {
        return false;
    }

    @Override
    public void onCommitted(Commit commit) {
        sendReply(new ImportProtocol.Committed(List.of(requireNonNull(receipt))));
    }

    @Override
    public void onAborted() {
        sendReply(abortReply);
    }

    private ImportProtocol.Rejected createRejection(String reason) {
        return new ImportProtocol.Rejected(reason + " chunk=" + chunk.chunkId());
    }

    /** An edit that fails after it has joined a batch is aborted twice. */
    private void sendReply(ImportProtocol.Reply reply) {
        if (!hasReplied) {
            hasReplied = true;
            responder.accept(reply);
        }
    }

    /** A repetition has no changes, but its reply also waits until the receipt that it has read is committed. */
    private void commitChanges(List<ResourceChange> changes) {
        receipt = edit.finishRun(changes);
        pipeline.addEdit(
                this,
                changes,
                new ResourceDelta.Cause(
                        0, pipeline.getNextEditNumber(), ResourceDelta.Cause.IMPORT_RULE_ID, changes.size()));
    }
}
