package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LockClient;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A worker that only holds leases. It fails the test if an event is repeated, unrequested or out of order. */
final class RecordingWorker implements LockSession.Listener {
    final NodeId nodeId;
    final LockSession session;
    final EventLoop.Timer tickTimer;
    final List<SessionId> sessionIds = new ArrayList<>();
    final Map<ResourceId, FencingToken> leases = new LinkedHashMap<>();
    final Set<ResourceId> awaitedResources = new LinkedHashSet<>();

    /** The held resources that another session waits for. */
    final Set<ResourceId> revokedResources = new LinkedHashSet<>();

    /** Runs after each grant and renewal, the only events that can make a lease usable. */
    Runnable onLeaseUsable = () -> {};

    boolean isOpen;
    long grantCount;
    long confirmedProbeNumber;

    private final Set<FencingToken> revokedTokens = new HashSet<>();
    private long lastToken;

    RecordingWorker(NodeContext context) {
        nodeId = context.nodeId();
        session = new LockClient(context, this);
        tickTimer = context.loop().scheduleRepeating(Duration.ofMillis(50), session::renewIfDue);
    }

    void acquireLease(ResourceId resourceId) {
        awaitedResources.add(resourceId);
        session.acquireLease(resourceId);
    }

    void releaseLease(ResourceId resourceId) {
        revokedResources.remove(resourceId);
        session.releaseLease(resourceId, requireNonNull(leases.remove(resourceId)));
    }

    @Override
    public void onSessionOpened(SessionId sessionId) {
        assertThat(isOpen).isFalse();
        assertThat(sessionIds).allMatch(earlierId -> earlierId.value() < sessionId.value());
        isOpen = true;
        sessionIds.add(sessionId);
    }

    @Override
    public void onSessionExpired() {
        assertThat(isOpen).isTrue();
        isOpen = false;
        leases.clear();
        awaitedResources.clear();
        revokedResources.clear();
    }

    @Override
    public void onSessionRenewed() {
        assertThat(isOpen).isTrue();
        onLeaseUsable.run();
    }

    @Override
    public void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters) {
        if (!awaitedResources.remove(resourceId) || token.value() <= lastToken) {
            throw new AssertionError("unrequested or stale grant: resourceId=%s token=%s lastToken=%d"
                    .formatted(resourceId, token, lastToken));
        }
        lastToken = token.value();
        leases.put(resourceId, token);
        grantCount++;
        if (hasWaiters) {
            onRevocationRequested(resourceId, token);
        }
        onLeaseUsable.run();
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        assertThat(token.value()).as("a revocation follows its grant").isLessThanOrEqualTo(lastToken);
        assertThat(revokedTokens.add(token)).as("first revocation of %s", token).isTrue();
        if (token.equals(leases.get(resourceId))) {
            revokedResources.add(resourceId);
        }
    }

    @Override
    public void onProbeConfirmed(long probeNumber) {
        assertThat(probeNumber).isGreaterThan(confirmedProbeNumber);
        confirmedProbeNumber = probeNumber;
    }
}
