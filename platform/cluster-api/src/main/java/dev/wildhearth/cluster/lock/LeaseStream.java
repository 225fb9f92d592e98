package dev.wildhearth.cluster.lock;

import dev.wildhearth.cluster.lock.LeaseProtocol.RequestBatch;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The worker's end of one session's {@link LeaseProtocol}: batches and resends requests, and delivers each event once. */
final class LeaseStream {
    private static final int MAX_QUEUED_IMAGE_COUNT = 64;

    private final long processId;
    private final SessionId sessionId;
    private final Consumer<LeaseProtocol.Request> sender;
    private final LockSession.Listener listener;

    /** Resource id and token of each request that is in no batch yet. The worker's cache limit bounds it. */
    private final LongArrayFIFOQueue queuedRequests = new LongArrayFIFOQueue();

    /** These leave once, with the next batch. */
    private final List<CarriedImage> queuedImages = new ArrayList<>();

    private final Deque<RequestBatch> unappliedBatches = new ArrayDeque<>();

    /** Tokens whose early revocation was delivered, until their release is applied. */
    private final LongSet revokedTokens = new LongOpenHashSet();

    private long lastRequestBatch;
    private long receivedEventBatch;
    private long acknowledgedEventBatch;

    LeaseStream(
            long processId,
            SessionId sessionId,
            Consumer<LeaseProtocol.Request> sender,
            LockSession.Listener listener) {
        this.processId = processId;
        this.sessionId = sessionId;
        this.sender = sender;
        this.listener = listener;
    }

    SessionId getSessionId() {
        return sessionId;
    }

    void queueRequest(ResourceId resourceId, long token) {
        queuedRequests.enqueue(resourceId.value());
        queuedRequests.enqueue(token);
    }

    void queueImage(CarriedImage image) {
        if (queuedImages.size() < MAX_QUEUED_IMAGE_COUNT) {
            queuedImages.add(image);
        }
    }

    void sendQueuedRequests() {
        while (!queuedRequests.isEmpty() && unappliedBatches.size() < LeaseProtocol.MAX_UNAPPLIED_BATCHES) {
            sendBatch();
        }
    }

    /** Acknowledges the events that no request batch has acknowledged. */
    void acknowledgeEvents() {
        if (acknowledgedEventBatch < receivedEventBatch && unappliedBatches.isEmpty()) {
            sendBatch();
        }
    }

    void resumeSession() {
        sender.accept(new LeaseProtocol.Resume(
                processId, sessionId, receivedEventBatch, lastRequestBatch - unappliedBatches.size()));
        unappliedBatches.forEach(sender);
    }

    void handleResponse(LeaseProtocol.Response response) {
        switch (response) {
            case LeaseProtocol.EventBatch events -> deliverEvents(events, List.of());
            case LeaseProtocol.EventsWithImages message -> deliverEvents(message.events(), message.handovers());
            case LeaseProtocol.BatchApplied applied -> discardBatches(applied.number());
            case LeaseProtocol.EarlyRevocations revocations -> deliverRevocations(revocations);
        }
    }

    private void deliverRevocations(LeaseProtocol.EarlyRevocations revocations) {
        for (int index = 0; index < revocations.tokens().length; index++) {
            long token = revocations.tokens()[index];
            if (revokedTokens.add(token)) {
                listener.onRevocationRequested(
                        new ResourceId(revocations.resourceIds()[index]), new FencingToken(token));
            }
        }
    }

    private void sendBatch() {
        int requestCount = Math.min(queuedRequests.size() / 2, LeaseProtocol.MAX_BATCH_REQUESTS);
        long[] resourceIds = new long[requestCount];
        long[] tokens = new long[requestCount];
        for (int index = 0; index < requestCount; index++) {
            resourceIds[index] = queuedRequests.dequeueLong();
            tokens[index] = queuedRequests.dequeueLong();
        }
        var batch = new RequestBatch(++lastRequestBatch, receivedEventBatch, resourceIds, tokens);
        acknowledgedEventBatch = receivedEventBatch;
        unappliedBatches.add(batch);
        sender.accept(
                queuedImages.isEmpty()
                        ? batch
                        : new LeaseProtocol.RequestsWithImages(batch, List.copyOf(queuedImages)));
        queuedImages.clear();
    }

    private void discardBatches(long appliedNumber) {
        while (!unappliedBatches.isEmpty() && unappliedBatches.getFirst().number() <= appliedNumber) {
            for (long token : unappliedBatches.removeFirst().tokens()) {
                revokedTokens.remove(token);
            }
        }
        sendQueuedRequests();
    }

    private void deliverEvents(LeaseProtocol.EventBatch events, List<LeaseProtocol.Handover> handovers) {
        if (events.number() <= receivedEventBatch) {
            return;
        }
        if (events.number() != receivedEventBatch + 1) {
            throw new IllegalStateException("gap in lease events: sessionId=%d number=%d receivedEventBatch=%d"
                    .formatted(sessionId.value(), events.number(), receivedEventBatch));
        }
        receivedEventBatch++;
        var remainingHandovers = new ArrayDeque<>(handovers);
        for (int index = 0; index < events.kinds().length; index++) {
            var resourceId = new ResourceId(events.resourceIds()[index]);
            var token = new FencingToken(events.tokens()[index]);
            byte kind = events.kinds()[index];
            boolean hasWaiters = kind == LeaseProtocol.GRANTED_WITH_WAITERS;
            if (!remainingHandovers.isEmpty() && remainingHandovers.getFirst().eventIndex() == index) {
                listener.onLeaseHandedOver(
                        resourceId,
                        token,
                        hasWaiters,
                        remainingHandovers.removeFirst().image());
            } else if (kind != LeaseProtocol.REVOCATION_REQUESTED) {
                listener.onLeaseGranted(resourceId, token, hasWaiters);
            } else if (!revokedTokens.contains(token.value())) {
                listener.onRevocationRequested(resourceId, token);
            }
        }
    }
}
