package dev.wildhearth.engine;

import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.BlockUpdateQueue;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.SetBlockUpdate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Records the block updates that one run causes. They are mutations of the updated blocks' chunks, so they commit with the
 * run, and survive its worker.
 */
record BlockEvents(WorkingSet workingSet) {
    /**
     * Schedules the blocks that have a rule, and whose own or whose neighbors' type or data the run has changed. A block
     * is not notified of its own rule's changes.
     */
    void notifyBlocks() {
        workingSet.countAccess();
        List<WorkingSet.UndoEntry> undoLog = workingSet.getUndoLog();
        Set<BlockPosition> positions = listAffectedPositions(undoLog);
        if (workingSet.updatedPosition != null
                && !listAffectedPositions(undoLog.subList(workingSet.blockRuleMutationCount, undoLog.size()))
                        .contains(workingSet.updatedPosition)) {
            positions.remove(workingSet.updatedPosition);
        }
        // All chunks are declared before one is used, so that the missing ones cost one restart together.
        positions.forEach(workingSet::declareChunkWithBlocks);
        for (BlockPosition position : positions) {
            var chunk = (Chunk) workingSet.getResource(position.getChunkId(), true);
            if (workingSet.rules.findBlockRule(chunk.getBlock(position.getBlockIndex())) != null) {
                scheduleUpdate(position, 1);
                // Another worker may have scheduled the pending update, but this one has the lease.
                workingSet.environment.onBlockUpdateScheduled(
                        chunk.getId(), workingSet.environment.getCurrentTick() + 1);
            }
        }
    }

    /**
     * Removes the updates of blocks without a rule that the run has scheduled or given another type. A remaining update of
     * such a block therefore belongs to a rule that the active plug-ins lack.
     */
    void removeUpdatesWithoutRule() {
        List<WorkingSet.UndoEntry> undoLog = workingSet.getUndoLog();
        for (int index = undoLog.size() - 1; index >= 0; index--) {
            if (undoLog.get(index).resource() instanceof Chunk chunk
                    && !chunk.getBlockUpdates().isEmpty()) {
                switch (undoLog.get(index).inverse()) {
                    case Mutation.SetBlock(int blockIndex, int previousType)
                    when previousType != chunk.getBlock(blockIndex) -> removeUpdateWithoutRule(chunk, blockIndex);
                    case SetBlockUpdate(int blockIndex, long previousTick)
                    when previousTick == BlockUpdateQueue.NO_TICK -> removeUpdateWithoutRule(chunk, blockIndex);
                    default -> {}
                }
            }
        }
    }

    /** Is called after the rule, on whose stack an overflow could damage the worker's timer. */
    void reportScheduledUpdates() {
        for (WorkingSet.UndoEntry entry : workingSet.getUndoLog()) {
            if (entry.inverse() instanceof SetBlockUpdate previous) {
                long dueTick = ((Chunk) entry.resource()).getBlockUpdates().getDueTick(previous.blockIndex());
                if (dueTick != BlockUpdateQueue.NO_TICK) {
                    workingSet.environment.onBlockUpdateScheduled(
                            entry.resource().getId(), dueTick);
                }
            }
        }
    }

    /** Keeps a pending update that is due earlier. */
    void scheduleUpdate(BlockPosition position, int delayTicks) {
        if (delayTicks < 1) {
            throw new IllegalArgumentException("delayTicks must be at least 1: delayTicks=" + delayTicks);
        }
        var chunk = (Chunk) workingSet.getResource(position.getChunkId(), true);
        long pendingTick = chunk.getBlockUpdates().getDueTick(position.getBlockIndex());
        long dueTick = workingSet.environment.getCurrentTick() + delayTicks;
        if (pendingTick == BlockUpdateQueue.NO_TICK || dueTick < pendingTick) {
            workingSet.applyMutation(chunk, new SetBlockUpdate(position.getBlockIndex(), dueTick));
        }
    }

    /** Moves the block's update to {@code newDueTick} if it is due, and returns whether it was. */
    boolean tryReplaceDueUpdate(BlockPosition position, long newDueTick) {
        var chunk = (Chunk) workingSet.getResource(position.getChunkId(), false);
        long dueTick = chunk.getBlockUpdates().getDueTick(position.getBlockIndex());
        if (dueTick == BlockUpdateQueue.NO_TICK || dueTick > workingSet.environment.getCurrentTick()) {
            return false;
        }
        workingSet.applyMutation(chunk, new SetBlockUpdate(position.getBlockIndex(), newDueTick));
        return true;
    }

    private void removeUpdateWithoutRule(Chunk chunk, int blockIndex) {
        if (chunk.getBlockUpdates().getDueTick(blockIndex) != BlockUpdateQueue.NO_TICK
                && workingSet.rules.findBlockRule(chunk.getBlock(blockIndex)) == null) {
            workingSet.applyMutation(chunk, new SetBlockUpdate(blockIndex, BlockUpdateQueue.NO_TICK));
        }
    }

    private Set<BlockPosition> listAffectedPositions(List<WorkingSet.UndoEntry> undoLog) {
        var positions = new LinkedHashSet<BlockPosition>();
        for (WorldChange change : ChangeCollector.collectChanges(workingSet, undoLog)) {
            if (change instanceof WorldChange.BlockChange || change instanceof WorldChange.BlockDataChange) {
                positions.add(change.position());
                positions.addAll(workingSet.world.listNeighbors(change.position()));
            }
        }
        return positions;
    }
}
