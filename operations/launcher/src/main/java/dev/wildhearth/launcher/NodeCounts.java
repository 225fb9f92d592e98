package dev.wildhearth.launcher;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.util.List;

/** The node counts below which a cluster could not keep its guarantees or serve players. */
public final class NodeCounts {
    private NodeCounts() {}

    /** Returns false for a consensus group that has not 3 or 5 replicas beside retiring ones. One of them stands by. */
    public static boolean isEffectiveCount(Topology topology, Role role) {
        int count = topology.getTargetNodes(role).size();
        return (role != Role.LOCK && role != Role.COMMITLOG) || count == 3 || count == 5;
    }

    static void requireInitialCounts(Topology topology) {
        for (Role role : List.of(Role.LOCK, Role.COMMITLOG)) {
            int count = topology.getNodes(role).size();
            if (!isEffectiveCount(topology, role)) {
                throw new ConfigurationException(
                        "a new cluster needs 3 or 5 replicas: role=%s count=%d".formatted(role, count));
            }
        }
        requireMinimumCounts(topology);
    }

    public static void requireMinimumCounts(Topology topology) {
        for (Role role : Role.values()) {
            int minCount = switch (role) {
                case LOCK, COMMITLOG, CHUNKSTORE -> 3;
                case WORKER, GATEWAY -> 1;
                case ADMIN -> 0;
            };
            int count = topology.getTargetNodes(role).size();
            if (count < minCount) {
                throw new ConfigurationException(
                        "too few nodes: role=%s count=%d min_count=%d".formatted(role, count, minCount));
            }
        }
    }
}
