package dev.wildhearth.engine;

import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** What a transaction needs from the worker or test fixture that runs it. */
public interface Environment {
    /** Returns the current contents of a resource, or null if the edit cannot use it yet. */
    @Nullable
    Resource findResource(ResourceId resourceId);

    /** A failed run has left this copy in an undefined state, so it must not be used again. */
    default void discardResource(ResourceId resourceId) {}

    /** Returns a nonzero id that no worker has ever returned. */
    long allocateUniqueItemId();

    long getWallClockMillis();

    default long getCurrentTick() {
        return getWallClockMillis() / Machine.Schedule.TICK_DURATION.toMillis();
    }

    /** A run has scheduled a block update. Its commit may still fail. */
    default void onBlockUpdateScheduled(ResourceId chunkId, long dueTick) {}

    /** Returns whether the undo operation {@code operationNumber} is known to have ended, and with it its pauses. */
    default boolean hasUndoOperationEnded(long operationNumber) {
        return false;
    }

    /** Returns whether a ban may have suspended the machines of {@code ownerId}, whose steps are then deferred. */
    default boolean isOwnerSuspended(long ownerId) {
        return false;
    }

    /** Returns the active cluster version. Without a cluster, every feature is available. */
    default int getClusterVersion() {
        return Integer.MAX_VALUE;
    }

    /** A run has added an entity to a chunk, or set its motion, so it may have work from {@code dueTick}. The commit may still fail. */
    default void onEntityDue(ResourceId chunkId, long entityId, long dueTick) {}

    default PlayerPositions getPlayerPositions() {
        return PlayerPositions.createEmpty();
    }
}
