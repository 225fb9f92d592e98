package dev.wildhearth.gateway.routing;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One connection's requests. They are sent in order and to one worker at a time, are resent until they have a final
 * reply, and complete in order. A final reply to any transmission counts, because each states a committed fact.
 */
public final class RequestQueue {
    private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(200).toNanos();

    /** Number of the router's checks after which unanswered requests are resent, unless their worker is still running them. */
    private static final int RESEND_TIMEOUT_CHECKS = 16;

    /** More than a connection ever has outstanding. */
    private static final int MAX_WINDOW_SIZE = 256;

    /** After this many checks without a retry, the worker has admitted the requests. */
    private static final int ADMISSION_CHECKS = 3;

    private final RequestRouter router;

    /** The requests at {@code worker}. All of them precede those in {@code unsent}. */
    private final ArrayDeque<PendingRequest> sent = new ArrayDeque<>(4);

    private final ArrayDeque<PendingRequest> unsent = new ArrayDeque<>(4);
    private @Nullable WorkerLink worker;
    private EventLoop.@Nullable Timer backoffTimer;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private int stalledCheckCount;

    /** The player of the requests in {@code sent}. */
    private long playerId;

    /** The limit on {@code sent}. A retry lowers it to the number of requests that the worker has admitted. */
    private int windowSize = MAX_WINDOW_SIZE;

    /** The next increase of a full window without progress. It doubles until a retry, so few requests are refused. */
    private int windowIncrement = 1;

    /** A second limit on {@code sent}, which overload lowers. */
    private int creditCount = Integer.MAX_VALUE;

    /** The index among the router's queues that have requests, or -1. Owned by the router. */
    int busyIndex = -1;

    RequestQueue(RequestRouter router) {
        this.router = router;
    }

    public void addRequest(PendingRequest request) {
        request.queue = this;
        router.registerRequest(request);
        router.markBusy(this);
        unsent.addLast(request);
        sendRequests();
    }

    public int getSentCount() {
        return sent.size();
    }

    /** Loads what {@link #addRequest} uses into the processor's cache. The result is meaningless. */
    public int prefetchQueues() {
        return sent.size() + unsent.size();
    }

    /** Returns the queueing delay of the worker that had the latest requests. */
    public long getWorkerDelayNanos() {
        return worker == null ? 0 : worker.getQueueDelayNanos();
    }

    /** Limits the requests at workers. A higher limit takes effect at the next reply. */
    public void setCreditCount(int requestCount) {
        creditCount = requestCount;
    }

    /** Abandons all requests. Those that were sent may still run. */
    public void close() {
        cancelBackoff();
        sent.forEach(router::unregisterRequest);
        unsent.forEach(router::unregisterRequest);
        sent.clear();
        unsent.clear();
        router.markIdle(this);
    }

    void handleReply(PendingRequest request, PlayerReply reply) {
        boolean isCurrent = reply.requestId() == request.currentRequestId;
        if (reply instanceof PlayerReply.Retry) {
            if (isCurrent) {
                requeueFrom(request);
                windowSize = Math.max(1, sent.size());
                windowIncrement = 1;
                if (sent.isEmpty()) {
                    resendAfterBackoff();
                }
            }
        } else if (reply instanceof PlayerReply.Redirect redirect) {
            if (isCurrent) {
                request.anchorChunk = redirect.anchorChunk();
                request.isRedirected = true;
                requeueFrom(request);
                sendRequests();
            }
        } else if (reply instanceof PlayerReply.InquiryResult result) {
            if (isCurrent && !result.isInProgress()) {
                resendAfterBackoff();
            }
        } else if (request.finalReply == null) {
            request.finalReply = reply;
            router.getIsolationDetector().resetSilence();
            completeRequests();
            sendRequests();
        }
    }

    void onLinkFailed(WorkerLink link) {
        if (link.equals(worker) && !sent.isEmpty()) {
            markUnansweredRequests();
            resendAfterBackoff();
        }
    }

