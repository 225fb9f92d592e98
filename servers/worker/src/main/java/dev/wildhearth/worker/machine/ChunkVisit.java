package dev.wildhearth.worker.machine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.BlockUpdate;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceId;
import java.util.List;

/** Loads a chunk, and starts a {@link BlockUpdateStep} for each of its due updates. It ends when they have all run. */
final class ChunkVisit extends PendingEdit {
    private static final int TYPICAL_UPDATE_BYTES = 64;

    final WorkerContext worker;
    final StepContext context;

    private final BlockUpdateScheduler scheduler;
    private final ResourceId chunkId;
    private final boolean isIsolated;
    private final ResourceSet resources;
    private int unfinishedStepCount;
    private long sweepTick;
    private int deferredCount;

    /** Whether the sweep may have more updates than this visit has started. */
    private boolean isFull;

    ChunkVisit(
            WorkerContext worker,
            StepContext context,
            BlockUpdateScheduler scheduler,
            ResourceId chunkId,
            boolean isIsolated) {
        this.worker = worker;
        this.context = context;
        this.scheduler = scheduler;
        this.chunkId = chunkId;
        this.isIsolated = isIsolated;
        resources = context.rules().getEngine().prepareEmptyEdit(chunkId).getResources();
    }

    @Override
    public ResourceSet getResources() {
        return resources;
    }

    @Override
    protected Object createFailureKey() {
        return List.of(ChunkVisit.class, chunkId);
    }

    @Override
    protected boolean tryExecute() {
        var chunk = (Chunk) requireNonNull(context.rules().findResource(chunkId));
        long currentTick = scheduler.getCurrentTick();
        if (!chunk.getBlockUpdates().listDueUpdates(currentTick, 1).isEmpty() && !chunk.hasTerrain()) {
            resources.addChunkWithBlocks(BlockPosition.ofBlockIndex(chunkId, 0));
            return false;
        }
        BlockUpdateScheduler.Sweep sweep = scheduler.takeSweep(chunkId);
        sweepTick = Math.min(sweep.tick(), currentTick);
        deferredCount = sweep.deferredCount();
        int maxCount = computeMaxUpdateCount();
        List<Mutation.SetBlockUpdate> dueUpdates =
                chunk.getBlockUpdates().listDueUpdates(sweepTick, deferredCount + maxCount);
        dueUpdates = dueUpdates.subList(Math.min(deferredCount, dueUpdates.size()), dueUpdates.size());
        isFull = dueUpdates.size() == maxCount;
        scheduler.onChunkRead(chunkId, chunk.getBlockUpdates().getEarliestDueTick(), currentTick);
        unfinishedStepCount = dueUpdates.size();
        if (dueUpdates.isEmpty()) {
            scheduler.onVisitFinished(chunkId);
        }
        for (Mutation.SetBlockUpdate due : dueUpdates) {
            BlockUpdate update = context.rules().getEngine().prepareBlockUpdate(chunk, due.blockIndex());
            context.scheduler().scheduleEdit(new BlockUpdateStep(this, update, isIsolated), WorkClass.MACHINE);
        }
        return true;
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        return false;
    }

    @Override
    public void onAborted() {
        scheduler.onVisitFinished(chunkId);
        retryLater();
    }

    ResourceId getChunkId() {
        return chunkId;
    }

    StepBudgets.Payer getPayer() {
        return StepBudgets.Payer.of(0, StepBudgets.Kind.AREA_BLOCK_UPDATES, chunkId);
    }

    /** Further updates would only be skipped by the {@link StepLimiter}. */
    private int computeMaxUpdateCount() {
        long affordableCount = Math.min(
                context.limiter().budgets.getUnreservedBytes(getPayer()) / TYPICAL_UPDATE_BYTES,
                context.limiter().stores.getRemainingWeight(chunkId));
        return Math.clamp(affordableCount, 0, BlockUpdate.MAX_COUNT_PER_CHUNK_TICK - 1) + 1;
    }

    ExecutionResult runUpdate(PreparedEdit edit) {
        return scheduler.runUpdate(chunkId, () -> context.rules().executeEdit(edit, chunkId));
    }

    void retryLater() {
        scheduler.retryVisit(chunkId);
    }

    void onStepDeferred() {
        deferredCount++;
    }

    void onStepFinished() {
        if (--unfinishedStepCount == 0) {
            if (isFull && deferredCount > 0) {
                scheduler.continueSweep(chunkId, new BlockUpdateScheduler.Sweep(sweepTick, deferredCount));
            }
            scheduler.onVisitFinished(chunkId);
        }
    }
}
