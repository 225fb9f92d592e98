package dev.wildhearth.gateway.routing;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connection to one live worker, the next batch for it, and the evidence on whether it completes requests. */
final class WorkerLink implements ConnectionHandler<EditProtocol.Replies> {
    private static final int MAX_BATCH_REQUESTS = 1024;
    private static final int MAX_BATCH_PAYLOAD_BYTES = 1 << 20;

    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    private static final int PING_DELAY_CHECKS = 4;
    private static final int RECENT_CHECKS = 8;

    /** The state that this many replies change fits the second-level cache. */
    private static final int PREFETCHED_REPLY_COUNT = 32;

    /** Consecutive checks in which requests were waiting and the worker neither completed one nor answered a ping. */
    int stalledCheckCount;

    /** Remaining checks for which the worker's requests go to a substitute. */
    int suspendedCheckCount;

    // Checks since the last request and since the worker's last message, up to RECENT_CHECKS.
    private int idleCheckCount = RECENT_CHECKS;
    private int silentCheckCount = RECENT_CHECKS;

    /** Remaining checks for which the worker counts as able to commit. */
    private int readyCheckCount;

    private boolean lacksPartition;
    private long queueDelayNanos;

    // One batch at a time is timed, until as many replies have arrived as were outstanding when it left.
    private int timedReplyCount;
    private long timedSendNanos;
    private long roundTripNanos;

    private final RequestRouter router;
    private final NodeId workerId;

    private List<PlayerRequest> batch = new ArrayList<>();
    private @Nullable Connection<EditProtocol.Requests> connection;
    private boolean isLive = true;

    private boolean isFlushRequested;
    private boolean isReconnectDelayed;
    private int unansweredCount;
    private boolean hasSentSinceCheck;
    private boolean hasCompletedSinceCheck;

    /** Whether the current connection has delivered a message. A suspension lasts until it has. */
    private boolean hasAnswered;

    /** Unlike {@link #hasAnswered}, it also counts a worker that reports a stall. */
    private boolean isConnected;

    WorkerLink(RequestRouter router, NodeId workerId) {
        this.router = router;
        this.workerId = workerId;
    }

    boolean isLive() {
        return isLive;
    }

    boolean isConnected() {
        return isConnected;
    }

    /** Returns whether this gateway has recently had requests for the worker. */
    boolean isInUse() {
        return idleCheckCount < RECENT_CHECKS || suspendedCheckCount > 0;
    }

    /** A stalled worker is pinged at every check, so one that is reachable is never silent for long. */
    boolean isReachable() {
        return silentCheckCount < PING_DELAY_CHECKS;
    }

    /** Returns whether the worker has recently answered a ping with {@link EditProtocol.Replies#READY}. */
    boolean isReady() {
        return readyCheckCount > 0;
    }

    boolean reachesAllPartitions() {
        return isReady() && !lacksPartition;
    }

    /** Returns the queueing delay in the worker's latest replies, or 0 if it has been silent for a whole check period. */
    long getQueueDelayNanos() {
        return silentCheckCount > 1 ? 0 : queueDelayNanos;
    }

    /** Returns how long the worker took to answer a recent batch, or {@link Long#MAX_VALUE} if the link is idle. */
    long getRoundTripNanos() {
        return hasSentSinceCheck || isInUse() ? roundTripNanos : Long.MAX_VALUE;
    }

    void sendPing() {
        ensureConnected().send(EditProtocol.Requests.PING);
    }

    void send(PlayerRequest request) {
        if (!isFlushRequested) {
            isFlushRequested = true;
            router.requestFlush(this);
        }
        batch.add(request);
        unansweredCount++;
        hasSentSinceCheck = true;
    }

    /** Follows {@link RequestRouter#requestFlush}. */
    void flushBatch() {
        isFlushRequested = false;
        sendBatch();
    }

    private void sendBatch() {
        if (batch.isEmpty() || isReconnectDelayed) {
            return;
        }

        int startIndex = 0;
        while (startIndex < batch.size() && ensureConnected().isWritable()) {
            int endIndex = findMessageEnd(startIndex);
            ensureConnected().send(new EditProtocol.Requests(batch.subList(startIndex, endIndex)));
            startIndex = endIndex;
        }
        if (startIndex > 0) {
            batch = new ArrayList<>(batch.subList(startIndex, batch.size()));
            if (timedReplyCount <= 0) {
                timedReplyCount = unansweredCount - batch.size();
                timedSendNanos = router.getContext().loop().getMonotonicNanos();
            }
        }
    }

    private void recordReplies(int replyCount) {
        unansweredCount -= replyCount;
        if (timedReplyCount > 0) {
            timedReplyCount -= replyCount;
            if (timedReplyCount <= 0) {
                roundTripNanos = router.getContext().loop().getMonotonicNanos() - timedSendNanos;
            }
        }
    }

