package dev.wildhearth.worker;

import dev.wildhearth.cluster.store.MachineIndex;

/** A machine in an area that this worker owns. */
final class ScheduledMachine {
    final MachineIndex.Entry entry;

    /** The label seen by the last step. The index does not hold it. */
    String label = "unknown";
    /** At most one step of a machine waits or is uncommitted, so a backlog cannot build up. */
    boolean hasPendingStep;

    boolean isCancelled;

    ScheduledMachine(MachineIndex.Entry entry) {
        this.entry = entry;
    }
}
