package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.BatchingHint;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Finds the main gateway, which sends over 4 of 7 requests, and the actions that usually wait for a lease. */
final class BatchingHintSelector {
    /** Bounds the requests that it takes to forget a main gateway. */
    private static final int MAX_SCORE = 256;

    private static final int MIN_MAIN_SCORE = MAX_SCORE / 2;
    private static final int CANDIDATE_WEIGHT = 3;
    private static final int OTHER_GATEWAY_WEIGHT = 4;

    /** A few large messages of one gateway must not hide the other gateways. */
    private static final int MAX_COUNTED_REQUESTS = 8;

    private static final int MAX_WAIT_SCORE = 16;

    /** By action: a saturating count of the edits that waited, less those that did not. */
    private final int[] waitScores = new int[Long.SIZE];

    private long urgentActionBits;

    // A weighted Boyer-Moore majority vote.
    private @Nullable GatewayConnection candidate;
    private int score;

    /** Counts a message, and returns whether its sender is the main gateway. */
    boolean recordMessage(GatewayConnection gateway, int requestCount) {
        int countedRequests = Math.min(requestCount, MAX_COUNTED_REQUESTS);
        if (gateway.equals(candidate)) {
            score = Math.min(MAX_SCORE, score + CANDIDATE_WEIGHT * countedRequests);
            return score >= MIN_MAIN_SCORE;
        }
        score -= OTHER_GATEWAY_WEIGHT * countedRequests;
        if (score < 0) {
            candidate = gateway;
            score = 0;
        }
        return false;
    }

    void recordAction(int actionId, boolean hasWaited) {
        int index = BatchingHint.getBitIndex(actionId);
        waitScores[index] = Math.clamp(waitScores[index] + (hasWaited ? 1L : -1L), 0, MAX_WAIT_SCORE);
        if (waitScores[index] > MAX_WAIT_SCORE / 2) {
            urgentActionBits |= 1L << index;
        } else {
            urgentActionBits &= ~(1L << index);
        }
    }

    /** {@code batchInterval} is zero for every gateway but the main one. */
    BatchingHint createHint(Duration batchInterval) {
        return new BatchingHint(Math.clamp(batchInterval.toNanos() / 1000, 0, Integer.MAX_VALUE), urgentActionBits);
    }
}
