package dev.wildhearth.cluster.leader;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.time.Duration;

/**
 * The minimum time between a worker's batches of lease or fence requests. It grows with the number of workers, because a
 * leader's commits slow down with its packet rate. See journal/scale.md.
 */
public final class RequestInterval {
    private static final long NANOS_PER_WORKER = 80_000;
    private static final long MIN_NANOS = 1_000_000;

    /** A lease handover can wait for three of these intervals. */
    private static final long MAX_NANOS = 2_500_000;

    private RequestInterval() {}

    public static Duration computeInterval(Topology topology) {
        return Duration.ofNanos(
                Math.clamp(NANOS_PER_WORKER * topology.getNodes(Role.WORKER).size(), MIN_NANOS, MAX_NANOS));
    }
}
