package dev.wildhearth.consensus.raft;

/**
 * Tells whether the link to one follower passes heartbeats but no entries. The transport closes a connection on which no
 * byte arrives, so a large append on a slow link is no failure. Nor is a slow disk, which the follower reports.
 */
final class LinkMonitor {
    private long acceptedIndex;
    private int neededPartIndex;
    private boolean hasIdleAnswer;

    /** Ticks since the last progress in which the follower lacked entries, and answered that it had nothing to write. */
    private int stalledTickCount;

    private boolean hasFailed;

    boolean hasFailed() {
        return hasFailed;
    }

    /** Is called for the answers on both connections. */
    void recordResponse(RaftResponse.Body response) {
        switch (response) {
            case RaftResponse.HeartbeatAck ack -> hasIdleAnswer = !ack.hasPendingWrites();
            case RaftResponse.AppendAccepted accepted
            when accepted.matchIndex() != acceptedIndex -> {
                acceptedIndex = accepted.matchIndex();
                recordProgress();
            }
            case RaftResponse.SnapshotPartNeeded needed
            when needed.partIndex() != neededPartIndex -> {
                neededPartIndex = needed.partIndex();
                recordProgress();
            }
            default -> {}
        }
    }

    void handleTick(long lastIndex) {
        if (hasIdleAnswer && acceptedIndex < lastIndex) {
            stalledTickCount++;
        }
        hasIdleAnswer = false;
    }

    /** The connection that carries the appends has closed, or an attempt to open it has failed. */
    void recordClose() {
        hasFailed = stalledTickCount > RaftContext.HEALTH_TIMEOUT_TICKS;
    }

    private void recordProgress() {
        stalledTickCount = 0;
        hasFailed = false;
    }
}
