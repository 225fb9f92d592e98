package dev.wildhearth.worker.scheduling;

import dev.wildhearth.world.ResourceId;

/** The clock by which rules schedule block updates. */
public interface BlockUpdateTimer {
    long getCurrentTick();

    /** A run on this worker has scheduled an update in {@code chunkId}. The run may still be rejected or aborted. */
    void onBlockUpdateScheduled(ResourceId chunkId, long dueTick);
}
