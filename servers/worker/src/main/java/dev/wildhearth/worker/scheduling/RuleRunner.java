package dev.wildhearth.worker.scheduling;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PlayerPositions;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.context.RuleInputs;
import dev.wildhearth.worker.context.SuspendedOwners;
import dev.wildhearth.worker.context.UndoOperationWatch;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.worker.routing.LoadTracker;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Runs rules on the resources that a session has leased, and gives them that session's unique item ids. */
public final class RuleRunner implements Environment {
    private static final int UNIQUE_ITEM_COUNTER_BITS = 28;

    /** Leaves the ids that one run can allocate. */
    private static final long MAX_UNIQUE_ITEM_COUNT = (1L << UNIQUE_ITEM_COUNTER_BITS) - Engine.MAX_ACCESS_COUNT - 1;

    private final Engine engine;
    private final EventLoop loop;
    private final SessionLeases leases;
    private final LoadTracker load;
    private final BlockUpdateTimer updateTimer;
    private final EntityTimer entityTimer;
    private final RuleInputs inputs;
    private final SuspendedOwners suspendedOwners;
    private final UndoOperationWatch undoOperation;
    private final SessionId sessionId;

    /** The results of runs that have damaged a copy. Each is returned once that resource is loaded again. */
    private final Map<PreparedEdit, ExecutionResult> pendingRejections = new WeakHashMap<>();

    private boolean hasDiscardedResource;
    private @Nullable LongPredicate ownerFilter;
    private long uniqueItemCount;

    public RuleRunner(
            Engine engine,
            EventLoop loop,
            SessionLeases leases,
            LoadTracker load,
            BlockUpdateTimer updateTimer,
            EntityTimer entityTimer,
            RuleInputs inputs,
            SuspendedOwners suspendedOwners,
            UndoOperationWatch undoOperation,
            SessionId sessionId) {
        this.suspendedOwners = suspendedOwners;
        this.undoOperation = undoOperation;
        this.updateTimer = updateTimer;
        this.entityTimer = entityTimer;
        this.inputs = inputs;
        this.engine = engine;
        this.loop = loop;
        this.leases = leases;
        this.load = load;
        this.sessionId = sessionId;
    }

    public Engine getEngine() {
        return engine;
    }

    /** Like {@link #executeEdit}, for a machine's step. It is deferred unless the machine's owner passes {@code newOwnerFilter}. */
    public ExecutionResult executeStep(PreparedEdit edit, ResourceId anchorChunk, LongPredicate newOwnerFilter) {
        ownerFilter = newOwnerFilter;
        try {
            return executeEdit(edit, anchorChunk);
        } finally {
            ownerFilter = null;
        }
    }

    /** Requires {@link #hasUniqueItemIds}. */
    public ExecutionResult executeEdit(PreparedEdit edit, ResourceId anchorChunk) {
        hasDiscardedResource = false;
        ExecutionResult result = pendingRejections.isEmpty() ? null : pendingRejections.remove(edit);
        if (result == null) {
            result = engine.executeEdit(edit, this);
        }
        if (hasDiscardedResource && result instanceof ExecutionResult.Rejected rejected) {
            pendingRejections.put(edit, new ExecutionResult.Rejected(rejected.reason(), true));
        }
        // A run can declare a resource and fail before it uses it. The commit of a rejection guards that resource too.
        if (result instanceof ExecutionResult.Rejected && !leases.areResourcesUsable(edit.getResources())) {
            return new ExecutionResult.Incomplete();
        }
        if (!(result instanceof ExecutionResult.Incomplete)) {
            load.recordEdit(
                    anchorChunk,
                    edit.getResources(),
                    result instanceof ExecutionResult.Applied applied ? applied.countMutations() : 0,
                    result instanceof ExecutionResult.Applied);
        }
        return result;
    }

    /** See {@link Engine#needsOtherResources}. */
    public boolean needsOtherResources(PreparedEdit edit) {
        return hasUniqueItemIds() && engine.needsOtherResources(edit, this);
    }

    /** Returns whether enough ids remain for any run. Otherwise the worker needs a new session. */
    public boolean hasUniqueItemIds() {
        return uniqueItemCount <= MAX_UNIQUE_ITEM_COUNT;
    }

    @Override
    public @Nullable Resource findResource(ResourceId resourceId) {
        return leases.findUsableResource(resourceId);
    }

    @Override
    public void discardResource(ResourceId resourceId) {
        hasDiscardedResource = true;
        leases.discardDamagedCopy(requireNonNull(leases.findLease(resourceId)));
    }

    @Override
    public long allocateUniqueItemId() {
        if (++uniqueItemCount >= 1L << UNIQUE_ITEM_COUNTER_BITS) {
            throw new IllegalStateException("session has no unique item ids left: sessionId=" + sessionId);
        }
        return (sessionId.value() << UNIQUE_ITEM_COUNTER_BITS) | uniqueItemCount;
    }

    @Override
    public long getWallClockMillis() {
        return loop.getWallClockMillis();
    }

    @Override
    public long getCurrentTick() {
        return updateTimer.getCurrentTick();
    }

    @Override
    public void onBlockUpdateScheduled(ResourceId chunkId, long dueTick) {
        updateTimer.onBlockUpdateScheduled(chunkId, dueTick);
    }

    @Override
    public void onEntityDue(ResourceId chunkId, long entityId, long dueTick) {
        entityTimer.onEntityDue(chunkId, entityId, dueTick);
    }

    @Override
    public int getClusterVersion() {
        return inputs.clusterVersion().getAsInt();
    }

    @Override
    public PlayerPositions getPlayerPositions() {
        return inputs.positions();
    }

    @Override
    public boolean hasUndoOperationEnded(long operationNumber) {
        return undoOperation.hasEnded(operationNumber);
    }

    @Override
    public boolean isOwnerSuspended(long ownerId) {
        return suspendedOwners.isSuspended(ownerId) || (ownerFilter != null && !ownerFilter.test(ownerId));
    }
}
