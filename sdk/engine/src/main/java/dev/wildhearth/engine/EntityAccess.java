package dev.wildhearth.engine;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A rule's access to one entity, which was in {@code chunkId} when the rule obtained it. */
record EntityAccess(WorkingSet workingSet, long entityId, ResourceId chunkId) implements Entity {
    @Override
    public long getId() {
        return entityId;
    }

    @Override
    public int getType() {
        return getEntry().getState().type();
    }

    @Override
    public long getOwnerId() {
        return getEntry().getState().ownerId();
    }

    @Override
    public long getSpawnTick() {
        return getEntry().getState().spawnTick();
    }

    @Override
    public EntityPosition getPosition() {
        return workingSet.getEntities().computePosition(getEntry());
    }

    @Override
    public Motion getMotion() {
        return getEntry().getState().motion();
    }

    @Override
    public boolean isMoving() {
        Motion motion = getMotion();
        return !motion.segments().isEmpty() && workingSet.getEntities().getTick() < motion.computeEndTick();
    }

    @Override
    public Motion createMotion() {
        return new Motion(getPosition(), workingSet.getEntities().getTick(), List.of());
    }

    @Override
    public void setMotion(Motion motion) {
        workingSet.getEntities().setMotion(getEntry(), motion);
    }

    @Override
    public CustomData getData() {
        return new EntityDataAccess(this);
    }

    @Override
    public Optional<Inventory> findContainer() {
        EntityOperations.Entry entry = getEntry();
        return entry.chunk().getContainer(entry.key()) == null
                ? Optional.empty()
                : Optional.of(new EntityContainerAccess(this));
    }

    @Override
    public Inventory createContainer(ContainerSpec spec) {
        if (findContainer().isPresent()) {
            throw new RejectionException("container exists: entityId=" + entityId);
        }
        EntityContainerAccess.requireValidSpec(spec);
        EntityOperations.Entry entry = getEntry();
        workingSet.applyMutation(entry.chunk(), new Mutation.SetContainer(entry.key(), Optional.of(spec)));
        return getContainer();
    }

    /** Two accesses are equal if they are to one entity, wherever the rule obtained them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EntityAccess access && access.entityId == entityId;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(entityId);
    }

    @Override
    public String toString() {
        return "entity(" + entityId + ")";
    }

    EntityOperations.Entry getEntry() {
        EntityOperations.Entry entry = workingSet.getEntities().findEntry(entityId, chunkId);
        if (entry == null) {
            throw new RejectionException("entity was removed: entityId=" + entityId);
        }
        return entry;
    }
}
