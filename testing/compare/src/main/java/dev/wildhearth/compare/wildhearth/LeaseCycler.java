package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.cluster.lock.LockClient;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.compare.load.ChunkRange;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One lock session that acquires its chunks in rotation and releases each as soon as it is granted.
 *
 * <p>A release has no answer of its own. Requests take effect in order, so the grant of the acquisition that follows
 * a release confirms it, and ends the operation.
 */
final class LeaseCycler implements LockSession.Listener {
    private static final Duration RENEWAL_CHECK_PERIOD = Duration.ofMillis(50);

    private final NodeContext context;
    private final ChunkRange chunks;
    private final LockSession session;
    private final CompletableFuture<SessionId> opening = new CompletableFuture<>();
    private Optional<Run> run = Optional.empty();
    private long requestCount;
    private long grantCount;
    private long lastToken;

    /**
     * One load level.
     *
     * @param sentNanos send times by request number, modulo twice {@code outstandingCount}
     */
    private record Run(
            long firstRequestNumber,
            int outstandingCount,
            long[] sentNanos,
            MeasurementWindow window,
            MeasurementWindow.Recorder recorder,
            CompletableFuture<Long> completion) {
        int getIndex(long requestNumber) {
            return Math.floorMod(requestNumber, sentNanos.length);
        }
    }

    /** Must be called on the event loop. A wrong answer throws there. */
    LeaseCycler(NodeContext context, ChunkRange chunks) {
        this.context = context;
        this.chunks = chunks;
        session = new LockClient(context, this);
        context.loop().scheduleRepeating(RENEWAL_CHECK_PERIOD, session::renewIfDue);
    }

    void awaitSession() {
        opening.join();
    }

    /** Returns the number of grants since the session opened, once {@code window} has ended and all have arrived. */
    CompletableFuture<Long> applyLoad(int outstandingCount, MeasurementWindow window) {
        var completion = new CompletableFuture<Long>();
        context.loop().execute(() -> {
            var newRun = new Run(
                    requestCount,
                    outstandingCount,
                    new long[2 * outstandingCount],
                    window,
                    window.createRecorder(),
                    completion);
            run = Optional.of(newRun);
            for (int index = 0; index < outstandingCount; index++) {
                acquireNextLease(newRun, System.nanoTime());
            }
        });
        return completion;
    }

    @Override
    public void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters) {
        if (!resourceId.equals(getChunkId(grantCount)) || token.value() <= lastToken || hasWaiters) {
            throw new IllegalStateException(
                    "wrong grant: resourceId=%s expectedId=%s token=%d lastToken=%d hasWaiters=%b"
                            .formatted(resourceId, getChunkId(grantCount), token.value(), lastToken, hasWaiters));
        }
        lastToken = token.value();
        Run current = run.orElseThrow();
        long nowNanos = System.nanoTime();
        long releasedNumber = grantCount++ - current.outstandingCount();
        if (releasedNumber >= current.firstRequestNumber()) {
            current.recorder().recordOperations(1, current.sentNanos()[current.getIndex(releasedNumber)], nowNanos);
        }
        session.releaseLease(resourceId, token);
        if (!current.window().hasEnded(nowNanos)) {
            acquireNextLease(current, nowNanos);
        } else if (grantCount == requestCount) {
            current.completion().complete(grantCount);
        }
    }

    @Override
    public void onSessionOpened(SessionId sessionId) {
        opening.complete(sessionId);
    }

    @Override
    public void onSessionExpired() {
        throw new IllegalStateException("session expired: nodeId=" + context.nodeId());
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        throw new IllegalStateException("an uncontended lease was revoked: resourceId=" + resourceId);
    }

    @Override
    public void onSessionRenewed() {}

    @Override
    public void onProbeConfirmed(long probeNumber) {}

    private void acquireNextLease(Run current, long nowNanos) {
        current.sentNanos()[current.getIndex(requestCount)] = nowNanos;
        session.acquireLease(getChunkId(requestCount++));
    }

    private ResourceId getChunkId(long requestNumber) {
        return ChunkLayout.getChunkId(Workload.LEASE_GRANTS, chunks.getCyclic(requestNumber));
    }
}
