package dev.wildhearth.engine;

import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.BlockUpdateQueue;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation.SetBlockUpdate;
import java.util.LinkedHashSet;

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
        var positions = new LinkedHashSet<BlockPosition>();
        for (WorldChange change : ChangeCollector.collectChanges(workingSet.getUndoLog())) {
            if (change instanceof WorldChange.BlockChange || change instanceof WorldChange.BlockDataChange) {
                positions.add(change.position());
                positions.addAll(workingSet.world.listNeighbors(change.position()));
            }
        }
        positions.remove(workingSet.updatedPosition);
        // All chunks are declared before one is used, so that the missing ones cost one restart together.
        positions.forEach(workingSet::declareChunkWithBlocks);
        for (BlockPosition position : positions) {
            var chunk = (Chunk) workingSet.getResource(position.getChunkId(), true);
            if (workingSet.rules.findBlockRule(chunk.getBlock(position.getBlockIndex())) != null) {
                scheduleUpdate(position, 1);
            }
        }
    }

    /** Keeps a pending update that is due earlier. */
    void scheduleUpdate(BlockPosition position, int delayTicks) {
        if (delayTicks < 1) {
            throw new IllegalArgumentException("delayTicks must be at least 1: delayTicks=" + delayTicks);
        }
        var chunk = (Chunk) workingSet.getResource(position.getChunkId(), false);
        long pendingTick = chunk.getBlockUpdates().getDueTick(position.getBlockIndex());
        long dueTick = workingSet.environment.getCurrentTick() + delayTicks;
        if (pendingTick == BlockUpdateQueue.NO_TICK || dueTick < pendingTick) {
            workingSet.applyMutation(chunk, new SetBlockUpdate(position.getBlockIndex(), dueTick));
        }
        workingSet.environment.onBlockUpdateScheduled(chunk.getId(), dueTick);
    }

    /** Removes the block's pending update if it is due, and returns whether it was. */
    boolean tryTakeDueUpdate(BlockPosition position) {
        var chunk = (Chunk) workingSet.getResource(position.getChunkId(), false);
        long dueTick = chunk.getBlockUpdates().getDueTick(position.getBlockIndex());
        if (dueTick == BlockUpdateQueue.NO_TICK || dueTick > workingSet.environment.getCurrentTick()) {
            return false;
        }
        workingSet.applyMutation(chunk, new SetBlockUpdate(position.getBlockIndex(), BlockUpdateQueue.NO_TICK));
        return true;
    }
}
