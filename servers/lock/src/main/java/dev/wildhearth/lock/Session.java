package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Optional;

/** The replicated state of an open session. */
final class Session {
    record Image(
            WorkerSession placement,
            long processId,
            int termMillis,
            long appliedRequestBatch,
            int leaseCount,
            int waitCount,
            long lastEventBatch) {}

    final long processId;
    final int termMillis;
    final EventOutbox outbox;

    /**
     * The held resources that have waiters, which are those that the session was asked to release. It is rebuilt after
     * a snapshot, so its order (oldest first) differs between replicas and must not affect replicated state.
     */
    final LongLinkedOpenHashSet contendedResources = new LongLinkedOpenHashSet();

    WorkerSession placement;
    long appliedRequestBatch;
    int leaseCount;
    int waitCount;

    /** See {@link LockCommand.RecordSilence}. A snapshot resets it, which only delays an expiry, so it must not affect replicated state. */
    long silenceNanos;

    /** Like {@link #silenceNanos}, it is not in a snapshot. It may name a lease that has been released since. */
    Optional<LockCommand.RecordRevocationWait> revocationWait = Optional.empty();

    Session(WorkerSession placement, long processId, int termMillis) {
        this(new Image(placement, processId, termMillis, 0, 0, 0, 0));
    }

    Session(Image image) {
        placement = image.placement();
        processId = image.processId();
        termMillis = image.termMillis();
        appliedRequestBatch = image.appliedRequestBatch();
        leaseCount = image.leaseCount();
        waitCount = image.waitCount();
        outbox = new EventOutbox(placement.sessionId(), image.lastEventBatch());
    }

    SessionId getId() {
        return placement.sessionId();
    }

    NodeId getWorker() {
        return placement.worker();
    }

    Image toImage() {
        return new Image(
                placement, processId, termMillis, appliedRequestBatch, leaseCount, waitCount, outbox.getLastNumber());
    }
}
