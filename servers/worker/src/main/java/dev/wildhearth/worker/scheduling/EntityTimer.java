package dev.wildhearth.worker.scheduling;

import dev.wildhearth.world.ResourceId;

/** Learns when a chunk's entities may have a crossing or a step to make. */
public interface EntityTimer {
    /** A run on this worker has added an entity to {@code chunkId}, or set a motion. The run may still be aborted. */
    void onEntityDue(ResourceId chunkId, long entityId, long dueTick);
}
