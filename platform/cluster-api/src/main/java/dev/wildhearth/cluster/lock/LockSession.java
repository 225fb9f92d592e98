package dev.wildhearth.cluster.lock;

import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;

/**
 * A worker's session with the lock service. It hides leader changes: requests take effect once and in order, and
 * events arrive once and in order. When a session expires, the next one opens automatically. No callback runs inside
 * a call.
 */
public interface LockSession {
    int ALL_PARTITIONS = Integer.MAX_VALUE;

    /** Receives session and lease events. */
    interface Listener {
        /** Precedes each {@link #onSessionOpened}, with a state that has the new session, and each renewal. */
        default void onWitnessReceived(LockWitness witness) {}

        void onSessionOpened(SessionId sessionId);

        /** All leases and pending requests of the session have ended. */
        void onSessionExpired();

        /** A renewal succeeded, so {@link #isValid} may have become true. */
        void onSessionRenewed();

        void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters);

        /** Replaces {@link #onLeaseGranted} for a grant that has the previous holder's {@code image}. */
        default void onLeaseHandedOver(
                ResourceId resourceId, FencingToken token, boolean hasWaiters, CarriedImage image) {
            onLeaseGranted(resourceId, token, hasWaiters);
        }

        /** Another session now waits for the lease. This may cross a release of {@code token}. */
        void onRevocationRequested(ResourceId resourceId, FencingToken token);

        /** A majority of lock replicas has answered {@code probeNumber} or a later probe. */
        void onProbeConfirmed(long probeNumber);
    }

    /** Queues for a lease that this session neither holds nor waits for. Requires an open session. */
    void acquireLease(ResourceId resourceId);

    void releaseLease(ResourceId resourceId, FencingToken token);

    /** Releases the lease that {@code image} names. Its next holder usually receives {@code image}. */
    void handOverLease(CarriedImage image);

    /** Sends a renewal if one is due. Only the tick loop calls this, so a stuck worker loses its leases. */
    void renewIfDue();

    /**
     * Reports how many partitions this worker cannot edit. It gets or keeps a session only if most workers lack at least
     * as many, and opens none with {@link #ALL_PARTITIONS}.
     */
    void setUnreachablePartitionCount(int partitionCount);

    /** Returns whether this process has the connections that renewals and probes need, with or without a session. */
    default boolean reachesLeaderAndMajority() {
        return true;
    }

    /** Returns whether a session is open and its local deadline has not passed. */
    boolean isValid();

    /** Returns this process's clock, which can be set up to a session term after the first session opens. */
    WorldClock getWorldClock();

    /** Returns the clock of edits' deadlines, which can be set up to a session term after the first session opens. */
    DeadlineClock getDeadlineClock();

    /** Returns the result of the latest {@link #sendProbe}, or 0. */
    long getLastProbeNumber();

    /**
     * Sends a probe to the lock replicas now, and resends until it is confirmed.
     *
     * @return the probe number, which is the previous one plus 1, also across sessions
     */
    long sendProbe();

    /** Asks the lock service to include {@code witness} in its history. If it has lost that state, all sessions end. */
    default void restoreWitness(LockWitness witness) {}

    /** Sends best-effort input to the placement planner. */
    void reportLoad(LoadReport report);

    /** Removes this worker from the placement, in this session and later ones, while it keeps its leases. */
    void startDraining();

    /** Lets later sessions take part in the placement. The current one stays outside it. */
    void stopDraining();

    /** Ends the session and all its leases, and opens another. The listener is told only of the new one. */
    void replaceSession();

    /** Ends the session and all its leases, opens no other, and then calls {@code onClosed}. */
    void close(Runnable onClosed);
}
