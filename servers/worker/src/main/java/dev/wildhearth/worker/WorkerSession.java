package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.ImportProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.QueueDelay;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.worker.machine.StepContext;
import dev.wildhearth.worker.machine.StepLimiter;
import dev.wildhearth.worker.player.PlayerService;
import dev.wildhearth.worker.routing.ChunkLookahead;
import dev.wildhearth.worker.routing.EditRouter;
import dev.wildhearth.worker.routing.LoadTracker;
import dev.wildhearth.worker.scheduling.BlockUpdateTimer;
import dev.wildhearth.worker.scheduling.EditScheduler;
import dev.wildhearth.worker.scheduling.EntityTimer;
import dev.wildhearth.worker.scheduling.LargeEditLimiter;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.worker.scheduling.SliceListener;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.imports.ChunkImport;
import dev.wildhearth.world.undo.UndoStep;
import java.time.Duration;
import java.util.function.Consumer;

/** All state that depends on one lock-service session. When that expires, the worker drops this object whole. */
final class WorkerSession implements SliceListener {
    final SessionId sessionId;
    final EditScheduler scheduler;
    final SessionLeases leases;
    final CommitPipeline pipeline;
    final PlayerService players;
    final StepContext stepContext;

    private final LoadTracker load = new LoadTracker();
    private final LargeEditLimiter largeEdits = new LargeEditLimiter();
    private final WorkerContext worker;
    private final RolloutFollower rollout;
    private final RuleRunner rules;
    private final EditRouter router;
    private final ChunkLookahead lookahead;

    /** Since the last load report. */
    private boolean isOverloaded;

    WorkerSession(
            WorkerContext worker,
            BlockUpdateTimer updateTimer,
            EntityTimer entityTimer,
            RolloutFollower rollout,
            SessionId sessionId) {
        this.sessionId = sessionId;
        this.rollout = rollout;
        this.worker = worker;
        scheduler = new EditScheduler(worker, this, largeEdits);
        leases = scheduler.getLeases();
        pipeline = new CommitPipeline(worker, leases);
        rules = new RuleRunner(
                worker.engine(),
                worker.loop(),
                leases,
                load,
                updateTimer,
                entityTimer,
                worker.ruleInputs(),
                worker.suspendedOwners(),
                worker.undoOperation(),
                sessionId);
        router = new EditRouter(worker.nodeId(), worker.loop(), worker.placement(), leases, load);
        lookahead = new ChunkLookahead(worker.world(), leases, router);
        players = new PlayerService(worker, scheduler, pipeline, rules, router, lookahead, largeEdits);
        stepContext = new StepContext(leases, scheduler, rules, pipeline, new StepLimiter(worker));
    }

    /** Returns whether the session has no unique item ids left, so that it runs no edit, and has committed all others. */
    boolean isExhausted() {
        return !rules.hasUniqueItemIds() && pipeline.isEmpty();
    }

    void admitUndoRequest(UndoProtocol.Request request, Consumer<UndoProtocol.Reply> responder) {
        switch (request) {
            case UndoProtocol.RunStep(UndoStep step) ->
                scheduler.scheduleEdit(new UndoTask(rules, pipeline, step, responder), PendingEdit.WorkClass.LARGE);
            case UndoProtocol.ReadContent() ->
                responder.accept(new UndoProtocol.Content(
                        PlayerReply.Content.of(rules.getEngine().getContent())));
        }
    }

    void admitImport(ChunkImport chunk, long runId, Consumer<ImportProtocol.Reply> responder) {
        scheduler.scheduleEdit(new ImportTask(rules, pipeline, chunk, runId, responder), PendingEdit.WorkClass.LARGE);
    }

    void runTick() {
        long nowNanos = worker.loop().getMonotonicNanos();
        isOverloaded |= scheduler.getQueueDelayNanos() > QueueDelay.TARGET_NANOS / 2;
        lookahead.onTick();
        stepContext.limiter().runTick(nowNanos, pipeline.isStalled(nowNanos));
        try {
            players.scheduleDeferredRequests();
            scheduler.checkDeadlines(nowNanos);
        } catch (Throwable e) {
            worker.failures().replaceSession(e);
            return;
        }
        leases.getCache().evictResources(nowNanos);
        scheduler.resumeExecution();
    }

    /** Reports the load of the last {@code period} to the planner. */
    void reportLoad(Duration period) {
        worker.lockSession().reportLoad(load.takeReport(period, isOverloaded));
        isOverloaded = false;
        players.removeIdleBudgets(worker.loop().getMonotonicNanos());
    }

    void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        leases.onRevocationRequested(resourceId, token);
        pipeline.onRevocationRequested(resourceId);
        router.onRevocationRequested(resourceId);
        lookahead.onRevocationRequested(resourceId);
    }

    void abortEdits() {
        scheduler.abortEdits();
        pipeline.abortBatches();
        players.abortRequests();
        stepContext.limiter().close();
    }

    @Override
    public boolean isPaused() {
        return pipeline.isFull()
                || rollout.isPaused()
                || !rules.hasUniqueItemIds()
                || !leases.getCache().tryFreeCapacity();
    }

    @Override
    public boolean isStalled(long nowNanos) {
        return rollout.isPaused() || pipeline.isStalled(nowNanos);
    }

    /** A worker that cannot reach the lock leader does not learn that its session has expired. */
    EditProtocol.Replies selectPingAnswer(long nowNanos) {
        if (!worker.lockSession().isValid() || pipeline.isStalled(nowNanos)) {
            return EditProtocol.Replies.STALLED;
        }
        return worker.resourceReader().getReachability().isComplete()
                ? EditProtocol.Replies.READY
                : EditProtocol.Replies.PARTLY_READY;
    }
}
