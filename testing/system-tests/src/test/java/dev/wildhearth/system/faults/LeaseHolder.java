package dev.wildhearth.system.faults;

import dev.wildhearth.cluster.lock.LockClient;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A lock session that keeps many leases, and times the acquisition of one more on each tick. */
final class LeaseHolder implements LockSession.Listener {
    private static final Duration TICK_PERIOD = Duration.ofMillis(50);

    final CompletableFuture<Integer> initialGrants = new CompletableFuture<>();
    final AtomicLong maxGrantNanos = new AtomicLong();
    final AtomicLong invalidTickCount = new AtomicLong();
    private final LockSession session;
    private final long firstPlayerId;
    private final int leaseCount;
    private int grantCount;
    private long requestNanos;
    private boolean isAwaitingGrant;

    /** Must be called on the event loop. An expiry or a revocation throws there. */
    LeaseHolder(NodeContext context, int leaseCount) {
        this.leaseCount = leaseCount;
        firstPlayerId = 1 + context.nodeId().index() * (leaseCount + 1L);
        session = new LockClient(context, this);
        context.loop().scheduleRepeating(TICK_PERIOD, this::runTick);
    }

    @Override
    public void onSessionOpened(SessionId sessionId) {
        for (int offset = 1; offset <= leaseCount; offset++) {
            session.acquireLease(ResourceId.ofPlayer(firstPlayerId + offset));
        }
    }

    @Override
    public void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters) {
        if (isAwaitingGrant) {
            isAwaitingGrant = false;
            maxGrantNanos.accumulateAndGet(System.nanoTime() - requestNanos, Math::max);
            session.releaseLease(resourceId, token);
        } else if (++grantCount == leaseCount) {
            initialGrants.complete(grantCount);
        }
    }

    @Override
    public void onSessionExpired() {
        throw new IllegalStateException("session expired: firstPlayerId=" + firstPlayerId);
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        throw new IllegalStateException("an uncontended lease was revoked: resourceId=" + resourceId);
    }

    @Override
    public void onSessionRenewed() {}

    @Override
    public void onProbeConfirmed(long probeNumber) {}

    private void runTick() {
        session.renewIfDue();
        if (initialGrants.isDone() && !session.isValid()) {
            invalidTickCount.incrementAndGet();
        }
        if (initialGrants.isDone() && !isAwaitingGrant) {
            isAwaitingGrant = true;
            requestNanos = System.nanoTime();
            session.acquireLease(ResourceId.ofPlayer(firstPlayerId));
        }
    }
}