    /** Resends at once if the worker has left. One that merely lost an area still answers, which is faster. */
    void onPlacementChanged() {
        if (worker != null && !worker.isLive()) {
            worker = null;
            cancelBackoff();
            markUnansweredRequests();
            requeueSentRequests();
        }
        sendRequests();
    }

    void checkProgress() {
        if (!sent.isEmpty() && ++stalledCheckCount % RESEND_TIMEOUT_CHECKS == 0) {
            handleResendTimeout(sent.getFirst());
        } else if (stalledCheckCount >= ADMISSION_CHECKS && sent.size() >= windowSize) {
            windowSize = Math.min(MAX_WINDOW_SIZE, windowSize + windowIncrement);
            windowIncrement = Math.min(MAX_WINDOW_SIZE, 2 * windowIncrement);
            sendRequests();
        }
    }

    /** A resend to a worker that still has the requests would only add to its backlog, so that worker is asked first. */
    private void handleResendTimeout(PendingRequest first) {
        if (worker != null && worker.equals(router.selectWorker(first.anchorChunk))) {
            worker.send(new PlayerRequest.Inquiry(first.currentRequestId, playerId));
        } else {
            markUnansweredRequests();
            resendAfterBackoff();
        }
    }

    private void sendRequests() {
        while (backoffTimer == null && !unsent.isEmpty() && sent.size() < Math.min(windowSize, creditCount)) {
            WorkerLink target = router.selectWorker(unsent.getFirst().anchorChunk);
            if (target == null || (!sent.isEmpty() && !target.equals(worker))) {
                return;
            }
            worker = target;
            PendingRequest request = unsent.removeFirst();
            sent.addLast(request);
            int transmission = request.transmissionCount++ & ((1 << PendingRequest.TRANSMISSION_BITS) - 1);
            request.currentRequestId = (request.key << PendingRequest.TRANSMISSION_BITS) | transmission;
            PlayerRequest message = request.createRequest(
                    request.currentRequestId,
                    request.anchorChunk,
                    request.isRedirected || !router.allowsRedirect(request.anchorChunk));
            playerId = message.playerId();
            target.send(message);
        }
    }

    /** Completes the answered prefix. A callback may add requests or close the queue. */
    private void completeRequests() {
        while (true) {
            ArrayDeque<PendingRequest> requests = sent.isEmpty() ? unsent : sent;
            PendingRequest first = requests.peekFirst();
            if (first == null) {
                router.markIdle(this);
                return;
            }
            if (first.finalReply == null) {
                return;
            }
            requests.removeFirst();
            router.unregisterRequest(first);
            backoffNanos = MIN_BACKOFF_NANOS;
            windowSize = Math.min(MAX_WINDOW_SIZE, windowSize + 1);
            stalledCheckCount = 0;
            first.onFinalReply(first.finalReply);
        }
    }

    private void markUnansweredRequests() {
        sent.forEach(request -> request.wasUnanswered = true);
    }

    private void resendAfterBackoff() {
        requeueSentRequests();
        NodeContext context = router.getContext();
        long delayNanos = context.random().nextLong(backoffNanos / 2, backoffNanos);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        backoffTimer = context.loop().schedule(Duration.ofNanos(delayNanos), () -> {
            backoffTimer = null;
            sendRequests();
        });
    }

    private void requeueSentRequests() {
        stalledCheckCount = 0;
        while (!sent.isEmpty()) {
            requeueLastRequest();
        }
    }

    /** Requeues {@code request} and its successors. The worker still has its predecessors. */
    private void requeueFrom(PendingRequest request) {
        while (request.currentRequestId != 0) {
            requeueLastRequest();
        }
    }

    private void requeueLastRequest() {
        PendingRequest request = sent.removeLast();
        request.currentRequestId = 0;
        unsent.addFirst(request);
        router.countResend();
    }

    private void cancelBackoff() {
        if (backoffTimer != null) {
            backoffTimer.cancel();
            backoffTimer = null;
        }
    }
}
