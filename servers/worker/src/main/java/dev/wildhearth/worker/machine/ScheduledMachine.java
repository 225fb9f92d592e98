package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.world.BlockPosition;

/** A machine in an area that this worker owns. */
final class ScheduledMachine {
    final MachineIndex.Entry entry;

    /** The label seen by the last step. The index does not hold it. */
    String label = "unknown";
    /** The owner that the last run has shown, or 0. */
    long ownerId;

    /** At most one step of a machine waits or is uncommitted, so a backlog cannot build up. */
    boolean hasPendingStep;

    /** The machine is in the scheduler's queue for the {@link LoadWindow}. */
    boolean isWaitingForLoad;

    /** The due tick of a pending step that starts when the machine leaves that queue, or -1. */
    long deferredTick = -1;

    boolean isCancelled;

    /** The first step here is isolated, because the area may have moved from a worker that this machine blocked. */
    boolean hasRun;

    /** The steps that have failed since the last one that did not. */
    int faultCount;

    ScheduledMachine(MachineIndex.Entry entry) {
        this.entry = entry;
    }

    BlockPosition getPosition() {
        return BlockPosition.ofBlockIndex(entry.chunkId(), entry.blockIndex());
    }
}
