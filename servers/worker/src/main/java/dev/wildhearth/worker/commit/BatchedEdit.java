package dev.wildhearth.worker.commit;

import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.engine.RuleOutput;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.world.ResourceDelta;

/** An edit that has run, from then until its batch is answered. */
public interface BatchedEdit {
    /** The times at which a batch was closed, submitted and accepted, and a log position at or after it. */
    record Commit(long position, long closeNanos, long submitNanos, long commitNanos) {}

    ResourceSet getResources();

    /** Returns what the edit retains until its commit, to send it then. */
    default RuleOutput getOutput() {
        return RuleOutput.NONE;
    }

    /** Returns whether a player has already waited for this edit's resources, so that its batch should close early. */
    boolean isDelayed();

    /** The edit is the first to use what has been loaded for {@code lease} since the last charge. */
    void chargeLoads(Lease lease);

    /** The batch has a delta of the edit, whose encoding has {@code byteCount} bytes. See {@link CommittedDelta}. */
    default void recordDelta(ResourceDelta delta, long previousBlockVersion, int byteCount) {}

    void onCommitted(Commit commit);

    /** This worker will not learn of a commit. If the edit was submitted, it may still land. */
    void onAborted();
}
