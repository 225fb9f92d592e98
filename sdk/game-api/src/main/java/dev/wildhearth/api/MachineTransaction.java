package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;

/** The transaction of one machine step. */
public interface MachineTransaction extends Transaction {
    BlockPosition getMachinePosition();

    /** Returns the tick in which the step was due. */
    long getTick();
}
