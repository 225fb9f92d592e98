package dev.wildhearth.world.undo;

import dev.wildhearth.world.ResourceId;

/**
 * What the audit trail said about an entity when an undo step was planned.
 *
 * @param chunkId the chunk that stored it last
 * @param readVersion the version up to which the command knows the entity's writes
 */
public record EntityHint(long entityId, ResourceId chunkId, boolean isRemoved, long readVersion) {}
