package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Motion;
import java.util.List;
import java.util.Optional;

/**
 * A mob, dropped stack or vehicle, within one transaction. This object and its data and container stay valid when the
 * entity moves to another chunk. Using them after its removal rejects the edit.
 */
public interface Entity {
    long NO_OWNER = EntityState.NO_OWNER;

    /** Limit on the keys and values of an entity's data, counting 16 more bytes for each entry. */
    int MAX_DATA_BYTES = 16 << 10;

    /** Limit on the part of the data whose keys start with {@code client/}. */
    int MAX_PUBLIC_DATA_BYTES = 256;

    int MAX_SLOT_COUNT = 256;

    /** Returns an id that no other entity has ever had. */
    long getId();

    int getType();

    /** Returns the player whose quota pays for the entity, and who is the author of its steps, or {@link #NO_OWNER}. */
    long getOwnerId();

    long getSpawnTick();

    /** Returns where the entity is now. It waits at its chunk's border until a worker has saved the crossing. */
    EntityPosition getPosition();

    default BlockPosition getBlockPosition() {
        return getPosition().toBlockPosition();
    }

    Motion getMotion();

    /** Returns whether the motion has yet to end. */
    boolean isMoving();

    /** Returns a motion without segments that starts here and now, to extend and pass to {@link #setMotion}. */
    Motion createMotion();

    /** Replaces the motion. The entity follows it, also across chunks, without any further call. */
    void setMotion(Motion motion);

    /** Starts a straight move. No block stops it. */
    default void moveTo(EntityPosition target, double blocksPerSecond) {
        followPath(List.of(target), blocksPerSecond);
    }

    /** Starts moving through up to 16 {@code waypoints}. */
    default void followPath(List<EntityPosition> waypoints, double blocksPerSecond) {
        Motion motion = createMotion();
        for (EntityPosition waypoint : waypoints) {
            motion = motion.withSegmentAtSpeed(waypoint, blocksPerSecond);
        }
        setMotion(motion);
    }

    /** Starts moving for {@code durationTicks}, with a velocity in blocks per second. */
    default void setVelocity(double velocityX, double velocityY, double velocityZ, int durationTicks) {
        double seconds = (double) durationTicks / Motion.TICKS_PER_SECOND;
        EntityPosition target = getPosition().addBlocks(velocityX * seconds, velocityY * seconds, velocityZ * seconds);
        setMotion(createMotion().withSegmentTo(target, durationTicks));
    }

    /** Changes nothing if the entity rests. */
    default void stopMotion() {
        teleportTo(getPosition());
    }

    default void teleportTo(EntityPosition destination) {
        if (isMoving() || !destination.equals(getMotion().computeEnd())) {
            setMotion(Motion.ofRest(destination));
        }
    }

    /** Returns the entity's data. The entries whose keys start with {@code client/} are public. */
    CustomData getData();

    Optional<Inventory> findContainer();

    /** Returns the container, or rejects the edit. */
    default Inventory getContainer() {
        return findContainer()
                .orElseThrow(() -> new RejectionException("entity has no container: entityId=" + getId()));
    }

    /** Creates an empty container, or rejects the edit if the entity has one. */
    Inventory createContainer(ContainerSpec spec);
}
