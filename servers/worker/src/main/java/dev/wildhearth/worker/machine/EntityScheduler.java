package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.engine.EntityEdit;
import dev.wildhearth.engine.EntitySchedule;
import dev.wildhearth.worker.context.PositionFeed;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.scheduling.EntityTimer;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this worker visits a chunk to run the crossings and steps of its entities. As for block updates, a visit
 * is only a hint, and a needless one changes nothing. There are three reasons for one:
 *
 * <ul>
 *   <li>A crossing is due of an entity that this worker has moved or set in motion, or that it has read in its own area.
 *       It follows no other entity, because several workers would then compete for the chunk's lease without end.
 *   <li>This worker owns the area, the stores' index lists the chunk, and a player is near. Only these visits run steps.
 *   <li>This worker owns the area, and the index lists an entity that is on a long way. That covers a failed worker.
 * </ul>
 *
 * <p>Any other chunk costs one bit of the index, and no lease, read or commit.
 */
public final class EntityScheduler implements EntityTimer {
    private static final int ACTIVATION_INTERVAL_TICKS = 5;

    /** Another worker can add an entity, or set a motion, without any change of the index. */
    private static final int ACTIVE_RECHECK_TICKS = 20;

    private static final int TRAVELER_RECHECK_TICKS = 60;
    private static final int RETRY_DELAY_TICKS = 10;

    /** A player in the adjacent chunk finds an entity whose last crossing a failure has lost, even without a rule. */
    private static final int MIN_ACTIVATION_RADIUS_BLOCKS = 32;

    /** A chunk that has a visit scheduled or in progress. */
    static final class TrackedChunk {
        final ResourceId id;
        final EntitySchedule schedule = new EntitySchedule();
        private final LongSet followedIds = new LongOpenHashSet(0);
        private long visitTick = Motion.NO_TICK;

        /** A chunk has one visit at a time, so a backlog cannot build up. */
        private boolean isVisited;

        private boolean isActive;

        TrackedChunk(ResourceId id) {
            this.id = id;
        }
    }

    /** By Morton code of an owned area: the {@link ChunkMasks} of its chunks with entities, and of those with a traveler. */
    private final Long2LongMap entityMasks = new Long2LongOpenHashMap();

    private final Long2LongMap travelerMasks = new Long2LongOpenHashMap();

    /** The due visits whose chunks wait for the {@link LoadWindow}. */
    private final ArrayDeque<TrackedChunk> loadQueue = new ArrayDeque<>();

    private final Map<ResourceId, TrackedChunk> trackedChunks = new HashMap<>();

    /** An element is obsolete unless the key is its {@code visitTick}. */
    private final NavigableMap<Long, List<TrackedChunk>> chunksByVisitTick = new TreeMap<>();

    private final WorkerContext worker;
    private final TickClock clock;
    private final PositionFeed positions;
    private long nextActivationTick;

    public EntityScheduler(WorkerContext worker, TickClock clock, PositionFeed positions) {
        this.worker = worker;
        this.clock = clock;
        this.positions = positions;
    }

    @Override
    public void onEntityDue(ResourceId chunkId, long entityId, long dueTick) {
        TrackedChunk chunk = trackChunk(chunkId);
        chunk.followedIds.add(entityId);
        requestVisit(chunk, dueTick);
    }

    /** Is called in each tick. */
    public void refreshPositions() {
        positions.refreshPositions(hasChunks() || worker.engine().getRules().needsPlayerPositions());
    }

    void startDueVisits(long currentTick, StepContext session) {
        if (session.isLogStalled(worker.loop().getMonotonicNanos())) {
            return;
        }
        if (currentTick >= nextActivationTick && !entityMasks.isEmpty()) {
            nextActivationTick = currentTick + ACTIVATION_INTERVAL_TICKS;
            activateChunks(currentTick);
        }
        while (!chunksByVisitTick.isEmpty() && chunksByVisitTick.firstKey() <= currentTick) {
            Map.Entry<Long, List<TrackedChunk>> dueChunks = chunksByVisitTick.pollFirstEntry();
            for (TrackedChunk chunk : dueChunks.getValue()) {
                if (chunk.visitTick == dueChunks.getKey()) {
                    startDueVisit(chunk, currentTick, session);
                }
            }
        }
    }

    private void startDueVisit(TrackedChunk chunk, long currentTick, StepContext session) {
        chunk.visitTick = Motion.NO_TICK;
        if (chunk.isVisited) {
            requestVisit(chunk, currentTick + 1);
            return;
        }
        chunk.isVisited = true;
        if (session.leases().findLease(chunk.id) == null) {
            loadQueue.add(chunk);
        } else {
            startVisit(chunk, session);
        }
    }

    /** Starts one visit that waits for its chunk, and returns false if none does. */
    boolean tryStartLoad(StepContext session, LoadWindow loadWindow) {
        TrackedChunk chunk = loadQueue.poll();
        if (chunk != null) {
            loadWindow.startLoad(session.leases(), chunk.id, worker.loop().getMonotonicNanos());
            startVisit(chunk, session);
        }
        return chunk != null;
    }

    boolean hasChunks() {
        return !entityMasks.isEmpty() || !trackedChunks.isEmpty();
    }

