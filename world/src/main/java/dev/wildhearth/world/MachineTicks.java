package dev.wildhearth.world;

/**
 * The ticks in which a machine may still make a step: those after {@code lastTick}, and those strictly inside the latest
 * long gap between two steps. The gap lets a machine continue after a worker whose clock was far ahead has run it.
 */
record MachineTicks(int blockIndex, long lastTick, long gapStartTick, long gapEndTick) {
    /** One minute. A step that is late by less than this never follows the step of a later tick. */
    private static final int GAP_MARGIN_TICKS = 1200;

    static MachineTicks createInitial(int blockIndex) {
        return new MachineTicks(blockIndex, 0, 0, 0);
    }

    boolean allowsStep(long tick) {
        return tick > lastTick || (tick > gapStartTick && tick < gapEndTick);
    }

    /** Requires {@link #allowsStep}. */
    MachineTicks withStep(long tick, int periodTicks) {
        if (tick < lastTick) {
            return new MachineTicks(blockIndex, lastTick, tick, gapEndTick);
        }
        return tick - lastTick - periodTicks > GAP_MARGIN_TICKS
                ? new MachineTicks(blockIndex, tick, lastTick, tick - GAP_MARGIN_TICKS)
                : new MachineTicks(blockIndex, tick, gapStartTick, gapEndTick);
    }
}
