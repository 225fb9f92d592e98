package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;

/** All state that depends on one lock-service session. When that expires, the worker drops this object whole. */
final class Session {
    final EditScheduler scheduler;
    final LeaseTable leases;
    final LeasePrefetcher prefetcher;
    final CommitPipeline pipeline;
    final PlayerQueues players;
    final ChunkLookahead lookahead;
    final RuleRunner rules;
    final PlayerBudgets budgets;
    final LoadTracker load = new LoadTracker();
    final LargeEditLimiter largeEdits = new LargeEditLimiter();

    private final EditRouter router;
    private final PlayerTask.Context playerContext;
    private final ActionTask.Context actionContext;
    private final MachineStep.Context machineContext;

    Session(Services services, SessionId sessionId) {
        scheduler = new EditScheduler(services, this::isPaused, largeEdits);
        leases = scheduler.getLeases();
        pipeline = new CommitPipeline(services, leases);
        prefetcher = new LeasePrefetcher(leases);
        players = new PlayerQueues(services, scheduler, prefetcher);
        rules = new RuleRunner(services.engine(), services.loop(), leases, load, sessionId);
        budgets = new PlayerBudgets(services.settings().limits().playerCostPerSecond());
        router = new EditRouter(services.nodeId(), services.loop(), services.placement(), leases, load);
        lookahead = new ChunkLookahead(services.world(), leases, router);
        playerContext = new PlayerTask.Context(players, leases, pipeline, services.metrics());
        actionContext = new ActionTask.Context(
                services.loop(), rules, router, lookahead, largeEdits, budgets, services.faults());
        machineContext =
                new MachineStep.Context(services.loop(), rules, pipeline, services.suspensions(), services.metrics());
    }

    PlayerTask createTask(PlayerRequest request, GatewayConnection gateway, long arrivalNanos) {
        return request instanceof PlayerRequest.Edit edit
                ? new ActionTask(playerContext, actionContext, edit, gateway, arrivalNanos)
                : new ConnectionTask(playerContext, rules.getEngine(), request, gateway);
    }

    void startMachineStep(ScheduledMachine machine, long tick, long dueNanos) {
        scheduler.scheduleEdit(new MachineStep(machineContext, machine, tick, dueNanos), PendingEdit.Priority.MACHINE);
    }

    void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        leases.onRevocationRequested(resourceId, token);
        router.onRevocationRequested(resourceId);
        lookahead.onRevocationRequested(resourceId);
        pipeline.expediteRelease(resourceId);
    }

    void abortEdits() {
        scheduler.abortEdits();
        pipeline.abortBatches();
        players.abortRequests();
    }

    private boolean isPaused() {
        return pipeline.isFull()
                || !rules.hasUniqueItemIds()
                || !leases.getCache().tryMakeRoom();
    }
}
