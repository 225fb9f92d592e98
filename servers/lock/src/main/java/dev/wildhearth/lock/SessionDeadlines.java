package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, within one leadership term, which sessions are renewed and which expire.
 *
 * <p>A session expires only after a whole term without a renewal on two clocks. The monotonic clock keeps leases
 * exclusive. The quorum clock advances only while a majority keeps confirming this leader, so time in which the leader
 * was paused or isolated, and no worker could renew, does not count against the workers.
 *
 * <p>A long silence is recorded in the log, so that a new leader continues the count. The next renewal is answered only after
 * the reset of that record has committed. The wait for an unanswered revocation is recorded too.
 *
 * <p>The exception to the whole term is a session whose worker has exited, according to the {@link ExitDetector} of a majority. A firewall can
 * forge that evidence. Fencing tokens then still protect the data, and the limit on early expiries protects the cluster.
 */
final class SessionDeadlines {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionDeadlines.class);

    /** A longer gap between two confirmations advances the quorum clock by only this much. */
    private static final long MAX_CONFIRMATION_GAP_NANOS =
            Duration.ofMillis(150).toNanos();

    /**
     * A new leader's quorum clock stops for up to this long, plus the time per session, while most workers have not renewed.
     * That happens when a partition or a restart has closed their connections, and all of them reconnect at once.
     */
    private static final long RECONNECT_GRACE_NANOS = Duration.ofMillis(500).toNanos();

    private static final long RECONNECT_GRACE_NANOS_PER_SESSION =
            Duration.ofMillis(50).toNanos();

    /** Limit on the sum of one session's leases, queued acquisitions and unacknowledged events. */
    private static final int MAX_SESSION_ENTRIES = 8_000_000;

    /** Within one term, one session in this many may expire early, and at least one. */
    private static final int SESSIONS_PER_EARLY_EXPIRY = 4;

    /** Silence is recorded in steps of this fraction of a term, which is two renewal intervals. */
    private static final int SILENCE_RECORDS_PER_TERM = 4;

    private static final class Deadline {
        long monotonicNanos;
        long quorumNanos;

        /** The silence that a later leader may find in the log, or 0 once its reset has committed. */
        long recordedSilenceNanos;

        /** While the reset is uncommitted, the worker waits for the leader, so the session does not expire. */
        boolean isResetPending;

        /** The token of the oldest lease with an unanswered revocation, or 0. */
        long revokedToken;

        /** The quorum time at which {@link #revokedToken} took its value. */
        long revokedAtQuorumNanos;

        /** The wait for {@link #revokedToken} that a later leader may find in the log. */
        long recordedRevocationWaitNanos;

        /** Once set, the expiry may commit at any time, so no renewal may be answered. */
        boolean isExpiryDecided;

        /** The replicas that have reported the worker's exit since the last renewal. */
        final Set<NodeId> exitReporters = new HashSet<>();

        boolean isExitConfirmed;
        int unreachablePartitionCount;
    }

    private final LockState state;
    private final long revocationTimeoutNanos;
    private final Map<SessionId, Deadline> deadlines = new HashMap<>();

    /** The sessions of earlier leadership terms that have not been renewed in this one. */
    private final Set<SessionId> inheritedSessions = new HashSet<>();

    /** For each early expiry of the last term, the monotonic time at which it stops counting. */
    private final List<Long> earlyExpiryEndNanos = new ArrayList<>();

    private long remainingReconnectGraceNanos;
    private long quorumNanos;
    private long lastConfirmationNanos;

    SessionDeadlines(LockState state, Duration revocationTimeout, long nowNanos) {
        this.state = state;
        revocationTimeoutNanos = revocationTimeout.toNanos();
        lastConfirmationNanos = nowNanos;
        for (Session session : state.sessions.getSessions()) {
            startTerm(session, nowNanos);
            Deadline deadline = getDeadline(session);
            deadline.recordedSilenceNanos = session.silenceNanos;
            deadline.monotonicNanos -= session.silenceNanos;
            deadline.quorumNanos -= session.silenceNanos;
            session.revocationWait.ifPresent(wait -> inheritRevocationWait(session, wait));
            inheritedSessions.add(session.getId());
        }
        remainingReconnectGraceNanos =
                RECONNECT_GRACE_NANOS + RECONNECT_GRACE_NANOS_PER_SESSION * inheritedSessions.size();
    }

    void startTerm(Session session, long nowNanos) {
        Deadline deadline = deadlines.computeIfAbsent(session.getId(), _ -> new Deadline());
        long termNanos = TimeUnit.MILLISECONDS.toNanos(session.termMillis);
        deadline.monotonicNanos = nowNanos + termNanos;
        deadline.quorumNanos = quorumNanos + termNanos;
        deadline.exitReporters.clear();
        deadline.isExitConfirmed = false;
        inheritedSessions.remove(session.getId());
    }

    /**
     * Returns whether the caller must commit a silence of 0, and then call {@link #finishSilenceReset}, before it renews.
     *
     * @param needsCommit whether the renewal must wait for the earlier proposals in any case
     */
    boolean startSilenceReset(Session session, boolean needsCommit) {
        Deadline deadline = getDeadline(session);
        deadline.isResetPending = needsCommit || deadline.recordedSilenceNanos > 0;
        return deadline.isResetPending;
    }

    void finishSilenceReset(Session session, long nowNanos) {
        Deadline deadline = getDeadline(session);
        deadline.isResetPending = false;
        deadline.recordedSilenceNanos = 0;
        startTerm(session, nowNanos);
    }

    /** Returns the silences to record. Each leaves a new leader one step in which to receive a renewal. */
    List<LockCommand.RecordSilence> decideSilenceRecords() {
        var records = new ArrayList<LockCommand.RecordSilence>();
        for (Session session : state.sessions.getSessions()) {
            Deadline deadline = getDeadline(session);
            long termNanos = TimeUnit.MILLISECONDS.toNanos(session.termMillis);
            long stepNanos = termNanos / SILENCE_RECORDS_PER_TERM;
            long silenceNanos = Math.min(quorumNanos + termNanos - deadline.quorumNanos, termNanos - stepNanos);
            if (!deadline.isExpiryDecided
                    && !deadline.isResetPending
                    && silenceNanos >= deadline.recordedSilenceNanos + stepNanos) {
                deadline.recordedSilenceNanos = silenceNanos;
                records.add(new LockCommand.RecordSilence(session.getId(), silenceNanos));
            }
        }
        return records;
    }

    /** Returns the waits for revocations to record, in the same steps as silences. Follows {@link #decideExpiries}. */
    List<LockCommand.RecordRevocationWait> decideRevocationRecords() {
        var records = new ArrayList<LockCommand.RecordRevocationWait>();
        for (Session session : state.sessions.getSessions()) {
            Deadline deadline = getDeadline(session);
            long stepNanos = TimeUnit.MILLISECONDS.toNanos(session.termMillis) / SILENCE_RECORDS_PER_TERM;
            long waitNanos = quorumNanos - deadline.revokedAtQuorumNanos;
            if (deadline.revokedToken != 0 && waitNanos >= deadline.recordedRevocationWaitNanos + stepNanos) {
                deadline.recordedRevocationWaitNanos = waitNanos;
                records.add(new LockCommand.RecordRevocationWait(
                        session.getId(), session.contendedResources.firstLong(), deadline.revokedToken, waitNanos));
            }
        }
        return records;
    }

    /** Returns whether this report completes a majority of {@code members}. */
    boolean recordExit(SessionId sessionId, NodeId reporter, List<NodeId> members) {
        Deadline deadline = deadlines.get(sessionId);
        if (deadline == null || deadline.isExitConfirmed) {
            return false;
        }
        deadline.exitReporters.add(reporter);
        deadline.isExitConfirmed =
                2 * members.stream().filter(deadline.exitReporters::contains).count() > members.size();
        return deadline.isExitConfirmed;
    }

    void setUnreachablePartitionCount(Session session, int partitionCount) {
        getDeadline(session).unreachablePartitionCount = partitionCount;
    }

    /** Returns whether a new session with this many unreachable partitions would be renewed. */
    boolean admitsSession(int unreachablePartitionCount) {
        return !isIsolatedFromStorage(unreachablePartitionCount, deadlines.size() + 1);
    }

    boolean isRenewable(Session session) {
        Deadline deadline = getDeadline(session);
        return !deadline.isExpiryDecided
                && !isRevocationOverdue(deadline)
                && !isIsolatedFromStorage(session)
                && countEntries(session) <= MAX_SESSION_ENTRIES;
    }

    void removeSession(SessionId sessionId) {
        deadlines.remove(sessionId);
        inheritedSessions.remove(sessionId);
    }

    /** Advances the quorum clock after a majority has confirmed the leader, and returns the sessions to expire. */
    List<SessionId> decideExpiries(long nowNanos) {
        advanceQuorumClock(nowNanos);
        earlyExpiryEndNanos.removeIf(endNanos -> nowNanos >= endNanos);
        var expiredIds = new ArrayList<SessionId>();
        for (Session session : state.sessions.getSessions()) {
            Deadline deadline = getDeadline(session);
            trackOldestRevocation(session, deadline);
            if (!deadline.isExpiryDecided
                    && !deadline.isResetPending
                    && nowNanos >= deadline.monotonicNanos
                    && quorumNanos >= deadline.quorumNanos) {
                deadline.isExpiryDecided = true;
                expiredIds.add(session.getId());
                LOGGER.warn(
                        "expiring a session that was not renewed: worker={} sessionId={} termMillis={} isRevocationOverdue={} isIsolatedFromStorage={} entryCount={} maxEntryCount={}",
                        session.getWorker(),
                        session.getId().value(),
                        session.termMillis,
                        isRevocationOverdue(deadline),
                        isIsolatedFromStorage(session),
                        countEntries(session),
                        MAX_SESSION_ENTRIES);
            } else if (!deadline.isExpiryDecided && deadline.isExitConfirmed && allowsEarlyExpiry()) {
                deadline.isExpiryDecided = true;
                expiredIds.add(session.getId());
                earlyExpiryEndNanos.add(nowNanos + TimeUnit.MILLISECONDS.toNanos(session.termMillis));
                LOGGER.warn(
                        "expiring a session early, because its worker refuses connections: worker={} sessionId={} reporters={}",
                        session.getWorker(),
                        session.getId().value(),
                        deadline.exitReporters);
            }
        }
        return expiredIds;
    }

    private boolean allowsEarlyExpiry() {
        return earlyExpiryEndNanos.size() < Math.max(1, deadlines.size() / SESSIONS_PER_EARLY_EXPIRY);
    }

    private void advanceQuorumClock(long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastConfirmationNanos, MAX_CONFIRMATION_GAP_NANOS);
        boolean isMajorityReconnecting = 2 * inheritedSessions.size() > deadlines.size();
        long graceNanos = isMajorityReconnecting ? Math.min(elapsedNanos, remainingReconnectGraceNanos) : 0;
        remainingReconnectGraceNanos -= graceNanos;
        quorumNanos += elapsedNanos - graceNanos;
        lastConfirmationNanos = nowNanos;
    }

    private void inheritRevocationWait(Session session, LockCommand.RecordRevocationWait wait) {
        if (session.contendedResources.contains(wait.resourceId())
                && state.leases.getToken(wait.resourceId()) == wait.token()) {
            session.contendedResources.addAndMoveToFirst(wait.resourceId());
            Deadline deadline = getDeadline(session);
            deadline.revokedToken = wait.token();
            deadline.revokedAtQuorumNanos = quorumNanos - wait.waitNanos();
            deadline.recordedRevocationWaitNanos = wait.waitNanos();
        }
    }

    private void trackOldestRevocation(Session session, Deadline deadline) {
        long token = session.contendedResources.isEmpty()
                ? 0
                : state.leases.getToken(session.contendedResources.firstLong());
        if (token != deadline.revokedToken) {
            deadline.revokedToken = token;
            deadline.revokedAtQuorumNanos = quorumNanos;
            deadline.recordedRevocationWaitNanos = 0;
        }
    }

    private boolean isRevocationOverdue(Deadline deadline) {
        return deadline.revokedToken != 0 && quorumNanos - deadline.revokedAtQuorumNanos > revocationTimeoutNanos;
    }

    private boolean isIsolatedFromStorage(Session session) {
        return isIsolatedFromStorage(getDeadline(session).unreachablePartitionCount, deadlines.size());
    }

    /** If most workers lack as many partitions, the storage itself is down, and expiries would only discard their caches. */
    private boolean isIsolatedFromStorage(int unreachablePartitionCount, int sessionCount) {
        long betterCount = deadlines.values().stream()
                .filter(deadline -> deadline.unreachablePartitionCount < unreachablePartitionCount)
                .count();
        return 2 * betterCount >= sessionCount;
    }

    private static int countEntries(Session session) {
        return session.leaseCount + session.waitCount + session.outbox.getEventCount();
    }

    private Deadline getDeadline(Session session) {
        return requireNonNull(deadlines.get(session.getId()));
    }
}
