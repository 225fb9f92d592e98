package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.scheduling.BlockUpdateTimer;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.world.BlockUpdateQueue;
import dev.wildhearth.world.ResourceId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this worker visits a chunk to run its due block updates. The updates are part of the chunk, so a visit is
 * only a hint: a needless one changes nothing. There are two reasons for one:
 *
 * <ul>
 *   <li>This worker has scheduled an update that is due soon. It probably still holds the lease, and so is on time.
 *       Outside its own areas that reason lasts for {@link #WINDOW_TICKS}, or workers would compete for the lease without end.
 *   <li>This worker owns the chunk's area, and the stores' index lists pending updates. That covers long delays, and the
 *       updates of a worker that has failed, at most {@link #WINDOW_TICKS} late.
 * </ul>
 */
public final class BlockUpdateScheduler implements BlockUpdateTimer {
    private static final int WINDOW_TICKS = MachineIndex.Entry.UPDATE_WINDOW_TICKS;
    private static final int RETRY_DELAY_TICKS = 10;

    /** The next visit of a chunk that the index lists with {@code windowStartTick}. */
    private record IndexedVisit(long tick, ResourceId chunkId, long windowStartTick) {}

    /**
     * Where a chunk's next visit continues. Deferred updates stay at the head of the queue, so a sweep passes them, and
     * starts again after the last update that was due at {@code tick}.
     */
    record Sweep(long tick, int deferredCount) {}

    private final Map<ResourceId, Sweep> sweepsByChunk = new HashMap<>();
    private final NavigableMap<Long, Set<ResourceId>> localVisitsByTick = new TreeMap<>();
    private final Map<ResourceId, IndexedVisit> indexedVisitsByChunk = new HashMap<>();
    private final NavigableSet<IndexedVisit> indexedVisits =
            new TreeSet<>(Comparator.comparingLong(IndexedVisit::tick).thenComparing(IndexedVisit::chunkId));

    /** A chunk has one visit at a time, so a backlog cannot build up. */
    private final Set<ResourceId> activeChunkIds = new HashSet<>();

    /** The last tick in which this worker visits a chunk of another worker's area. */
    private final Map<ResourceId, Long> lastVisitTicksByChunk = new HashMap<>();

    /** The chunk whose update is running. */
    private @Nullable ResourceId updatedChunkId;

    private final WorkerContext worker;
    private final TickClock clock;

    public BlockUpdateScheduler(WorkerContext worker, TickClock clock) {
        this.worker = worker;
        this.clock = clock;
    }

    @Override
    public long getCurrentTick() {
        return clock.getCurrentTick();
    }

    @Override
    public void onBlockUpdateScheduled(ResourceId chunkId, long dueTick) {
        IndexedVisit visit = indexedVisitsByChunk.get(chunkId);
        if (dueTick <= getCurrentTick() + WINDOW_TICKS) {
            addLocalVisit(chunkId, dueTick);
            if (!worker.ownsChunk(chunkId)) {
                // An update in another worker's area passes its own limit on, so a chain of updates cannot extend it.
                long lastTick = updatedChunkId == null || worker.ownsChunk(updatedChunkId)
                        ? getCurrentTick() + WINDOW_TICKS
                        : lastVisitTicksByChunk.getOrDefault(updatedChunkId, 0L);
                lastVisitTicksByChunk.merge(chunkId, lastTick, Math::max);
            }
        } else if (visit != null && dueTick < visit.tick()) {
            setIndexedVisit(chunkId, new IndexedVisit(dueTick, chunkId, visit.windowStartTick()));
        }
    }

    public void startDueVisits(long currentTick, StepContext session) {
        if (session.isLogStalled(worker.loop().getMonotonicNanos())) {
            return;
        }
        lastVisitTicksByChunk.values().removeIf(lastTick -> lastTick < currentTick);
        while (!localVisitsByTick.isEmpty() && localVisitsByTick.firstKey() <= currentTick) {
            for (ResourceId chunkId : localVisitsByTick.pollFirstEntry().getValue()) {
                if ((lastVisitTicksByChunk.containsKey(chunkId) || worker.ownsChunk(chunkId))
                        && !tryStartVisit(chunkId, session, false)) {
                    addLocalVisit(chunkId, currentTick + 1);
                }
            }
        }
        while (!indexedVisits.isEmpty() && indexedVisits.first().tick() <= currentTick) {
            IndexedVisit visit = indexedVisits.first();
            // An update that this worker has not scheduled may have blocked another worker, so it is isolated.
            int delayTicks = tryStartVisit(visit.chunkId(), session, true) ? WINDOW_TICKS : 1;
            setIndexedVisit(
                    visit.chunkId(),
                    new IndexedVisit(currentTick + delayTicks, visit.chunkId(), visit.windowStartTick()));
        }
    }

    /** {@code entry} is null if the chunk has no pending updates, or its area has another owner. */
    void setIndexEntry(ResourceId chunkId, MachineIndex.@Nullable Entry entry) {
        setIndexedVisit(
                chunkId,
                entry == null
                        ? null
                        : new IndexedVisit(entry.getWindowStartTick(), chunkId, entry.getWindowStartTick()));
    }

    /** A visit has read the chunk. If {@code earliestDueTick} has come, it runs updates, and another visit follows. */
    void onChunkRead(ResourceId chunkId, long earliestDueTick, long currentTick) {
        long dueTick = earliestDueTick == BlockUpdateQueue.NO_TICK ? Long.MAX_VALUE : earliestDueTick;
        if (dueTick <= currentTick) {
            addLocalVisit(chunkId, currentTick + 1);
        }
        IndexedVisit visit = indexedVisitsByChunk.get(chunkId);
        if (visit != null) {
            // Another worker can add an update to the listed window without any change of the listing.
            long recheckTick = Math.max(visit.windowStartTick(), currentTick + WINDOW_TICKS);
            setIndexedVisit(
                    chunkId, new IndexedVisit(Math.min(dueTick, recheckTick), chunkId, visit.windowStartTick()));
        }
    }

    /** Returns the result of {@code run}, which runs an update of {@code chunkId}. */
    ExecutionResult runUpdate(ResourceId chunkId, Supplier<ExecutionResult> run) {
        updatedChunkId = chunkId;
        try {
            return run.get();
        } finally {
            updatedChunkId = null;
        }
    }

    /** Removes and returns the chunk's unfinished sweep, or returns a new one. */
    Sweep takeSweep(ResourceId chunkId) {
        Sweep sweep = sweepsByChunk.remove(chunkId);
        return sweep != null ? sweep : new Sweep(getCurrentTick(), 0);
    }

    void continueSweep(ResourceId chunkId, Sweep sweep) {
        sweepsByChunk.put(chunkId, sweep);
    }

    void onVisitFinished(ResourceId chunkId) {
        activeChunkIds.remove(chunkId);
    }

    /** An update could not run or commit, and so may still be pending. */
    void retryVisit(ResourceId chunkId) {
        addLocalVisit(chunkId, getCurrentTick() + RETRY_DELAY_TICKS);
    }

    private boolean tryStartVisit(ResourceId chunkId, StepContext session, boolean isIsolated) {
        if (!activeChunkIds.add(chunkId)) {
            return false;
        }
        session.scheduler()
                .scheduleEdit(
                        new ChunkVisit(worker, session, this, chunkId, isIsolated), PendingEdit.WorkClass.MACHINE);
        return true;
    }

    private void addLocalVisit(ResourceId chunkId, long tick) {
        localVisitsByTick.computeIfAbsent(tick, _ -> new LinkedHashSet<>()).add(chunkId);
    }

    private void setIndexedVisit(ResourceId chunkId, @Nullable IndexedVisit visit) {
        IndexedVisit previous =
                visit == null ? indexedVisitsByChunk.remove(chunkId) : indexedVisitsByChunk.put(chunkId, visit);
        if (previous != null) {
            indexedVisits.remove(previous);
        }
        if (visit != null) {
            indexedVisits.add(visit);
        }
    }
}
