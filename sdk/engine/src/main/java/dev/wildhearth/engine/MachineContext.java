package dev.wildhearth.engine;

import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.world.BlockPosition;

/** The transaction that a machine's rule receives. */
final class MachineContext extends RuleContext implements MachineTransaction {
    private final BlockPosition machinePosition;
    private final long tick;

    MachineContext(WorkingSet workingSet, BlockPosition machinePosition, long tick) {
        super(workingSet);
        this.machinePosition = machinePosition;
        this.tick = tick;
    }

    @Override
    public BlockPosition getMachinePosition() {
        return machinePosition;
    }

    @Override
    public long getTick() {
        return tick;
    }
}
