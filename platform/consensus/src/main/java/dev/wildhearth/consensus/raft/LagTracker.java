package dev.wildhearth.consensus.raft;

/**
 * Tells whether one replica's disk keeps up with its group. The measure is relative to the commit index, so no replica
 * lags while all disks are equally slow.
 */
final class LagTracker {
    private long awaitedIndex;
    private int waitTickCount;
    private int previousWaitTickCount;

    void handleTick(long durableIndex, long commitIndex) {
        if (durableIndex >= awaitedIndex) {
            awaitedIndex = commitIndex;
            previousWaitTickCount = waitTickCount;
            waitTickCount = 0;
        } else {
            waitTickCount++;
        }
    }

    /** Returns the number of ticks by which the disk is behind the commit index. */
    int getLagTicks() {
        return Math.max(waitTickCount, previousWaitTickCount);
    }

    /** Returns whether the disk lacks an entry that committed more than a health timeout ago. */
    boolean isLagging() {
        return waitTickCount > RaftContext.HEALTH_TIMEOUT_TICKS;
    }
}
