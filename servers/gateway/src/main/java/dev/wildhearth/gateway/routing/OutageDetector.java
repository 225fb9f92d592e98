package dev.wildhearth.gateway.routing;

import dev.wildhearth.cluster.edit.PlayerReply;
import java.util.Optional;

/**
 * Detects that requests wait at this gateway while none is saved, whatever the cause. The result also ends once no request
 * waits, because a load balancer sends no players to a gateway that is not ready.
 */
final class OutageDetector {
    /** Longer than a failover, than the substitution of a stalled worker, and than a client's pause between two logins. */
    private static final int TIMEOUT_CHECKS = 20;

    /** Checks with waiting requests since the last saved one. */
    private int waitingCheckCount;

    /** Consecutive checks without waiting requests. */
    private int idleCheckCount;

    /** Other replies need no write to the commit log. */
    void recordReply(PlayerReply reply) {
        if (reply instanceof PlayerReply.Completed
                || reply instanceof PlayerReply.LoggedIn
                || reply instanceof PlayerReply.LoggedOut) {
            waitingCheckCount = 0;
        }
    }

    /** Is called on each of the router's checks. */
    void checkProgress(boolean hasWaitingRequests) {
        if (hasWaitingRequests) {
            idleCheckCount = 0;
            waitingCheckCount = Math.min(TIMEOUT_CHECKS, waitingCheckCount + 1);
        } else if (++idleCheckCount == TIMEOUT_CHECKS) {
            waitingCheckCount = 0;
        }
    }

    Optional<String> findProblem(int waitingCount) {
        return waitingCheckCount == TIMEOUT_CHECKS
                ? Optional.of("no edit or login is being saved: waiting_count=" + waitingCount)
                : Optional.empty();
    }
}
