package dev.wildhearth.engine;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import dev.wildhearth.world.TransientMessage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Translates the operations that all rules share into mutations of a {@link WorkingSet}. */
abstract class RuleContext implements Transaction {
    private final WorkingSet workingSet;

    RuleContext(WorkingSet workingSet) {
        this.workingSet = workingSet;
    }

    @Override
    public int getBlock(BlockPosition position) {
        return getChunk(position, true).getBlock(position.getBlockIndex());
    }

    @Override
    public void setBlock(BlockPosition position, int blockType) {
        Chunk chunk = getChunk(position, true);
        var change = new SetBlock(position.getBlockIndex(), blockType);
        if (!chunk.getBlockData().isEmpty() && chunk.getBlock(change.blockIndex()) != blockType) {
            new BlockDataAccess(workingSet, chunk, change.blockIndex()).removeAllValues();
        }
        workingSet.applyMutation(chunk, change);
    }

    @Override
    public CustomData getBlockData(BlockPosition position) {
        return new BlockDataAccess(workingSet, getChunk(position, false), position.getBlockIndex());
    }

    @Override
    public void scheduleBlockUpdate(BlockPosition position, int delayTicks) {
        new BlockEvents(workingSet).scheduleUpdate(position, delayTicks);
    }

    @Override
    public long getCurrentTick() {
        return workingSet.environment.getCurrentTick();
    }

    @Override
    public GameContent getContent() {
        return workingSet.rules.getContent();
    }

    @Override
    public List<BlockPosition> listNeighbors(BlockPosition position) {
        return workingSet.world.listNeighbors(position);
    }

    @Override
    public Optional<Inventory> findContainer(BlockPosition position) {
        Chunk chunk = getChunk(position, false);
        return chunk.getContainer(position.getBlockIndex()) == null
                ? Optional.empty()
                : Optional.of(new ContainerAccess(workingSet, chunk, position.getBlockIndex()));
    }

    @Override
    public Inventory createContainer(BlockPosition position, ContainerSpec spec) {
        if (findContainer(position).isPresent()) {
            throw new RejectionException("container exists: position=" + position);
        }
        workingSet.applyMutation(
                getChunk(position, false), new SetContainer(position.getBlockIndex(), Optional.of(spec)));
        return getContainer(position);
    }

    @Override
    public List<ItemStack> removeContainer(BlockPosition position) {
        return ((ContainerAccess) getContainer(position)).removeContainer();
    }

    @Override
    public boolean hasPlayer(long playerId) {
        var player = (PlayerRecord) getPlayer(playerId);
        // A ban or kick before the first login writes the record, and raises its epoch.
        return player.getEpoch() > 0 ? player.hasLoggedIn() : player.getVersion() > 0 && !player.hasOnlyAbortedLogins();
    }

    @Override
    public boolean isPlayerErased(long playerId) {
        return ErasureEdit.isTombstone(getPlayer(playerId));
    }

    @Override
    public Inventory getInventory(long playerId) {
        return new ContainerAccess(workingSet, getPlayer(playerId), PlayerRecord.INVENTORY_KEY);
    }

    @Override
    public void teleportPlayer(long playerId, BlockPosition destination) {
        requireInsideWorld(destination);
        Resource player = getPlayer(playerId);
        workingSet.applyMutation(player, Teleport.createMutation(player, destination));
    }

    @Override
    public Optional<Machine> findMachine(BlockPosition position) {
        return Optional.ofNullable(getChunk(position, false).getMachine(position.getBlockIndex()))
                .map(RuleContext::copyMachine);
    }

    @Override
    public void setMachine(BlockPosition position, Machine machine) {
        workingSet.applyMutation(
                getChunk(position, false), new SetMachine(position.getBlockIndex(), Optional.of(copyMachine(machine))));
    }

    @Override
    public void removeMachine(BlockPosition position) {
        workingSet.applyMutation(getChunk(position, false), new SetMachine(position.getBlockIndex(), Optional.empty()));
    }

    @Override
    public CustomData getChunkData(BlockPosition position) {
        return new CustomDataAccess(workingSet, workingSet.getResourceWithCustomData(position.getChunkId()));
    }

    @Override
    public CustomData getPlayerData(long playerId) {
        return new CustomDataAccess(workingSet, getPlayer(playerId));
    }

