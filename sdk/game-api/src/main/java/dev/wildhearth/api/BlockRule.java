package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;

/** The behaviour of a block type. Like a {@link Rule}, it must keep no state and never block. */
@FunctionalInterface
public interface BlockRule {
    /**
     * Runs in the tick after the type or data of this block or one of its six neighbors has changed, unless this block's
     * own rule changed it, and when a {@linkplain Transaction#scheduleBlockUpdate scheduled update} is due. Several causes
     * may share one run, so read the current state. A rejection discards the run's changes, and is not retried.
     */
    void updateBlock(BlockPosition position, Transaction transaction);
}
