package dev.wildhearth.world;

/**
 * An entity as its chunk stores it, without its data and container.
 *
 * @param id from the same sequence as the ids of unique items, so no other entity or item ever has it
 * @param ownerId the player whose quota pays for the entity, and who is the author of its steps, or {@link #NO_OWNER}
 * @param lastStepTick no step of this or an earlier tick may be saved
 * @param version see {@link Mutation.SetEntityVersion}
 */
public record EntityState(
        long id, int type, long ownerId, long spawnTick, long lastStepTick, long version, Motion motion) {
    public static final int CLUSTER_VERSION = 2;
    public static final long NO_OWNER = 0;

    public EntityState withMotion(Motion newMotion) {
        return new EntityState(id, type, ownerId, spawnTick, lastStepTick, version, newMotion);
    }

    public EntityState withSpawnTick(long tick) {
        return new EntityState(id, type, ownerId, tick, lastStepTick, version, motion);
    }

    public EntityState withLastStepTick(long tick) {
        return new EntityState(id, type, ownerId, spawnTick, tick, version, motion);
    }

    public EntityState withVersion(long newVersion) {
        return new EntityState(id, type, ownerId, spawnTick, lastStepTick, newVersion, motion);
    }

    /** An entity whose crossing is overdue waits at the border of {@code chunkId}, which stores it. */
    public EntityPosition computePosition(ResourceId chunkId, long tick) {
        return motion.computePosition(tick).clampToChunk(chunkId);
    }
}
