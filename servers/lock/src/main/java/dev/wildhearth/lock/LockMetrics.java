package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.SessionEndReason;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.ResourceId;

/** A lock replica's metrics. The counters observe the state only while it leads, so their sum counts no event twice. */
final class LockMetrics implements LockState.Observer {
    private final Metrics.Gauge leases;
    private final Metrics.Gauge waiters;
    private final Metrics.Gauge sessions;
    private final Metrics.Gauge lastToken;
    private final Metrics.Counter expiredSessions;
    private final Metrics.Counter requests;
    private final Metrics.Counter grants;
    private final Metrics.Counter revocations;

    LockMetrics(Metrics metrics) {
        leases = metrics.getGauge("lock_outstanding_leases", "Leases held by open sessions");
        waiters = metrics.getGauge("lock_waiters", "Queued acquisitions of open sessions");
        sessions = metrics.getGauge("lock_sessions", "Open sessions");
        lastToken = metrics.getGauge("lock_last_token", "The highest fencing token that was granted");
        expiredSessions = metrics.getCounter("lock_expired_sessions_total", "Sessions expired as leader");
        requests = metrics.getCounter("lock_requests_total", "Acquire and release requests committed as leader");
        grants = metrics.getCounter("lock_grants_total", "Leases granted as leader");
        revocations = metrics.getCounter("lock_revocations_total", "Revocations requested as leader");
    }

    void updateGauges(LockState state) {
        SessionTable table = state.sessions;
        lastToken.set(state.leases.getLastToken());
        leases.set(table.countLeases());
        waiters.set(table.getSessions().stream()
                .mapToLong(session -> session.waitCount)
                .sum());
        sessions.set(table.getSessions().size());
    }

    @Override
    public void onLeasesGranted(long grantCount) {
        grants.add(grantCount);
    }

    @Override
    public void onSessionEnded(SessionId sessionId, SessionEndReason reason) {
        if (reason == SessionEndReason.EXPIRED) {
            expiredSessions.increment();
        }
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId) {
        revocations.increment();
    }

    @Override
    public void onCommandApplied(LockCommand command) {
        if (command instanceof LockCommand.ApplyRequests applied) {
            requests.add(applied.batch().tokens().length);
        }
    }
}
