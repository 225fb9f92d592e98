package dev.wildhearth.gateway.routing;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends players' requests to the workers that own their areas, in batches.
 *
 * <p>A worker can keep its session and yet complete nothing for this gateway, when a partition separates it from the
 * gateway or from the commit log. Such a worker is suspended for a while, and the next live one substitutes for it.
 * Timeouts are counted in checks, so that a pause of this process does not count against workers.
 */
public final class RequestRouter {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRouter.class);
    private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

    /** Longer than a session term, because an expiry moves a worker's areas more cheaply than substitution does. */
    private static final int STALL_TIMEOUT_CHECKS = 10;

    private static final int SUSPENSION_CHECKS = 20;

    /** While answers are slow, fewer batches save both sides processor time, and add little to an edit's latency. */
    private static final int BATCHES_PER_ROUND_TRIP = 8;

    private static final long MAX_BATCH_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

    private final ActiveContent content = new ActiveContent();
    private final NodeContext context;
    private final PlacementView placement;
    private final RoutingMode mode;
    private final DeadlineClock deadlineClock;
    private final Duration batchInterval;
    private final Pacer flushPacer;
    private final Map<NodeId, WorkerLink> links = new LinkedHashMap<>();
    private final List<WorkerLink> unflushedLinks = new ArrayList<>();

    /** The queues that have requests. Each is at its {@code busyIndex}. */
    private final List<RequestQueue> busyQueues = new ArrayList<>();

    private final Long2ObjectMap<PendingRequest> requestsByKey = new Long2ObjectOpenHashMap<>(4096);
    private final Metrics.Counter resendCounter;
    private final IsolationDetector isolation;
    private final OutageDetector outage = new OutageDetector();

    /** Keeps the compiler from removing the reads that only load the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    private long lastRequestKey;

    private boolean hasSuspendedWorker;
    private boolean hasPingedSinceCheck;

    /** {@code onIsolated} runs when {@link #isIsolated} becomes true. */
    public RequestRouter(
            NodeContext context,
            PlacementView placement,
            RoutingMode mode,
            Duration batchInterval,
            Runnable onIsolated) {
        isolation = new IsolationDetector(
                placement, context.topology(), workerId -> getLink(workerId).sendPing(), onIsolated);
        this.mode = mode;
        deadlineClock = new DeadlineClock(context.loop());
        this.context = context;
        this.placement = placement;
        this.batchInterval = batchInterval;
        flushPacer = new Pacer(context.loop(), batchInterval, this::flushLinks).withName("gateway_batch");
        resendCounter =
                context.metrics().getCounter("gateway_resends_total", "Requests that were sent to a worker again");
        placement.addListener(this::handlePlacementChange);
        context.loop().scheduleRepeating(CHECK_PERIOD, this::checkProgress);
    }

    public RequestQueue createQueue() {
        return new RequestQueue(this);
    }

    public ActiveContent getContent() {
        return content;
    }

    /** Returns this gateway's estimate of the workers' clock, which the reply to a login has set at the latest. */
    public DeadlineClock getDeadlineClock() {
        return deadlineClock;
    }

    /** Returns whether this gateway is cut off from the cluster. */
    public boolean isIsolated() {
        return isolation.isIsolated();
    }

    public List<NodeId> listConnectedWorkers() {
        return links.entrySet().stream()
                .filter(entry -> entry.getValue().isConnected())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Describes an outage in which requests wait and none is saved. */
    public Optional<String> findProblem() {
        return outage.findProblem(requestsByKey.size());
    }

    /** Returns the lower median of the queueing delays of the workers that this gateway uses. */
    public long computeMedianDelayNanos() {
        long[] delays = links.values().stream()
                .filter(WorkerLink::isInUse)
                .mapToLong(WorkerLink::getQueueDelayNanos)
                .sorted()
                .toArray();
        return delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
    }

    /** Like unanswered requests, unanswered pings show that this gateway is cut off. */
    void pingWorkers() {
        hasPingedSinceCheck = true;
        links.values().forEach(WorkerLink::sendPing);
    }

    /** Requires recent calls of {@link #pingWorkers}. */
    boolean hasWorkerWithAllPartitions() {
        return links.values().stream().anyMatch(WorkerLink::reachesAllPartitions);
    }

    IsolationDetector getIsolationDetector() {
        return isolation;
    }

    NodeContext getContext() {
        return context;
    }

    /** A substitute, like a worker that was drawn at random, must not return a request to the area's owner. */
    boolean allowsRedirect(ResourceId chunkId) {
        return mode == RoutingMode.PLACEMENT
                && !(hasSuspendedWorker
                        && findOwner(chunkId)
                                .filter(ownerId -> getLink(ownerId).suspendedCheckCount > 0)
                                .isPresent());
    }

    void markBusy(RequestQueue queue) {
        if (queue.busyIndex < 0) {
            queue.busyIndex = busyQueues.size();
            busyQueues.add(queue);
        }
    }

    void markIdle(RequestQueue queue) {
        if (queue.busyIndex >= 0) {
            RequestQueue last = busyQueues.getLast();
            busyQueues.set(queue.busyIndex, last);
            busyQueues.removeLast();
            last.busyIndex = queue.busyIndex;
            queue.busyIndex = -1;
        }
    }

    void registerRequest(PendingRequest request) {
        request.key = ++lastRequestKey;
        requestsByKey.put(request.key, request);
    }

    void unregisterRequest(PendingRequest request) {
        requestsByKey.remove(request.key);
    }

    /** Returns whether the request of {@code transmission} is pending, and has been requeued since. */
    boolean isSuperseded(PlayerRequest transmission) {
        PendingRequest request = findRequest(transmission.requestId());
        return request != null && request.currentRequestId != transmission.requestId();
    }

    void countResend() {
        resendCounter.increment();
    }

    /** Returns the owner of {@code chunkId} or its substitute, unless no worker is live. */
    @Nullable
    WorkerLink selectWorker(ResourceId chunkId) {
        NodeId ownerId = findOwner(chunkId).orElse(null);
        if (ownerId == null) {
            return null;
        }
        WorkerLink owner = getLink(ownerId);
        if (owner.suspendedCheckCount > 0) {
            List<NodeId> workers = placement.getLiveWorkers();
            int ownerIndex = workers.indexOf(ownerId);
            for (int distance = 1; distance < workers.size(); distance++) {
                WorkerLink substitute = getLink(workers.get((ownerIndex + distance) % workers.size()));
                if (substitute.suspendedCheckCount == 0) {
                    return substitute;
                }
            }
        }
        return owner;
    }

    void requestFlush(WorkerLink link) {
        unflushedLinks.add(link);
        flushPacer.requestRun();
    }

    /** See {@link PendingRequest#prefetchReply}. */
    void prefetchReplies(List<PlayerReply> replies) {
        for (int pass = 0; pass < PendingRequest.PREFETCH_PASS_COUNT; pass++) {
            for (PlayerReply reply : replies) {
                PendingRequest request = findRequest(reply.requestId());
                prefetchSum += request == null ? 0 : request.prefetchReply(reply, pass);
            }
        }
    }

    private @Nullable PendingRequest findRequest(long requestId) {
        return requestsByKey.get(requestId >>> PendingRequest.TRANSMISSION_BITS);
    }

    void handleReply(PlayerReply reply) {
        outage.recordReply(reply);
        PendingRequest request = findRequest(reply.requestId());
        if (request != null) {
            requireNonNull(request.queue).handleReply(request, reply);
        }
    }

    /** Disconnects {@code link}, and resends the requests that it has not answered. */
    void resetLink(WorkerLink link) {
        link.disconnect();
        busyQueues.forEach(queue -> queue.onLinkFailed(link));
    }

    private Optional<NodeId> findOwner(ResourceId chunkId) {
        if (mode == RoutingMode.PLACEMENT) {
            return placement.findOwner(AreaId.ofChunk(chunkId));
        }
        List<NodeId> workers = placement.getLiveWorkers();
        return workers.isEmpty()
                ? Optional.empty()
                : Optional.of(workers.get(context.random().nextInt(workers.size())));
    }

    private WorkerLink getLink(NodeId workerId) {
        return links.computeIfAbsent(workerId, _ -> new WorkerLink(this, workerId));
    }

    private void flushLinks() {
        flushPacer.setMinInterval(computeBatchInterval());
        unflushedLinks.forEach(WorkerLink::flushBatch);
        unflushedLinks.clear();
    }

    /** Follows the fastest worker in use, so that one slow worker does not delay the requests for the others. */
    private Duration computeBatchInterval() {
        long roundTripNanos = MAX_BATCH_INTERVAL_NANOS * BATCHES_PER_ROUND_TRIP;
        for (WorkerLink link : links.values()) {
            roundTripNanos = Math.min(roundTripNanos, link.getRoundTripNanos());
        }
        return Duration.ofNanos(Math.max(batchInterval.toNanos(), roundTripNanos / BATCHES_PER_ROUND_TRIP));
    }

    private void handlePlacementChange() {
        var departedWorkers = new LinkedHashSet<>(links.keySet());
        placement.getLiveWorkers().forEach(departedWorkers::remove);
        departedWorkers.forEach(
                workerId -> requireNonNull(links.remove(workerId)).close());
        // The handshake with a new worker, whose code is not compiled yet, then precedes its first request.
        placement.getLiveWorkers().stream()
                .filter(workerId -> !links.containsKey(workerId))
                .forEach(workerId -> getLink(workerId).sendPing());
        busyQueues.forEach(RequestQueue::onPlacementChanged);
    }

    /**
     * When most workers stall, the cause is elsewhere, and substitutes would only compete for leases afterwards. A
     * gateway uses few workers, which one partition can cut off, so most of those count only if they are reachable.
     * A worker that is ready substitutes for any number of unreachable ones, and for those of a stale placement.
     */
    private boolean isCommonFailure(List<WorkerLink> failingLinks) {
        long reachableCount =
                failingLinks.stream().filter(WorkerLink::isReachable).count();
        long usedCount = links.values().stream().filter(WorkerLink::isInUse).count();
        boolean isSharedStall = reachableCount > 1 && 2 * reachableCount > usedCount;
        if (links.values().stream().anyMatch(link -> link.isReady() && !failingLinks.contains(link))) {
            return isSharedStall && placement.isConnected();
        }
        return isSharedStall || isMajority(failingLinks);
    }

    private boolean isMajority(List<WorkerLink> workerLinks) {
        return 2 * workerLinks.size() > placement.getLiveWorkers().size();
    }

    private void checkProgress() {
        isolation.checkSilence(!requestsByKey.isEmpty() || hasPingedSinceCheck);
        hasPingedSinceCheck = false;
        outage.checkProgress(!requestsByKey.isEmpty());
        busyQueues.forEach(RequestQueue::checkProgress);
        links.values().forEach(WorkerLink::checkProgress);
        List<WorkerLink> failingLinks = links.values().stream()
                .filter(link -> link.stalledCheckCount >= STALL_TIMEOUT_CHECKS / 2 || link.suspendedCheckCount > 0)
                .toList();
        boolean isCommonFailure = isCommonFailure(failingLinks);
        if (isMajority(failingLinks) || (!failingLinks.isEmpty() && !placement.isConnected())) {
            links.values().stream().filter(link -> !failingLinks.contains(link)).forEach(WorkerLink::sendPing);
        }
        links.forEach((workerId, link) -> {
            if (isCommonFailure) {
                link.stalledCheckCount = 0;
                link.suspendedCheckCount = 0;
            } else if (link.stalledCheckCount >= STALL_TIMEOUT_CHECKS) {
                LOG.warn("suspending a worker that completes no requests: worker={}", workerId);
                link.stalledCheckCount = 0;
                link.suspendedCheckCount = SUSPENSION_CHECKS;
                resetLink(link);
            }
        });
        hasSuspendedWorker = links.values().stream().anyMatch(link -> link.suspendedCheckCount > 0);
    }
}