    @Override
    public void declareCreated(ItemStack items) {
        if (items.uniqueId() != 0) {
            throw new RejectionException("only createUniqueItem creates unique items: uniqueId=" + items.uniqueId());
        }
        workingSet.ledger.subtractItems(items);
    }

    @Override
    public void declareDestroyed(ItemStack items) {
        workingSet.ledger.addItems(items);
    }

    @Override
    public ItemStack createUniqueItem(int itemType) {
        workingSet.countAccess();
        var item = new ItemStack(itemType, 1, workingSet.environment.allocateUniqueItemId());
        workingSet.ledger.subtractItems(item);
        return item;
    }

    @Override
    public long getWallClockMillis() {
        return workingSet.environment.getWallClockMillis();
    }

    @Override
    public boolean isInsideWorld(int x, int y, int z) {
        return workingSet.world.containsBlock(x, y, z);
    }

    void requireInsideWorld(BlockPosition position) {
        if (!isInsideWorld(position.x(), position.y(), position.z())) {
            throw new RejectionException("outside the world: position=" + position);
        }
    }

    @Override
    public Optional<NamedRecord> findRecord(String name) {
        var access = NamedRecordAccess.of(workingSet, name);
        return access.exists() ? Optional.of(access) : Optional.empty();
    }

    @Override
    public NamedRecord createRecord(String name) {
        return NamedRecordAccess.of(workingSet, name).createRecord();
    }

    @Override
    public List<ItemStack> removeRecord(String name) {
        return NamedRecordAccess.of(workingSet, name).removeRecord();
    }

    @Override
    public void sendMessage(Audience audience, String topic, byte[] payload) {
        workingSet.countAccess();
        workingSet.output = workingSet.output.withMessage(new TransientMessage(audience, topic, payload.clone()));
    }

    @Override
    public void setPublicState(long playerId, byte[] state) {
        getPlayerData(playerId).setValue(PlayerRecord.PUBLIC_STATE_KEY, state);
    }

    @Override
    public byte[] getPublicState(long playerId) {
        return getPlayerData(playerId).getValue(PlayerRecord.PUBLIC_STATE_KEY);
    }

    @Override
    public Entity spawnEntity(int type, EntityPosition position) {
        return spawnEntity(type, position, workingSet.isPlayerEdit() ? workingSet.payerId : workingSet.machineOwnerId);
    }

    @Override
    public Entity spawnEntity(int type, EntityPosition position, long ownerId) {
        return workingSet.getEntities().spawnEntity(type, position, ownerId);
    }

    @Override
    public Optional<Entity> findEntity(long entityId, BlockPosition hint) {
        EntityOperations entities = workingSet.getEntities();
        return Optional.ofNullable(entities.traceHint(entityId, hint.getChunkId()))
                .map(entities::createAccess);
    }

    @Override
    public List<Entity> listEntities(BlockPosition corner, BlockPosition oppositeCorner) {
        return workingSet.getEntities().listEntities(corner, oppositeCorner);
    }

    @Override
    public List<Entity> listEntitiesNear(EntityPosition center, int radiusBlocks) {
        return workingSet.getEntities().listEntitiesNear(center, radiusBlocks);
    }

    @Override
    public List<ItemStack> removeEntity(long entityId, BlockPosition hint) {
        return workingSet.getEntities().removeEntity(((EntityAccess) getEntity(entityId, hint)).getEntry());
    }

    @Override
    public List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks) {
        return new PlayerPositionAccess(workingSet, findRequestActor()).listPlayersNear(center, radiusBlocks);
    }

    @Override
    public Optional<PlayerPosition> findPlayerPosition(long playerId) {
        return new PlayerPositionAccess(workingSet, findRequestActor()).findPosition(playerId);
    }

    /** Returns the player whose request the rule serves. */
    @Nullable
    Actor findRequestActor() {
        return null;
    }

    void setReply(byte[] payload, int maxBytes) {
        workingSet.countAccess();
        workingSet.output = workingSet.output.withReply(payload, maxBytes);
    }

    Chunk getChunk(BlockPosition position, boolean withBlocks) {
        return (Chunk) workingSet.getResource(position.getChunkId(), withBlocks);
    }

    private Resource getPlayer(long playerId) {
        return workingSet.getResource(ResourceId.ofPlayer(playerId), false);
    }

    /** A rule must not share a mutable array with the cache. */
    static Machine copyMachine(Machine machine) {
        return new Machine(
                machine.ruleId(),
                machine.label(),
                machine.schedule(),
                machine.configuration().clone());
    }
}
