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
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this worker visits a chunk to run the crossings and steps of its entities. As for block updates, a visit
 * is only a hint, and a needless one changes nothing. There are three reasons for one:
 *
 * <ul>
 *   <li>This worker has set a motion or read one, and its crossing is due.
 *   <li>This worker owns the area, the stores' index lists the chunk, and a player is near. Only these visits run steps.
 *   <li>This worker owns the area, and the index lists an entity that is on a long way. That covers a failed worker.
 * </ul>
 *
 * <p>Any other chunk costs one entry of the index, and no lease, read or commit.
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
        private long visitTick = Motion.NO_TICK;

        /** A chunk has one visit at a time, so a backlog cannot build up. */
        private boolean isVisited;

        private boolean isActive;

        TrackedChunk(ResourceId id) {
            this.id = id;
        }
    }

    private final Map<AreaId, Map<ResourceId, MachineIndex.Entry>> indexEntriesByArea = new HashMap<>();
    private final Map<ResourceId, TrackedChunk> trackedChunks = new HashMap<>();
    private final NavigableSet<TrackedChunk> scheduledChunks = new TreeSet<>(
            Comparator.comparingLong((TrackedChunk chunk) -> chunk.visitTick).thenComparing(chunk -> chunk.id));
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
    public void onEntityDue(ResourceId chunkId, long dueTick) {
        requestVisit(trackedChunks.computeIfAbsent(chunkId, TrackedChunk::new), dueTick);
    }

    /** Is called in each tick. */
    public void refreshPositions() {
        positions.refreshPositions(hasChunks() || worker.engine().getRules().needsPlayerPositions());
    }

    public void startDueVisits(long currentTick, StepContext session) {
        if (currentTick >= nextActivationTick && !indexEntriesByArea.isEmpty()) {
            nextActivationTick = currentTick + ACTIVATION_INTERVAL_TICKS;
            activateChunks(currentTick);
        }
        while (!scheduledChunks.isEmpty() && scheduledChunks.first().visitTick <= currentTick) {
            TrackedChunk chunk = scheduledChunks.removeFirst();
            chunk.visitTick = Motion.NO_TICK;
            if (chunk.isVisited) {
                requestVisit(chunk, currentTick + 1);
            } else {
                chunk.isVisited = true;
                session.scheduler()
                        .scheduleEdit(new EntityVisit(worker, session, this, chunk), PendingEdit.WorkClass.MACHINE);
            }
        }
    }

    boolean hasChunks() {
        return !indexEntriesByArea.isEmpty() || !trackedChunks.isEmpty();
    }

    /** {@code entry} is null if the chunk has no entities, or its area has another owner. */
    void setIndexEntry(ResourceId chunkId, MachineIndex.@Nullable Entry entry) {
        AreaId areaId = AreaId.ofChunk(chunkId);
        if (entry == null) {
            indexEntriesByArea.computeIfPresent(areaId, (_, entries) -> {
                entries.remove(chunkId);
                return entries.isEmpty() ? null : entries;
            });
            return;
        }
        indexEntriesByArea.computeIfAbsent(areaId, _ -> new HashMap<>(2)).put(chunkId, entry);
        if (entry.hasTraveler()) {
            onEntityDue(chunkId, clock.getCurrentTick());
        }
    }

    /** Returns the due edits of a chunk that a visit has loaded, and schedules its next visit. */
    List<EntityEdit> planEdits(TrackedChunk tracked, Chunk chunk) {
        long currentTick = clock.getCurrentTick();
        AreaId areaId = AreaId.ofChunk(tracked.id);
        tracked.isActive =
                worker.nodeId().equals(worker.placement().findOwner(areaId).orElse(null)) && hasPlayerNear(tracked.id);
        EntitySchedule.Plan plan =
                tracked.schedule.planEdits(worker.engine(), chunk, currentTick, tracked.isActive ? positions : null);
        MachineIndex.Entry entry =
                indexEntriesByArea.getOrDefault(areaId, Map.of()).get(tracked.id);
        // Without either, the next entity that arrives from another worker changes the index.
        tracked.isActive &= entry != null || chunk.getEntities().size() > 0;
        requestVisit(tracked, plan.nextCrossingTick());
        if (tracked.isActive) {
            requestVisit(tracked, Math.min(plan.nextStepTick(), currentTick + ACTIVE_RECHECK_TICKS));
        } else if (entry != null && entry.hasTraveler()) {
            requestVisit(tracked, currentTick + TRAVELER_RECHECK_TICKS);
        }
        return plan.dueEdits();
    }

    void onVisitFinished(TrackedChunk chunk) {
        chunk.isVisited = false;
        if (chunk.visitTick == Motion.NO_TICK) {
            trackedChunks.remove(chunk.id);
        }
    }

    /** A visit or a crossing could not run or commit. */
    void retryVisit(ResourceId chunkId) {
        onEntityDue(chunkId, clock.getCurrentTick() + RETRY_DELAY_TICKS);
    }

    /** Its cost follows the players, not the size of the index. */
    private void activateChunks(long currentTick) {
        var areaIds = new HashSet<AreaId>();
        positions.getOccupiedAreas().forEach(areaId -> areaIds.addAll(areaId.listNeighborhood()));
        for (AreaId areaId : areaIds) {
            for (ResourceId chunkId :
                    indexEntriesByArea.getOrDefault(areaId, Map.of()).keySet()) {
                TrackedChunk tracked = trackedChunks.get(chunkId);
                if ((tracked == null || !tracked.isActive) && hasPlayerNear(chunkId)) {
                    onEntityDue(chunkId, currentTick);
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

    /** Keeps a scheduled visit that is earlier. */
    private void requestVisit(TrackedChunk chunk, long tick) {
        if (tick < chunk.visitTick) {
            scheduledChunks.remove(chunk);
            chunk.visitTick = tick;
            scheduledChunks.add(chunk);
        }
    }
}
