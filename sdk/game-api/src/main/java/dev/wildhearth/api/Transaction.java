package dev.wildhearth.api;

import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.List;
import java.util.Optional;

/**
 * Exclusive access to the world for one edit, valid only during {@link Rule#apply}. All changes are saved together or
 * not at all. The edit is rejected unless the change in items equals what it declares as created and destroyed.
 */
public interface Transaction {
    int getBlock(BlockPosition position);

    /** Sets a block type from 0 to 65,535. A new type removes the block's data, but not its container or machine. */
    void setBlock(BlockPosition position, int blockType);

    /**
     * Returns the data of one block, which lasts until its type changes. Every player who sees the block receives the
     * entries whose keys start with {@code client/}.
     */
    CustomData getBlockData(BlockPosition position);

    /**
     * Runs the {@link BlockRule} of the block at {@code position} after {@code delayTicks}, which is at least 1. A block
     * has one pending update, and the earlier tick is kept, so a rule that runs before its timer must schedule it again.
     */
    void scheduleBlockUpdate(BlockPosition position, int delayTicks);

    /** Returns the world's tick. Ticks last 50 ms, and no wall clock affects them. They stop during a complete outage. */
    long getCurrentTick();

    /** Returns the blocks and items of all plug-ins. */
    GameContent getContent();

    /** Returns the positions inside the world that share a face with {@code position}. */
    List<BlockPosition> listNeighbors(BlockPosition position);

    Optional<Inventory> findContainer(BlockPosition position);

    /** Returns the container at {@code position}, or rejects the edit. */
    default Inventory getContainer(BlockPosition position) {
        return findContainer(position).orElseThrow(() -> new RejectionException("no container: position=" + position));
    }

    /** Creates an empty container, or rejects the edit if the position has one. */
    Inventory createContainer(BlockPosition position, ContainerSpec spec);

    /** Removes a container and returns its contents, which the rule must store elsewhere or declare as destroyed. */
    List<ItemStack> removeContainer(BlockPosition position);

    /**
     * Returns whether the player has a record, which the first login creates. Check an id from a payload before
     * changing that player's inventory or data, because a change creates a permanent record.
     */
    boolean hasPlayer(long playerId);

    /** An erased player fails {@link #hasPlayer}. The inventory has no room, and changes of the data are discarded. */
    boolean isPlayerErased(long playerId);

    Inventory getInventory(long playerId);

    /** Moves a player, who if offline starts there at the next login. Check an untrusted id with {@link #hasPlayer}. */
    void teleportPlayer(long playerId, BlockPosition destination);

    Optional<Machine> findMachine(BlockPosition position);

    /** Starts or replaces the machine at {@code position}. */
    void setMachine(BlockPosition position, Machine machine);

    void removeMachine(BlockPosition position);

    /** Returns the custom data of the chunk at {@code position}. No client receives it. */
    CustomData getChunkData(BlockPosition position);

    /** Returns a player's custom data. That player receives the entries whose keys start with {@code client/}. */
    CustomData getPlayerData(long playerId);

    /** Declares that the edit creates interchangeable {@code items}. */
    void declareCreated(ItemStack items);

    void declareDestroyed(ItemStack items);

    /** Returns an item whose id no other item has ever had, and declares it as created. */
    ItemStack createUniqueItem(int itemType);

    /** Returns the worker's Unix time. It differs between workers and may step, so compare deadlines with {@link #getCurrentTick}. */
    long getWallClockMillis();

    /** Returns whether the coordinates are inside the world. Using a position outside it rejects the edit. */
    boolean isInsideWorld(int x, int y, int z);

    /** Returns the record with {@code name}. All plug-ins share the names, so use a prefix such as {@code guild/}. */
    Optional<NamedRecord> findRecord(String name);

    /** Returns the record with {@code name}, or rejects the edit. */
    default NamedRecord getRecord(String name) {
        return findRecord(name).orElseThrow(() -> new RejectionException("no record: name=" + name));
    }

    /** Creates an empty record, or rejects the edit if one has that name. */
    NamedRecord createRecord(String name);

    default NamedRecord getOrCreateRecord(String name) {
        return findRecord(name).orElseGet(() -> createRecord(name));
    }

    /** Removes a record and returns its items, which the rule must store elsewhere or declare as destroyed. */
    List<ItemStack> removeRecord(String name);

    /**
     * Sends {@code payload}, of up to 1 KiB, to the online players of {@code audience} once the edit is saved. A message
     * arrives at most once: a failure, a rate limit or a congested connection drops it. An edit may send 64.
     *
     * @param topic tells clients how to decode {@code payload}, for example {@code auction/sold}
     */
    void sendMessage(Audience audience, String topic, byte[] payload);

    /** Stores up to 128 bytes, such as a guild tag, that players near {@code playerId} receive. Empty removes them. */
    void setPublicState(long playerId, byte[] state);

    byte[] getPublicState(long playerId);

    /**
     * Creates a resting entity of a positive {@code type}. It belongs to the edit's author: the actor, unless that is an
     * administrator, or the owner of the machine or entity whose step this is.
     */
    Entity spawnEntity(int type, EntityPosition position);

    /** Creates an entity that belongs to the player {@code ownerId}, or to {@link Entity#NO_OWNER}. */
    Entity spawnEntity(int type, EntityPosition position, long ownerId);

    /**
     * Returns the entity if it is in the chunk of {@code hint}, or has left that within the last 10 s. So an empty result
     * proves no removal unless the hint is that recent.
     */
    Optional<Entity> findEntity(long entityId, BlockPosition hint);

    /** Like {@link #findEntity}, but rejects the edit if that finds nothing. */
    default Entity getEntity(long entityId, BlockPosition hint) {
        return findEntity(entityId, hint).orElseThrow(() -> new RejectionException("no entity: entityId=" + entityId));
    }

    /** Returns the entities in the box that includes both corners, by ascending id. The edit uses all chunks of the box. */
    List<Entity> listEntities(BlockPosition corner, BlockPosition oppositeCorner);

    /** Returns the entities within {@code radiusBlocks} of {@code center}, nearest first. */
    List<Entity> listEntitiesNear(EntityPosition center, int radiusBlocks);

    /** Removes an entity and returns its items, which the rule must store elsewhere or declare as destroyed. */
    List<ItemStack> removeEntity(long entityId, BlockPosition hint);

    default List<ItemStack> removeEntity(Entity entity) {
        return removeEntity(entity.getId(), entity.getBlockPosition());
    }

    /**
     * Returns the online players within {@code radiusBlocks}, nearest first. It needs {@link
     * GameRegistry#enablePlayerPositions}. The actor, if there is one, counts as online at the actor's position.
     */
    List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks);

    /**
     * Returns an online player's position, anywhere in the world. At cluster version 2 it finds only the actor and the
     * players in or next to the worker's own areas, so an empty result does not show that a player is offline.
     */
    Optional<PlayerPosition> findPlayerPosition(long playerId);
}
