package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.worker.scheduling.EditScheduler;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Admits players' requests, and passes each player's to the scheduler one at a time. The others wait here without
 * pins, so a later edit never holds what an earlier one needs. While the first waits for a resource, their leases are
 * requested too, so that the handovers and reads overlap.
 */
final class PlayerQueues implements PlayerTask.Backlog {
    private static final int BACKLOG_PREFETCH_COUNT = 32;

    /** The first request of each queue is in the scheduler or in {@link #deferredRequests}. */
    private final Long2ObjectMap<ArrayDeque<PlayerTask>> queuesByPlayer = new Long2ObjectOpenHashMap<>();

    private final ArrayDeque<PlayerTask> deferredRequests = new ArrayDeque<>();

    /** The players with a queue whose early rule call was slow. No budget charges such calls until the edit has run. */
    private final LongSet slowPlayerIds = new LongOpenHashSet();

    private final WorkerContext worker;
    private final EditScheduler scheduler;
    private final RequestPrefetcher prefetcher;
    private final AdmissionPolicy admission;
    private int queuedCount;

    PlayerQueues(
            WorkerContext worker, EditScheduler scheduler, RequestPrefetcher prefetcher, AdmissionPolicy admission) {
        this.admission = admission;
        this.worker = worker;
        this.scheduler = scheduler;
        this.prefetcher = prefetcher;
    }

    void admitRequest(PlayerTask task) {
        ArrayDeque<PlayerTask> queue = queuesByPlayer.get(task.getPlayerId());
        if (task instanceof ActionTask edit
                && (queue == null
                        ? tryRedirect(edit, admission.findRemoteHotChunk(edit.action))
                        : tryMergeResend(queue, edit))) {
            return;
        }
        if (queuedCount >= worker.settings().maxQueuedRequests()) {
            task.onAborted();
            return;
        }
        changeQueuedCount(task, 1);
        if (queue == null) {
            queue = new ArrayDeque<>(2);
            queuesByPlayer.put(task.getPlayerId(), queue);
        }
        queue.add(task);
        if (queue.size() > 1) {
            if (queue.getFirst().hasWaited()) {
                requestResources(task);
            }
            return;
        }
        deferredRequests.add(task);
        if (worker.settings().execution() == WorkerSettings.Execution.ON_ARRIVAL) {
            scheduleDeferredRequests();
        }
    }

    void scheduleDeferredRequests() {
        for (PlayerTask task = deferredRequests.poll(); task != null; task = deferredRequests.poll()) {
            scheduler.scheduleEdit(task, task.getWorkClass());
        }
    }

    /**
     * Starts the player's next request, now that the first has left the scheduler. A backlog for an area that has moved
     * goes back to the gateway, since each of its edits would take a lease from the new owner. One from a closed
     * connection is dropped, since it would compete with its own resend.
     */
    @Override
    public void advanceQueue(long playerId) {
        ArrayDeque<PlayerTask> queue = queuesByPlayer.get(playerId);
        PlayerTask predecessor = queue.removeFirst();
        changeQueuedCount(predecessor, -1);
        while (queue.peekFirst() instanceof ActionTask next && next.isOrphaned()) {
            changeQueuedCount(queue.removeFirst(), -1);
        }
        if (queue.peekFirst() instanceof ActionTask next
                && tryRedirect(next, admission.findRedirectTarget(next.action))) {
            queue.stream().skip(1).forEach(PlayerTask::onAborted);
            queue.forEach(task -> changeQueuedCount(task, -1));
            queue.clear();
        }
        if (queue.isEmpty()) {
            queuesByPlayer.remove(playerId);
            slowPlayerIds.remove(playerId);
            return;
        }
        PlayerTask successor = queue.getFirst();
        if (predecessor instanceof ActionTask previous && successor instanceof ActionTask next) {
            next.onDequeued(previous);
        }
        scheduler.scheduleSuccessor(successor, successor.getWorkClass());
    }

    /** Loads the player's next requests and their resources into the CPU cache, which they left while queued. */
    @Override
    public void prefetchBacklog(long playerId) {
        ArrayDeque<PlayerTask> queue = queuesByPlayer.get(playerId);
        if (queue.size() == 1) {
            return;
        }
        var tasks = new ArrayList<PlayerTask>(BACKLOG_PREFETCH_COUNT);
        for (Iterator<PlayerTask> iterator = queue.iterator();
                iterator.hasNext() && tasks.size() < BACKLOG_PREFETCH_COUNT; ) {
            PlayerTask task = iterator.next();
            task.isPrefetchedInBacklog = true;
            tasks.add(task);
        }
        prefetcher.prefetchTasks(tasks);
    }

    /** Is called when the player's first request begins to wait for a resource. */
    @Override
    public void requestBacklogResources(long playerId) {
        queuesByPlayer.get(playerId).stream().skip(1).forEach(this::requestResources);
    }

    boolean hasRequest(long playerId) {
        return queuesByPlayer.containsKey(playerId);
    }

    boolean isEmpty() {
        return queuedCount == 0;
    }

    /** Aborts the requests that are not in the scheduler. */
    void abortRequests() {
        deferredRequests.forEach(PlayerTask::onAborted);
        queuesByPlayer.values().forEach(queue -> queue.stream().skip(1).forEach(PlayerTask::onAborted));
    }

    private void changeQueuedCount(PlayerTask task, int countChange) {
        queuedCount += countChange;
        if (task instanceof ActionTask edit) {
            admission.recordQueueChange(edit.action, countChange);
        }
    }

    /** A resend takes the position of its original, so that timeouts do not lengthen the queue that caused them. */
    private static boolean tryMergeResend(ArrayDeque<PlayerTask> queue, ActionTask task) {
        PlayerRequest.Edit request = task.action.request;
        if (queue.getLast() instanceof ActionTask last
                && request.sequenceNumber() > last.action.request.sequenceNumber()) {
            return false;
        }
        for (PlayerTask queued : queue) {
            if (queued instanceof ActionTask original
                    && request.sequenceNumber() == original.action.request.sequenceNumber()
                    && request.epoch() == original.action.request.epoch()) {
                original.adoptResend(task);
                return true;
            }
        }
        return false;
    }

    private static boolean tryRedirect(ActionTask task, @Nullable ResourceId targetChunk) {
        if (targetChunk != null) {
            task.sendRedirect(targetChunk);
        }
        return targetChunk != null;
    }

    private void requestResources(PlayerTask task) {
        if (!task.hasRequestedResources
                && !slowPlayerIds.contains(task.getPlayerId())
                && (!(task instanceof ActionTask edit) || admission.mayRequestResourcesEarly(edit.action))) {
            scheduler.requestResources(task.getResources());
        }
        task.hasRequestedResources = true;
        if (task instanceof ActionTask edit && edit.action.cost.exceedsRuleTimeBudget()) {
            slowPlayerIds.add(task.getPlayerId());
        }
    }
}
