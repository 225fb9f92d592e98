package dev.wildhearth.engine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.SetEntity;
import dev.wildhearth.world.Mutation.SetEntityData;
import dev.wildhearth.world.Mutation.SetEntityDeparture;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds, creates, moves and removes the entities of one run. Only a spawn adds an entity without removing it from another
 * chunk in the same run, and a spawn takes a new id, so no rule can duplicate one.
 */
final class EntityOperations {
    /** A hint stays valid for 10 s. */
    private static final int DEPARTURE_RETENTION_TICKS = 200;

    /** Bounds the chunks that one outdated hint makes an edit lease. */
    private static final int MAX_DEPARTURE_COUNT = 16;

    /** Crossings may fill a chunk to this multiple of the quota for spawns. */
    private static final int CROSSING_QUOTA_FACTOR = 4;

    /** An entity that exists. It is valid until the entity moves or is removed. */
    record Entry(Chunk chunk, int key) {
        EntityState getState() {
            return requireNonNull(chunk.getEntities().get(key));
        }
    }

    private final WorkingSet workingSet;

    /** Positions do not change during a run, although the clock may. */
    private final long tick;

    /** The entities that this run has moved to another chunk. */
    private final Map<Long, ResourceId> movedChunkIds = new HashMap<>();

    /** The keys that this run has freed. No other entity gets one, so a key names one entity throughout a delta. */
    private final Map<Location, Long> previousIdsByLocation = new HashMap<>();

    private final EntityVersioner versioner;

    /** The moves and removals that have begun. A limit or a stack overflow can end one between two mutations. */
    private int unfinishedCount;

    EntityOperations(WorkingSet workingSet) {
        this.workingSet = workingSet;
        tick = workingSet.environment.getCurrentTick();
        versioner = new EntityVersioner(workingSet);
    }

    EntityVersioner getVersioner() {
        return versioner;
    }

    long getTick() {
        return tick;
    }

    EntityPosition computePosition(Entry entry) {
        return entry.getState().computePosition(entry.chunk().getId(), tick);
    }

    Entity spawnEntity(int type, EntityPosition position, long ownerId) {
        workingSet.requireClusterVersion("entities", EntityState.CLUSTER_VERSION);
        requireValidType(type);
        if (ownerId != Entity.NO_OWNER) {
            var _ = ResourceId.ofPlayer(ownerId);
        }
        Chunk chunk = getChunk(position.getChunkId());
        QuotaLedger.requireQuota("chunkEntities", chunk.getEntities().size() + 1L, workingSet.quotas.chunkEntities());
        long entityId = workingSet.environment.allocateUniqueItemId();
        addEntity(chunk, new EntityState(entityId, type, ownerId, tick, tick, 0, Motion.ofRest(position)));
        return new EntityAccess(workingSet, entityId, chunk.getId());
    }

    /** Returns the entity if it is in {@code chunkId}, or if this run has moved it. */
    @Nullable
    Entry findEntry(long entityId, ResourceId chunkId) {
        Chunk chunk = getChunk(movedChunkIds.getOrDefault(entityId, chunkId));
        int key = chunk.getEntities().findKey(entityId);
        return key == EntityTable.NO_KEY ? null : new Entry(chunk, key);
    }

    /** Like {@link #traceEntry}, for a client's hint. A teleport's destination is not for those who come by later. */
    @Nullable
    Entry traceHint(long entityId, ResourceId hintChunkId) {
        return traceEntry(entityId, hintChunkId, tick - DEPARTURE_RETENTION_TICKS);
    }

    /** Like {@link #findEntry}, but also follows the entity's recent departures. */
    @Nullable
    Entry traceEntry(long entityId, ResourceId hintChunkId) {
        return traceEntry(entityId, hintChunkId, Long.MIN_VALUE);
    }

    private @Nullable Entry traceEntry(long entityId, ResourceId hintChunkId, long minTeleportTick) {
        ResourceId chunkId = hintChunkId;
        for (int count = 0; count <= MAX_DEPARTURE_COUNT; count++) {
            Entry entry = findEntry(entityId, chunkId);
            EntityTable.Departure departure = getChunk(chunkId).getEntities().findDeparture(entityId);
            if (entry != null || departure == null) {
                return entry;
            }
            ResourceId targetId = departure.targetChunkId();
            if (departure.tick() < minTeleportTick
                    && (Math.abs(targetId.getChunkX() - chunkId.getChunkX()) > 1
                            || Math.abs(targetId.getChunkZ() - chunkId.getChunkZ()) > 1)) {
                return null;
            }
            chunkId = targetId;
        }
        return null;
    }

