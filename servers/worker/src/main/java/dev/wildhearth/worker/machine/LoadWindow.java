package dev.wildhearth.worker.machine;

import dev.wildhearth.runtime.QueueDelay;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits the chunk loads that machines and entities have in progress. They share the queues of the lock service, the log and the stores
 * with players' logins and edits, so the limit falls while even the fastest load is delayed by over the {@link QueueDelay} target.
 * See journal/design/restarts.md.
 */
final class LoadWindow {
    private static final int MIN_SIZE = 8;
    private static final int INITIAL_SIZE = 64;
    private static final int MAX_SIZE = 4096;

    /** An older load no longer counts, so that an unavailable partition does not block the others. */
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** Per tick. A lasting latency, as between distant zones, thereby stops counting as a delay. */
    private static final long BASE_LATENCY_INCREASE_NANOS = Duration.ofMillis(1).toNanos() / 4;

    private record Load(Lease lease, long startNanos) {}

    private final List<Load> loads = new ArrayList<>();
    private int size = INITIAL_SIZE;

    /** The lowest recent latency of a load. */
    private long baseLatencyNanos;

    boolean hasCapacity() {
        return loads.size() < size;
    }

    /** Has no effect if {@code chunkId} is already requested or cached. */
    void startLoad(SessionLeases leases, ResourceId chunkId, long nowNanos) {
        if (leases.findLease(chunkId) == null) {
            loads.add(new Load(leases.requestLease(chunkId), nowNanos));
        }
    }

    /** Must be called once per tick. */
    void removeFinishedLoads(SessionLeases leases, long nowNanos) {
        if (loads.isEmpty()) {
            return;
        }
        long minLatencyNanos = loads.stream()
                .filter(load -> isFinished(load, leases))
                .mapToLong(load -> nowNanos - load.startNanos())
                .min()
                .orElse(Long.MAX_VALUE);
        baseLatencyNanos = Math.min(baseLatencyNanos + BASE_LATENCY_INCREASE_NANOS, minLatencyNanos);
        long maxLatencyNanos = baseLatencyNanos + QueueDelay.TARGET_NANOS;
        if (minLatencyNanos <= maxLatencyNanos) {
            size = hasCapacity() ? size : Math.min(size + size / 2, MAX_SIZE);
        } else if (nowNanos - loads.getFirst().startNanos() > maxLatencyNanos) {
            size = Math.max(size - size / 4, MIN_SIZE);
        }
        loads.removeIf(load -> isFinished(load, leases) || nowNanos - load.startNanos() > TIMEOUT_NANOS);
    }

    private static boolean isFinished(Load load, SessionLeases leases) {
        return !load.lease().isLoading()
                || !load.lease().equals(leases.findLease(load.lease().getResourceId()));
    }
}
