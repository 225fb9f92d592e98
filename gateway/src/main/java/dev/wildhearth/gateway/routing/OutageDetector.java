package dev.wildhearth.gateway.routing;

import dev.wildhearth.runtime.NodeId;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Detects that this gateway saves nothing: most workers report that they cannot commit, and no request completes. A
 * request that merely waits is no evidence, so no player can cause the result. It ends by pings alone, because a load
 * balancer sends no players to a gateway that is not ready.
 */
final class OutageDetector {
    /** Longer than a failover. */
    private static final int TIMEOUT_CHECKS = 16;

    private final Consumer<NodeId> pingSender;

    /** The workers whose last answer to a ping, since the last completed request, was that they cannot commit. */
    private final Set<NodeId> stalledWorkers = new TreeSet<>();

    /** Consecutive checks in which {@code stalledWorkers} was a majority. Substitutes cover a minority. */
    private int stalledCheckCount;

    OutageDetector(Consumer<NodeId> pingSender) {
        this.pingSender = pingSender;
    }

    void recordPingAnswer(NodeId workerId, boolean isStalled) {
        if (isStalled) {
            stalledWorkers.add(workerId);
        } else {
            stalledWorkers.remove(workerId);
        }
    }

    void recordCompletion() {
        stalledWorkers.clear();
        stalledCheckCount = 0;
    }

    /** Is called on each of the router's checks. */
    void checkWorkers(Collection<NodeId> liveWorkers) {
        stalledWorkers.retainAll(liveWorkers);
        stalledCheckCount =
                2 * stalledWorkers.size() > liveWorkers.size() ? Math.min(TIMEOUT_CHECKS, stalledCheckCount + 1) : 0;
        if (stalledCheckCount >= TIMEOUT_CHECKS / 2) {
            stalledWorkers.forEach(pingSender);
        }
    }

    Optional<String> findProblem() {
        return stalledCheckCount == TIMEOUT_CHECKS && !stalledWorkers.isEmpty()
                ? Optional.of("no request completes, because workers cannot commit: ids=" + stalledWorkers)
                : Optional.empty();
    }
}
