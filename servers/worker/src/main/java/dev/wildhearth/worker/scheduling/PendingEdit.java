package dev.wildhearth.worker.scheduling;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.world.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A player's request or a machine step, from its arrival until it has run or is aborted. */
public abstract class PendingEdit {
    /** A class of work. Under overload, the classes that have work share the worker's time by their weights. */
    public enum WorkClass {
        /** An edit that has waited and may hold pins. */
        RESUMED(16),
        /** Logins, logouts and bans. */
        CONNECTION(4),
        PLAYER(8),
        /** Small edits above an ordinary player's rate. */
        BULK(8),
        LARGE(3),
        MACHINE(1);

        final int weight;

        WorkClass(int weight) {
            this.weight = weight;
        }
    }

    /** The leases of a prefix of the resources. An edit waits only for the next one, so waits cannot form a cycle. */
    final List<Lease> pins = new ArrayList<>();

    /** The lease in whose waiters this edit is. */
    @Nullable
    Lease awaitedLease;

    boolean isQueued;

    /** The time of the same player's edits that ran before this one without yielding to other players. */
    long usedTurnNanos;

    /** When the edit began to wait for resources; 0 if it never has. */
    long waitStartNanos;

    long lastProgressNanos;

    /** When the edit began to wait, or was last restarted. It pins no lease that was revoked before that. */
    long attemptStartNanos;

    /** Decided while the edit waited, and applied when it next leaves the run queue. */
    @Nullable
    Outcome pendingRefusal;

    public final boolean hasWaited() {
        return waitStartNanos != 0;
    }

    protected final long getWaitStartNanos() {
        return waitStartNanos;
    }

    /** Counts the edit's deadline from {@code startNanos} instead of from its first wait. */
    protected final void backdateWait(long startNanos) {
        waitStartNanos = startNanos;
    }

    public abstract ResourceSet getResources();

    /** Returns whether a player waits for the outcome, so that {@code edit_deadline} applies. */
    protected boolean isPlayerRequest() {
        return false;
    }

    /** Returns when a player's edit reached this worker, or 0 for other work. */
    protected long getArrivalNanos() {
        return 0;
    }

    /** Returns how long a player's edit had waited before it reached this worker. */
    protected long getAgeOnArrivalNanos() {
        return 0;
    }

    /** Returns a value that is equal for each attempt at this stage of the edit, in any session. */
    protected abstract Object createFailureKey();

    /** Returns the class in which the edit continues after a wait. */
    protected WorkClass getResumptionClass() {
        return WorkClass.RESUMED;
    }

    /** Runs with all resources usable. Returns false, with nothing changed, if the resource set has changed. */
    protected abstract boolean tryExecute();

    /** The edit leaves the run queue, and has not waited yet. Under overload it may replace its work with a refusal. */
    protected void onFirstDispatch() {}

    /** The edit waits for a resource for the first time. */
    protected void onWaitStarted() {}

    /** The edit is about to wait. Returns true if it has found that it needs fewer resources. */
    protected boolean tryReduceResources() {
        return false;
    }

    /** The edit is not to run. Returns true if it records {@code outcome} instead, and false if it is to be aborted. */
    protected abstract boolean tryRefuse(Outcome outcome);

    /** The edit is the first to use what has been loaded for {@code lease} since the last charge. */
    public void chargeLoads(Lease lease) {
        var _ = lease.takeUnchargedBytes();
    }

    /** The edit has left the scheduler, executed or not. */
    protected void onUnscheduled() {}

    /** This worker will not learn of a commit. If the edit was submitted, it may still land. */
    public abstract void onAborted();
}