    /** {@code entry} is null if the chunk has no entities, or its area has another owner. */
    void setIndexEntry(ResourceId chunkId, MachineIndex.@Nullable Entry entry) {
        boolean hasTraveler = entry != null && entry.hasTraveler();
        setBit(entityMasks, chunkId, entry != null);
        setBit(travelerMasks, chunkId, hasTraveler);
        if (hasTraveler) {
            requestVisit(trackChunk(chunkId), clock.getCurrentTick());
        }
    }

    /** Returns the due edits of a chunk that a visit has loaded, and schedules its next visit. */
    List<EntityEdit> planEdits(TrackedChunk tracked, Chunk chunk) {
        long currentTick = clock.getCurrentTick();
        boolean isOwned = worker.ownsChunk(tracked.id);
        tracked.isActive = isOwned && hasPlayerNear(tracked.id);
        EntitySchedule.Plan plan = tracked.schedule.planEdits(
                worker.engine(),
                chunk,
                currentTick,
                entityId -> isOwned || tracked.followedIds.contains(entityId),
                tracked.isActive ? positions : null);
        tracked.followedIds.removeIf((long entityId) -> !hasPendingCrossing(chunk, entityId, currentTick));
        // Without either, the next entity that arrives from another worker changes the index.
        tracked.isActive &=
                hasBit(entityMasks, tracked.id) || chunk.getEntities().size() > 0;
        long recheckTick = Motion.NO_TICK;
        if (tracked.isActive) {
            recheckTick = Math.min(plan.nextStepTick(), currentTick + ACTIVE_RECHECK_TICKS);
        } else if (hasBit(travelerMasks, tracked.id)) {
            recheckTick = currentTick + TRAVELER_RECHECK_TICKS;
        }
        requestVisit(tracked, Math.min(plan.nextCrossingTick(), recheckTick));
        for (EntityEdit edit : plan.dueEdits()) {
            if (edit instanceof EntityEdit.Crossing crossing
                    && crossing.startedStepTick() != 0
                    && worker.ownsChunk(crossing.targetChunkId())) {
                TrackedChunk target = trackChunk(crossing.targetChunkId());
                target.schedule.expectArrival(crossing);
                requestVisit(target, currentTick + 1);
            }
        }
        return plan.dueEdits();
    }

    void onVisitFinished(TrackedChunk chunk) {
        chunk.isVisited = false;
        if (chunk.visitTick == Motion.NO_TICK) {
            trackedChunks.remove(chunk.id);
        }
    }

    /** A crossing could not run or commit. */
    void retryCrossing(ResourceId chunkId, long entityId) {
        onEntityDue(chunkId, entityId, clock.getCurrentTick() + RETRY_DELAY_TICKS);
    }

    /** A visit could not run. */
    void retryVisit(ResourceId chunkId) {
        requestVisit(trackChunk(chunkId), clock.getCurrentTick() + RETRY_DELAY_TICKS);
    }

    private TrackedChunk trackChunk(ResourceId chunkId) {
        return trackedChunks.computeIfAbsent(chunkId, TrackedChunk::new);
    }

    private void startVisit(TrackedChunk chunk, StepContext session) {
        session.scheduler().scheduleEdit(new EntityVisit(worker, session, this, chunk), PendingEdit.WorkClass.MACHINE);
    }

    /** Its cost follows the players, not the size of the index. */
    private void activateChunks(long currentTick) {
        var areaIds = new HashSet<AreaId>();
        positions.getOccupiedAreas().forEach(areaId -> areaIds.addAll(areaId.listNeighborhood()));
        for (AreaId areaId : areaIds) {
            for (ResourceId chunkId : ChunkMasks.listChunks(areaId, entityMasks.get(areaId.mortonCode()))) {
                TrackedChunk tracked = trackedChunks.get(chunkId);
                if ((tracked == null || !tracked.isActive) && hasPlayerNear(chunkId)) {
                    requestVisit(trackChunk(chunkId), currentTick);
                }
            }
        }
    }

    private boolean hasPlayerNear(ResourceId chunkId) {
        return positions.hasPlayerNearChunk(
                chunkId,
                Math.max(
                        MIN_ACTIVATION_RADIUS_BLOCKS, worker.engine().getRules().getMaxActivationRadiusBlocks()));
    }

    private static boolean hasPendingCrossing(Chunk chunk, long entityId, long tick) {
        EntityState entity = chunk.getEntities().get(chunk.getEntities().findKey(entityId));
        return entity != null && entity.motion().findExitTick(chunk.getId(), tick) != Motion.NO_TICK;
    }

    private static boolean hasBit(Long2LongMap masks, ResourceId chunkId) {
        return (masks.get(AreaId.ofChunk(chunkId).mortonCode()) & ChunkMasks.computeBit(chunkId)) != 0;
    }

    private static void setBit(Long2LongMap masks, ResourceId chunkId, boolean isSet) {
        long areaCode = AreaId.ofChunk(chunkId).mortonCode();
        long bit = ChunkMasks.computeBit(chunkId);
        long mask = isSet ? masks.get(areaCode) | bit : masks.get(areaCode) & ~bit;
        if (mask == 0) {
            masks.remove(areaCode);
        } else {
            masks.put(areaCode, mask);
        }
    }

    /** Keeps a scheduled visit that is earlier. */
    private void requestVisit(TrackedChunk chunk, long tick) {
        if (tick < chunk.visitTick) {
            chunk.visitTick = tick;
            chunksByVisitTick.computeIfAbsent(tick, _ -> new ArrayList<>()).add(chunk);
        }
    }
}