    private int findMessageEnd(int startIndex) {
        int maxEndIndex = Math.min(batch.size(), startIndex + MAX_BATCH_REQUESTS);
        int endIndex = startIndex;
        int payloadBytes = 0;
        while (endIndex < maxEndIndex && payloadBytes < MAX_BATCH_PAYLOAD_BYTES) {
            payloadBytes += batch.get(endIndex++) instanceof PlayerRequest.Edit edit ? edit.payload().length : 0;
        }
        return endIndex;
    }

    /** Bounds the batch of an unwritable connection, to which every resend adds a transmission. */
    private void dropResentRequests() {
        int previousSize = batch.size();
        batch.removeIf(router::isSuperseded);
        unansweredCount -= previousSize - batch.size();
    }

    void checkProgress() {
        if (connection != null && connection.pollPartialMessage()) {
            router.getIsolationDetector().recordWorkerMessage(workerId);
            silentCheckCount = 0;
            hasCompletedSinceCheck = true;
        }
        if (connection != null && !connection.isWritable()) {
            dropResentRequests();
        }
        readyCheckCount = Math.max(0, readyCheckCount - 1);
        idleCheckCount = unansweredCount > 0 || hasSentSinceCheck ? 0 : Math.min(idleCheckCount + 1, RECENT_CHECKS);
        silentCheckCount = Math.min(silentCheckCount + 1, RECENT_CHECKS);
        boolean isStalled = (unansweredCount > 0 || hasSentSinceCheck) && !hasCompletedSinceCheck;
        stalledCheckCount = isStalled ? stalledCheckCount + 1 : 0;
        boolean awaitsFirstAnswer = suspendedCheckCount > 0 && !hasAnswered;
        if (awaitsFirstAnswer
                || (connection == null && !isReconnectDelayed)
                || (stalledCheckCount >= PING_DELAY_CHECKS && connection != null)) {
            sendPing();
        }
        suspendedCheckCount = Math.max(awaitsFirstAnswer ? 1 : 0, suspendedCheckCount - 1);
        hasSentSinceCheck = false;
        hasCompletedSinceCheck = false;
    }

    /** Drops the connection and the unsent batch. */
    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }

        batch.clear();
        hasAnswered = false;
        isConnected = false;
        readyCheckCount = 0;
        unansweredCount = 0;
        timedReplyCount = 0;
        roundTripNanos = 0;
    }

    /** Ends this link, because the worker is no longer live. If it returns, it gets a new link. */
    void close() {
        isLive = false;
        disconnect();
    }

    @Override
    public void onMessage(EditProtocol.Replies message) {
        router.getIsolationDetector().recordWorkerMessage(workerId);
        silentCheckCount = 0;
        isConnected = true;
        if (message.replies().size() == 1 && message.replies().getFirst() instanceof PlayerReply.Content content) {
            router.getContent().replaceContent(content.toGameContent());
            return;
        }
        if (EditProtocol.Replies.STALLED.equals(message)) {
            readyCheckCount = 0;
            return;
        }
        if (message.replies().isEmpty()) {
            readyCheckCount = RECENT_CHECKS;
            lacksPartition = message.lacksPartition();
        }
        hasAnswered = true;
        if (message.deadlineClockMillis() != 0) {
            router.getDeadlineClock().advanceTo(message.deadlineClockMillis());
        }
        queueDelayNanos = TimeUnit.MICROSECONDS.toNanos(message.queueDelayMicros());
        // A worker that answers a ping while it holds requests waits for resources, as its substitute would.
        hasCompletedSinceCheck |= message.replies().isEmpty() && unansweredCount > 0;
        recordReplies(message.replies().size());
        for (int index = 0; index < message.replies().size(); index++) {
            if (index % PREFETCHED_REPLY_COUNT == 0) {
                router.prefetchReplies(message.replies()
                        .subList(index, Math.min(message.replies().size(), index + PREFETCHED_REPLY_COUNT)));
            }
            PlayerReply reply = message.replies().get(index);
            hasCompletedSinceCheck |= !(reply instanceof PlayerReply.Retry
                    || reply instanceof PlayerReply.Redirect
                    || reply instanceof PlayerReply.InquiryResult);
            router.handleReply(reply);
        }
    }

    @Override
    public void onWritable() {
        sendBatch();
    }

    @Override
    public void onClose() {
        connection = null;
        isReconnectDelayed = true;
        router.getContext().loop().schedule(RECONNECT_DELAY, () -> {
            isReconnectDelayed = false;
            sendBatch();
        });
        router.resetLink(this);
    }

    private Connection<EditProtocol.Requests> ensureConnected() {
        if (connection == null) {
            connection = router.getContext().network().connect(workerId, EditProtocol.PROTOCOL, this);
        }
        return connection;
    }
}