    Entity createAccess(Entry entry) {
        return new EntityAccess(workingSet, entry.getState().id(), entry.chunk().getId());
    }

    List<Entity> listEntities(BlockPosition corner, BlockPosition oppositeCorner) {
        var box = BlockBox.ofCorners(corner, oppositeCorner);
        return listEntries(box).stream()
                .filter(entry -> box.contains(computePosition(entry).toBlockPosition()))
                .map(this::createAccess)
                .toList();
    }

    List<Entity> listEntitiesNear(EntityPosition center, int radiusBlocks) {
        PlayerPositionAccess.requireValidRadius(radiusBlocks, 0);
        ToDoubleFunction<Entry> distance = entry -> computePosition(entry).computeDistanceBlocks(center);
        return listEntries(BlockBox.ofRadius(center.toBlockPosition(), radiusBlocks)).stream()
                .filter(entry -> distance.applyAsDouble(entry) <= radiusBlocks)
                .sorted(Comparator.comparingDouble(distance))
                .map(this::createAccess)
                .toList();
    }

    /** Returns the contents of the entity's container. */
    List<ItemStack> removeEntity(Entry entry) {
        unfinishedCount++;
        Chunk chunk = entry.chunk();
        previousIdsByLocation.put(
                Location.ofBlock(chunk.getId(), entry.key()), entry.getState().id());
        List<ItemStack> contents = chunk.getContainer(entry.key()) == null
                ? List.of()
                : new ContainerAccess(workingSet, chunk, entry.key()).removeContainer();
        for (String dataKey : chunk.getEntities().listDataKeys(entry.key(), "")) {
            workingSet.applyMutation(chunk, new SetEntityData(entry.key(), dataKey, new byte[0]));
        }
        workingSet.applyMutation(chunk, new SetEntity(entry.key(), Optional.empty()));
        unfinishedCount--;
        return contents;
    }

    void setMotion(Entry entry, Motion motion) {
        long waypointTick = motion.startTick();
        requireInsideWorld(motion.start());
        for (Motion.Segment segment : motion.segments()) {
            waypointTick += segment.durationTicks();
            requireInsideWorld(motion.computePosition(waypointTick));
        }
        ResourceId chunkId =
                PathExit.findNextPosition(motion, entry.chunk().getId(), tick).getChunkId();
        if (!chunkId.equals(entry.chunk().getId())) {
            moveEntity(entry, entry.getState().withMotion(motion), chunkId);
        } else if (!motion.equals(entry.getState().motion())) {
            workingSet.applyMutation(entry.chunk(), new Mutation.SetEntityMotion(entry.key(), motion));
        }
    }

    /** A rule may have caught the exception that left an entity in two chunks, or without part of its contents. */
    void requireFinishedOperations() {
        if (unfinishedCount > 0) {
            throw new RuleFaultException("the move or removal of an entity has failed, and the rule has continued");
        }
    }

    /** Is called after the rule, like {@link BlockEvents#reportScheduledUpdates}. */
    void reportMotions() {
        for (WorkingSet.UndoEntry entry : workingSet.getUndoLog()) {
            int key = switch (entry.inverse()) {
                case SetEntity set -> set.entityKey();
                case Mutation.SetEntityMotion set -> set.entityKey();
                default -> EntityTable.NO_KEY;
            };
            EntityState entity = key == EntityTable.NO_KEY
                    ? null
                    : ((Chunk) entry.resource()).getEntities().get(key);
            if (entity != null) {
                ResourceId chunkId = entry.resource().getId();
                boolean isArrival = entry.inverse() instanceof SetEntity;
                long dueTick = isArrival ? tick + 1 : entity.motion().findExitTick(chunkId, tick);
                if (dueTick != Motion.NO_TICK) {
                    workingSet.environment.onEntityDue(chunkId, entity.id(), dueTick);
                }
            }
        }
    }

