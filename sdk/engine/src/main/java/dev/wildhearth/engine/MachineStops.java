package dev.wildhearth.engine;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;

/** The machines whose steps an undo of their owner has reverted. Each stays stopped until a rule sets it again. */
record MachineStops(WorkingSet workingSet) {
    /** Does not affect a machine that another player owns at {@code location}. */
    void stopMachine(Location location, long ownerId) {
        var chunk = (Chunk) workingSet.getResource(location.resourceId(), false);
        if (chunk.getMachine(location.blockIndex()) != null && !isStopped(chunk, location.blockIndex(), ownerId)) {
            workingSet.applyMutation(
                    chunk,
                    new Mutation.SetBlockData(
                            location.blockIndex(), UndoKeys.MACHINE_STOP_PREFIX + ownerId, new byte[1]));
        }
    }

    /** Defers the step of a stopped machine. */
    void requireRunning(BlockPosition position) {
        if (isStopped(
                (Chunk) workingSet.getResource(position.getChunkId(), false),
                position.getBlockIndex(),
                workingSet.machineOwnerId)) {
            throw new RuleNotReadyException();
        }
    }

    /** Names a player's machine in the audit trail of its step, by removing an entry that never exists. */
    void recordPosition(BlockPosition position) {
        if (workingSet.machineOwnerId != 0 && workingSet.hasChanges()) {
            workingSet.applyMutation(
                    workingSet.getResource(position.getChunkId(), false),
                    new Mutation.SetBlockData(position.getBlockIndex(), UndoKeys.MACHINE_STEP, new byte[0]));
        }
    }

    /** Ends the stops of the machines that a rule has set or removed. */
    void clearReplacedStops() {
        for (WorkingSet.UndoEntry entry : workingSet.listReplacedInstallations()) {
            if (entry.inverse() instanceof Mutation.SetMachine set) {
                clearStops((Chunk) entry.resource(), set.blockIndex());
            }
        }
    }

    void clearStops(Chunk chunk, int blockIndex) {
        for (String key : chunk.getBlockData().listKeys(blockIndex, UndoKeys.MACHINE_STOP_PREFIX)) {
            workingSet.applyMutation(chunk, new Mutation.SetBlockData(blockIndex, key, new byte[0]));
        }
    }

    private static boolean isStopped(Chunk chunk, int blockIndex, long ownerId) {
        return !chunk.getBlockData().isEmpty()
                && chunk.getBlockData().getValue(blockIndex, UndoKeys.MACHINE_STOP_PREFIX + ownerId).length > 0;
    }
}
