package dev.wildhearth.cluster.leader;

import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.time.Duration;

/**
 * The sustained time between a worker's batches of lease or fence requests. It grows with the number of workers, because a
 * leader's commits slow down with its packet rate. See journal/scale.md.
 */
public final class RequestInterval {
    private static final long NANOS_PER_WORKER = 80_000;
    private static final long MIN_NANOS = 1_000_000;

    /** At the rate limit, a lease handover can wait for three of these intervals. */
    private static final long MAX_NANOS = 2_500_000;

    /** Below the rate limit, the requests of a handover wait for no timer. See journal/handover.md. */
    private static final int BURST_COUNT = 4;

    private RequestInterval() {}

    public static Pacer createPacer(NodeContext context, Runnable sender) {
        return new Pacer(context.loop(), computeInterval(context.topology()), BURST_COUNT, sender)
                .withName("lease_request");
    }

    static Duration computeInterval(Topology topology) {
        return Duration.ofNanos(
                Math.clamp(NANOS_PER_WORKER * topology.getNodes(Role.WORKER).size(), MIN_NANOS, MAX_NANOS));
    }
}
