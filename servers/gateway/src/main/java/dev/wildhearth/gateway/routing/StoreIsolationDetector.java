package dev.wildhearth.gateway.routing;

import dev.wildhearth.cluster.store.StoreReachability;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this gateway cannot follow some partition. It is cut off from the stores if a worker reaches all partitions
 * meanwhile. Otherwise the stores may be down, and another gateway would serve the players no better.
 */
public final class StoreIsolationDetector {
    private static final Logger LOG = LoggerFactory.getLogger(StoreIsolationDetector.class);
    private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

    /** Longer than the time by which a worker may reconnect earlier than this gateway when an outage ends. */
    private static final int TIMEOUT_CHECKS = 14;

    private final RequestRouter router;
    private final Supplier<StoreReachability> reachabilitySource;
    private final Runnable onIsolated;

    /** Consecutive checks with an unreachable partition. */
    private long unreachableCheckCount;

    /** Consecutive such checks in which a worker reached all partitions. */
    private long isolatedCheckCount;

    /** {@code onIsolated} runs when {@link #isIsolated} becomes true. */
    public StoreIsolationDetector(
            EventLoop loop, RequestRouter router, Supplier<StoreReachability> reachabilitySource, Runnable onIsolated) {
        this.router = router;
        this.reachabilitySource = reachabilitySource;
        this.onIsolated = onIsolated;
        loop.scheduleRepeating(CHECK_PERIOD, this::checkStores);
    }

    public boolean isIsolated() {
        return isolatedCheckCount >= TIMEOUT_CHECKS;
    }

    /** An outage of some partitions is no problem of this gateway, which must stay ready for the players of the others. */
    public Optional<String> findProblem() {
        StoreReachability reachability = reachabilitySource.get();
        return isIsolated() || (unreachableCheckCount >= TIMEOUT_CHECKS && reachability.reachablePartitionCount() == 0)
                ? reachability.findProblem()
                : Optional.empty();
    }

    private void checkStores() {
        StoreReachability reachability = reachabilitySource.get();
        if (reachability.isComplete()) {
            unreachableCheckCount = 0;
            isolatedCheckCount = 0;
            return;
        }
        unreachableCheckCount++;
        isolatedCheckCount = router.hasWorkerWithAllPartitions() ? isolatedCheckCount + 1 : 0;
        router.pingWorkers();
        if (isolatedCheckCount == TIMEOUT_CHECKS) {
            LOG.warn(
                    "refusing players, because this gateway {}",
                    reachability.findProblem().orElseThrow());
            onIsolated.run();
        }
    }
}