    static void requireValidType(int type) {
        if (type < 1) {
            throw new IllegalArgumentException("entityType must be positive: entityType=" + type);
        }
    }

    /** A rule may catch the rejection for a full chunk, because that precedes the first mutation. */
    private void moveEntity(Entry source, EntityState entity, ResourceId targetChunkId) {
        Chunk sourceChunk = source.chunk();
        Chunk targetChunk = getChunk(targetChunkId);
        if (targetChunk.getEntities().size() >= (long) CROSSING_QUOTA_FACTOR * workingSet.quotas.chunkEntities()) {
            throw new RejectionException("chunk has too many entities: chunkId=" + targetChunkId);
        }
        unfinishedCount++;
        int targetKey = addEntity(targetChunk, entity);
        copyContents(source, new Entry(targetChunk, targetKey));
        var _ = removeEntity(source);
        movedChunkIds.put(entity.id(), targetChunkId);
        if (targetChunk.getEntities().findDeparture(entity.id()) != null) {
            workingSet.applyMutation(targetChunk, new SetEntityDeparture(entity.id(), Optional.empty()));
        }
        for (long expiredId : sourceChunk.getEntities().listDeparturesBefore(tick - DEPARTURE_RETENTION_TICKS)) {
            workingSet.applyMutation(sourceChunk, new SetEntityDeparture(expiredId, Optional.empty()));
        }
        workingSet.applyMutation(
                sourceChunk,
                new SetEntityDeparture(entity.id(), Optional.of(new EntityTable.Departure(targetChunkId, tick))));
        unfinishedCount--;
    }

    /** Returns the entity's key. Only the choice of a branch can have left a copy in {@code chunk}. */
    private int addEntity(Chunk chunk, EntityState entity) {
        if (chunk.getEntities().findKey(entity.id()) != EntityTable.NO_KEY) {
            throw new RuleFaultException(
                    "entity exists twice: entityId=%d chunkId=%s".formatted(entity.id(), chunk.getId()));
        }
        int key = chunk.getEntities()
                .selectFreeKey(
                        entity.id(),
                        freeKey -> previousIdsByLocation.getOrDefault(
                                        Location.ofBlock(chunk.getId(), freeKey), entity.id())
                                != entity.id());
        workingSet.applyMutation(chunk, new SetEntity(key, Optional.of(entity)));
        return key;
    }

    /** No stack limit applies, because one may have been lowered since the items were stored. */
    private void copyContents(Entry source, Entry target) {
        EntityTable entities = source.chunk().getEntities();
        for (String dataKey : entities.listDataKeys(source.key(), "")) {
            workingSet.applyMutation(
                    target.chunk(), new SetEntityData(target.key(), dataKey, entities.getValue(source.key(), dataKey)));
        }
        Container container = source.chunk().getContainer(source.key());
        if (container != null) {
            workingSet.applyMutation(
                    target.chunk(), new Mutation.SetContainer(target.key(), Optional.of(container.getSpec())));
            List<ItemStack> slots = container.getSlots();
            for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
                if (!slots.get(slotIndex).isEmpty()) {
                    workingSet.applyMutation(
                            target.chunk(), new Mutation.SetSlot(target.key(), slotIndex, slots.get(slotIndex)));
                }
            }
        }
    }

    /** Returns the entities of all chunks that {@code box} overlaps, by ascending id. */
    private List<Entry> listEntries(BlockBox box) {
        // All chunks are declared before one is used, so that the missing ones cost one restart together.
        List<ResourceId> chunkIds = box.listChunkIds(workingSet.world);
        chunkIds.forEach(workingSet::declareResource);
        var entries = new ArrayList<Entry>();
        for (ResourceId chunkId : chunkIds) {
            Chunk chunk = getChunk(chunkId);
            for (int key : chunk.getEntities().asMap().keySet()) {
                workingSet.countAccess();
                entries.add(new Entry(chunk, key));
            }
        }
        entries.sort(Comparator.comparingLong(entry -> entry.getState().id()));
        return entries;
    }

    private void requireInsideWorld(EntityPosition position) {
        if (!workingSet.world.contains(position.getChunkId())) {
            throw new RejectionException("outside the world: position=" + position);
        }
    }

    private Chunk getChunk(ResourceId chunkId) {
        return (Chunk) workingSet.getResource(chunkId, false);
    }
}
