package dev.wildhearth.worker.commit;

import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.worker.context.WorkerSettings;

/**
 * The partition check. An edit may be submitted once the session is valid and a majority of lock replicas has answered a
 * probe that was sent after the edit arrived.
 */
final class ProbeTracker {
    /** The probe number of every edit if probes are turned off. It is always confirmed. */
    private static final long NO_PROBE = 0;

    private final LockSession lockSession;
    private final boolean isEnabled;
    private long confirmedNumber = NO_PROBE;

    ProbeTracker(LockSession lockSession, WorkerSettings.PartitionCheck partitionCheck) {
        this.lockSession = lockSession;
        isEnabled = partitionCheck == WorkerSettings.PartitionCheck.PROBE;
    }

    /** Returns the number of the first probe that covers an edit which arrives now. */
    long getNextNumber() {
        return isEnabled ? lockSession.getLastProbeNumber() + 1 : NO_PROBE;
    }

    boolean isSent(long probeNumber) {
        return probeNumber <= lockSession.getLastProbeNumber();
    }

    /** Requires {@code probeNumber <= getNextNumber()}. */
    void ensureSent(long probeNumber) {
        if (!isSent(probeNumber)) {
            lockSession.sendProbe();
        }
    }

    void onConfirmed(long probeNumber) {
        confirmedNumber = Math.max(confirmedNumber, probeNumber);
    }

    boolean allowsSubmission(long probeNumber) {
        return probeNumber <= confirmedNumber && lockSession.isValid();
    }
}
