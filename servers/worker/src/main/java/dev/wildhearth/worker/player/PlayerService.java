package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.routing.ChunkLookahead;
import dev.wildhearth.worker.routing.EditRouter;
import dev.wildhearth.worker.scheduling.EditScheduler;
import dev.wildhearth.worker.scheduling.LargeEditLimiter;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Serves the gateways' requests in one session. */
public final class PlayerService {
    private static final int REQUESTS_PER_PREFETCH = 24;

    private final WorkerContext worker;
    private final RuleRunner rules;
    private final EditRouter router;
    private final PlayerBudgets budgets;

    /** For spawn, login and logout rules. It is separate, so that costly edits do not keep their player out. */
    private final PlayerBudgets sessionBudgets;

    private final RuleTimeBudget timeBudget;
    private final AdmissionPolicy admission;
    private final ActionAccounting accounting;
    private final RequestPrefetcher prefetcher;
    private final PlayerQueues queues;
    private final PlayerTask.Context taskContext;
    private final LongSupplier queueDelayNanos;

    public PlayerService(
            WorkerContext worker,
            EditScheduler scheduler,
            CommitPipeline pipeline,
            RuleRunner rules,
            EditRouter router,
            ChunkLookahead lookahead,
            LargeEditLimiter largeEdits) {
        this.worker = worker;
        this.rules = rules;
        this.router = router;
        queueDelayNanos = scheduler::getQueueDelayNanos;
        budgets = new PlayerBudgets(worker.settings().limits().playerCostPerSecond());
        sessionBudgets = new PlayerBudgets(worker.settings().limits().playerCostPerSecond());
        timeBudget = new RuleTimeBudget(worker.loop());
        admission = new AdmissionPolicy(worker, router, largeEdits, budgets);
        accounting = new ActionAccounting(worker, router, lookahead, largeEdits, budgets);
        prefetcher = new RequestPrefetcher(scheduler.getLeases());
        queues = new PlayerQueues(worker, scheduler, prefetcher, admission);
        taskContext = new PlayerTask.Context(worker, queues, scheduler.getLeases(), pipeline);
    }

    public void admitRequests(List<PlayerRequest> requests, GatewayConnection gateway) {
        try {
            admitMessage(requests, gateway);
        } catch (Throwable e) {
            worker.failures().replaceSession(e);
            // The gateway ignores a second reply to those that were admitted.
            requests.forEach(request -> gateway.sendReply(new PlayerReply.Retry(request.requestId())));
        }
    }

    private void admitMessage(List<PlayerRequest> requests, GatewayConnection gateway) {
        gateway.setQueueDelaySource(queueDelayNanos);
        long nowNanos = worker.loop().getMonotonicNanos();
        var tasks = new ArrayList<PlayerTask>();
        var firstTasks = new ArrayList<PlayerTask>();
        for (PlayerRequest request : requests) {
            if (request instanceof PlayerRequest.Inquiry(long requestId, long playerId)) {
                admitTasks(tasks, firstTasks);
                gateway.sendReply(new PlayerReply.InquiryResult(requestId, hasRequestInProgress(playerId)));
                continue;
            }
            PlayerTask task = createTask(request, gateway, nowNanos);
            // A hot area's edits stay undecoded until they are admitted, and a player's later edits until dispatch.
            if (!task.isInHotArea() && (tasks.isEmpty() || tasks.getLast().getPlayerId() != task.getPlayerId())) {
                firstTasks.add(task);
            }
            tasks.add(task);
            if (firstTasks.size() == REQUESTS_PER_PREFETCH) {
                admitTasks(tasks, firstTasks);
            }
        }
        admitTasks(tasks, firstTasks);
    }

    public void scheduleDeferredRequests() {
        queues.scheduleDeferredRequests();
    }

    public void removeIdleBudgets(long nowNanos) {
        budgets.removeIdlePlayers(nowNanos);
        sessionBudgets.removeIdlePlayers(nowNanos);
    }

    /** Returns whether every admitted request has run. */
    public boolean isEmpty() {
        return queues.isEmpty();
    }

    /** Aborts the requests that are not in the scheduler. */
    public void abortRequests() {
        queues.abortRequests();
    }

    /** A request that has left the queue guards the player's record until its batch is answered. */
    private boolean hasRequestInProgress(long playerId) {
        Lease lease = taskContext.leases().findLease(ResourceId.ofPlayer(playerId));
        return queues.hasRequest(playerId) || (lease != null && lease.getUncommittedBatchNumber() != 0);
    }

    private PlayerTask createTask(PlayerRequest request, GatewayConnection gateway, long arrivalNanos) {
        if (request instanceof PlayerRequest.Edit edit) {
            var action = new Action(
                    rules,
                    worker.loop(),
                    timeBudget,
                    worker.failures(),
                    edit,
                    arrivalNanos,
                    router.isHot(edit.anchorChunk()));
            return new ActionTask(taskContext, admission, accounting, action, gateway);
        }
        if (request instanceof PlayerRequest.Erase erase) {
            return new ErasureTask(taskContext, rules, erase, gateway);
        }
        if (request instanceof PlayerRequest.SetBan ban) {
            return new BanTask(taskContext, ban, gateway);
        }
        return new ConnectionTask(taskContext, rules, sessionBudgets, request, gateway);
    }

    private void admitTasks(List<PlayerTask> tasks, List<PlayerTask> firstTasks) {
        prefetcher.prefetchTasks(firstTasks);
        tasks.forEach(queues::admitRequest);
        firstTasks.clear();
        tasks.clear();
    }
}
