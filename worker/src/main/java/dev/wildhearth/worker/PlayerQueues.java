package dev.wildhearth.worker;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;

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
    private final Services services;
    private final EditScheduler scheduler;
    private final LeasePrefetcher prefetcher;
    private int queuedCount;

    PlayerQueues(Services services, EditScheduler scheduler, LeasePrefetcher prefetcher) {
        this.services = services;
        this.scheduler = scheduler;
        this.prefetcher = prefetcher;
    }

    void admitRequest(PlayerTask task) {
        ArrayDeque<PlayerTask> queue = queuesByPlayer.get(task.getPlayerId());
        if (queue == null ? task.tryRedirectToCrowd() : tryMergeResend(queue, task)) {
            return;
        }
        int limit = services.settings().maxQueuedRequests();
        // A crowd can fill only half of the queue, which leaves room for the rest of the world.
        if (queuedCount >= (task.isInHotArea() ? limit / 2 : limit)) {
            task.onAborted();
            return;
        }
        queuedCount++;
        if (queue == null) {
            queue = new ArrayDeque<>(2);
            queuesByPlayer.put(task.getPlayerId(), queue);
        }
        queue.add(task);
        if (queue.size() > 1) {
            if (queue.getFirst().waitStartNanos != 0) {
                requestResources(task);
            }
            return;
        }
        deferredRequests.add(task);
        if (services.settings().execution() == WorkerSettings.Execution.ON_ARRIVAL) {
            scheduleDeferredRequests();
        }
    }

    void scheduleDeferredRequests() {
        for (PlayerTask task = deferredRequests.poll(); task != null; task = deferredRequests.poll()) {
            scheduler.scheduleEdit(task, task.getPriority());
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
        queuedCount--;
        while (queue.peekFirst() instanceof ActionTask next && next.isOrphaned()) {
            queue.removeFirst();
            queuedCount--;
        }
        if (!queue.isEmpty()
                && (queue.getFirst().tryRedirectToOwner() || queue.getFirst().tryRedirectToCrowd())) {
            queue.stream().skip(1).forEach(PlayerTask::onAborted);
            queuedCount -= queue.size();
            queue.clear();
        }
        if (queue.isEmpty()) {
            queuesByPlayer.remove(playerId);
        } else {

            queue.getFirst().onDequeued(predecessor);
            scheduler.scheduleSuccessor(queue.getFirst(), queue.getFirst().getPriority(), predecessor.wasSlow());
        }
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
        prefetcher.prefetchLeases(tasks);
    }

    /** Is called when the player's first request begins to wait for a resource. */
    @Override
    public void requestBacklogResources(long playerId) {
        queuesByPlayer.get(playerId).stream().skip(1).forEach(this::requestResources);
    }

    boolean isEmpty() {
        return queuedCount == 0;
    }

    /** Aborts the requests that are not in the scheduler. */
    void abortRequests() {
        deferredRequests.forEach(PlayerTask::onAborted);
        queuesByPlayer.values().forEach(queue -> queue.stream().skip(1).forEach(PlayerTask::onAborted));
    }

    /** A resend takes the position of its original, so that timeouts do not lengthen the queue that caused them. */
    private static boolean tryMergeResend(ArrayDeque<PlayerTask> queue, PlayerTask task) {
        if (!task.followsEdit(queue.getLast())) {
            for (PlayerTask original : queue) {
                if (task.isSameEdit(original)) {
                    original.adoptResend(task);
                    return true;
                }
            }
        }
        return false;
    }

    private void requestResources(PlayerTask task) {
        if (!task.hasRequestedResources && task.mayRequestResourcesEarly()) {
            scheduler.requestResources(task.getResources());
        }
        task.hasRequestedResources = true;
    }
}
