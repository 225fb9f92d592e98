package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.SlowNodes;

/** Decides whether all players leave a gateway that is judged slow. */
public final class Evacuation {
    /**
     * Below this multiple of the other gateways' delay, those have queues too, and could not carry all players. The
     * gateway then sheds only while it is congested, and in steps.
     */
    private static final int MIN_DELAY_FACTOR = 8;

    private Evacuation() {}

    public static boolean isRequired(SlowNodes slowNodes, NodeId gateway) {
        return slowNodes
                .findVerdict(gateway)
                .filter(verdict -> verdict.delayMicros() >= MIN_DELAY_FACTOR * verdict.typicalDelayMicros())
                .isPresent();
    }
}
