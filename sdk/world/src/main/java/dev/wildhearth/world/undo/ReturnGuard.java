package dev.wildhearth.world.undo;

/**
 * The counts of a selected transfer's two holdings when the command last read them. If the sender has more by now and the
 * recipient fewer, the items may have returned, and a reversal would repay the sender twice.
 */
public record ReturnGuard(Holding sender, long senderCount, Holding recipient, long recipientCount) {
    public static final int CLUSTER_VERSION = 3;
}
