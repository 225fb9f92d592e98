package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.consensus.LongTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated leases and their waiters. A row whose session has ended is not a lease: it has no waiters, the next
 * grant overwrites it, and a sweep removes it otherwise. Ending a session therefore touches only its contended leases.
 */
final class LeaseTable {
    /** Receives each change as it is applied. */
    interface Listener {
        void onGranted(Session holder, long resourceId, long token, boolean hasWaiters);

        void onRevocationRequested(Session holder, long resourceId, long token);

        void onReleased(Session holder, long resourceId, long token);

        /** Follows the events of a release that has caused a grant. */
        void onTransferred(long releasedToken, long grantedToken);
    }

    /** The state outside {@link #getTables}. */
    record Image(long lastToken, long lastWaiterNodeId, int sweepBucketIndex) {}

    private static final int BUCKET_COUNT = 8192;
    private static final int BUCKETS_PER_SWEEP = 64;
    private static final int SESSION_COLUMN = 0;
    private static final int TOKEN_COLUMN = 1;

    private final LongTable leases = new LongTable(2, BUCKET_COUNT);
    private final WaiterQueues waiters = new WaiterQueues();
    private final SessionTable sessions;
    private final Listener listener;

    /** The highest token granted for any resource. */
    private long lastToken;

    private int sweepBucketIndex;

    LeaseTable(SessionTable sessions, long initialToken, Listener listener) {
        this.sessions = sessions;
        this.listener = listener;
        lastToken = initialToken;
    }

    /** Grants the lease or queues for it. Does nothing if {@code session} already holds it or waits for it. */
    void acquireLease(Session session, long resourceId) {
        Session holder = findHolder(resourceId);
        if (holder == null) {
            grantLease(session, resourceId, false);
        } else if (!holder.equals(session)
                && waiters.addWaiter(resourceId, session.getId().value())) {
            session.waitCount++;
            if (holder.contendedResources.add(resourceId)) {
                listener.onRevocationRequested(holder, resourceId, getToken(resourceId));
            }
        }
    }

    /** Does nothing unless {@code session} holds the lease with exactly {@code token}. */
    void releaseLease(Session session, long resourceId, long token) {
        if (session.equals(findHolder(resourceId)) && getToken(resourceId) == token) {
            session.leaseCount--;
            session.contendedResources.remove(resourceId);
            listener.onReleased(session, resourceId, token);
            long previousLastToken = lastToken;
            transferLease(resourceId);
            if (lastToken != previousLastToken) {
                listener.onTransferred(token, lastToken);
            }
        }
    }

    /** Grants the contended leases of a session that has been removed from the session table. */
    void transferContendedLeases(Session endedSession) {
        Arrays.stream(endedSession.contendedResources.toLongArray()).sorted().forEachOrdered(this::transferLease);
    }

    boolean hasEndedRows() {
        return leases.getRowCount() > sessions.countLeases();
    }

    void sweepEndedRows() {
        for (int count = 0; count < BUCKETS_PER_SWEEP; count++) {
            for (long resourceId : leases.getKeys(sweepBucketIndex)) {
                if (findHolder(resourceId) == null) {
                    leases.removeRow(resourceId);
                }
            }
            sweepBucketIndex = (sweepBucketIndex + 1) % BUCKET_COUNT;
        }
    }

    void prefetchLeases(long[] resourceIds) {
        leases.prefetchRows(resourceIds);
    }

    @Nullable
    Session findHolder(long resourceId) {
        long row = leases.findRow(resourceId);
        return row == LongTable.NO_ROW ? null : sessions.findSession(leases.getValue(row, SESSION_COLUMN));
    }

    /** Requires a resource that has a holder. */
    long getToken(long resourceId) {
        return leases.getValue(leases.findRow(resourceId), TOKEN_COLUMN);
    }

    /** Includes the rows of ended sessions. */
    int getRowCount() {
        return leases.getRowCount();
    }

    long getLastToken() {
        return lastToken;
    }

    void setLastToken(long token) {
        lastToken = token;
    }

    List<Session> getWaiters(long resourceId) {
        return waiters.getSessionIds(resourceId).stream()
                .flatMap(sessionId -> sessions.findSession(sessionId).stream())
                .toList();
    }

    List<LongTable> getTables() {
        return List.of(leases, waiters.queues, waiters.nodes);
    }

    Image toImage() {
        return new Image(lastToken, waiters.lastNodeId, sweepBucketIndex);
    }

    /** Requires that the sessions and {@link #getTables} are restored already. */
    void restoreImage(Image image) {
        lastToken = image.lastToken();
        waiters.lastNodeId = image.lastWaiterNodeId();
        sweepBucketIndex = image.sweepBucketIndex();
        waiters.streamResourceIds()
                .forEach(resourceId -> requireNonNull(findHolder(resourceId))
                        .contendedResources
                        .add(resourceId));
    }

    private void transferLease(long resourceId) {
        Session successor = skipEndedWaiters(resourceId);
        if (successor == null) {
            leases.removeRow(resourceId);
            return;
        }
        waiters.removeFirstWaiter(resourceId);
        successor.waitCount--;
        grantLease(successor, resourceId, skipEndedWaiters(resourceId) != null);
    }

    /** Removes ended sessions from the head of the queue, and returns the first open one. */
    private @Nullable Session skipEndedWaiters(long resourceId) {
        while (waiters.hasWaiters(resourceId)) {
            Session waiter = sessions.findSession(waiters.getFirstSessionId(resourceId));
            if (waiter != null) {
                return waiter;
            }
            waiters.removeFirstWaiter(resourceId);
        }
        return null;
    }

    private void grantLease(Session session, long resourceId, boolean hasWaiters) {
        long row = leases.insertRow(resourceId);
        leases.setValue(row, SESSION_COLUMN, session.getId().value());
        leases.setValue(row, TOKEN_COLUMN, ++lastToken);
        session.leaseCount++;
        if (hasWaiters) {
            session.contendedResources.add(resourceId);
        }
        listener.onGranted(session, resourceId, lastToken, hasWaiters);
    }
}
