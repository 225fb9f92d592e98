package dev.wildhearth.worker;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A player's request or a machine step, from its arrival until its batch is answered. */
abstract class PendingEdit {
    /** Under overload, later classes wait for earlier ones. */
    enum Priority {
        /** An edit that has waited and may hold pins. */
        RESUMED,
        PLAYER,
        CROWD,
        LARGE,
        LARGE_CROWD,
        MACHINE;

        boolean isLarge() {
            return this == LARGE || this == LARGE_CROWD;
        }
    }

    /** The leases of a prefix of the resources. An edit waits only for the next one, so waits cannot form a cycle. */
    final List<Lease> pins = new ArrayList<>();

    /** The lease in whose waiters this edit is. */
    @Nullable
    Lease awaitedLease;

    /** The first probe that was sent after the edit arrived. By default, the edit needs one that is sent after it ran. */
    long probeNumber = Long.MAX_VALUE;

    boolean isQueued;

    /** The edits of the same player that ran before this one without yielding to other players. */
    int predecessorCount;
    /** When the edit began to wait for resources; 0 if it never has. */
    long waitStartNanos;

    long lastProgressNanos;

    /** Decided while the edit waited, and applied when it next leaves the run queue. */
    @Nullable
    Outcome pendingRefusal;

    abstract ResourceSet getResources();

    /** Returns the class in which the edit continues after a wait. */
    Priority getResumptionPriority() {
        return Priority.RESUMED;
    }

    /** Runs with all resources usable. Returns false, with nothing changed, if the resource set has changed. */
    abstract boolean tryExecute();

    /** The edit leaves the run queue, and has not waited yet. Under overload it may replace its work with a refusal. */
    void onFirstDispatch() {}

    /** Returns whether a player has already waited for this edit's resources, so that its batch should close early. */
    boolean isDelayed() {
        return false;
    }

    /** The edit waits for a resource for the first time. */
    void onWaitStarted() {}

    /** The edit is about to wait. Returns true if it has found that it needs fewer resources. */
    boolean tryReduceResources() {
        return false;
    }

    /** The edit is not to run. Returns true if it records {@code outcome} instead, and false if it is to be aborted. */
    abstract boolean tryRefuse(Outcome outcome);

    /** The edit is the first to use {@code byteCount} loaded bytes of a resource. */
    void chargeLoad(ResourceId resourceId, long byteCount) {}

    /** The edit has left the scheduler, executed or not. */
    void onUnscheduled() {}

    /** Precedes {@link #onCommitted}, with the times of the edit's batch. */
    void traceCommit(long closeNanos, long submitNanos, long commitNanos) {}

    /** The edit's batch is durable at or before {@code position}. */
    abstract void onCommitted(long position);

    /** This worker will not learn of a commit. If the edit was submitted, it may still land. */
    abstract void onAborted();
}
