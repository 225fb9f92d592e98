package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Decides which nodes are to have regions. A node that restarts or recovers in time gets its own regions back. */
final class RegionMembers {
    private static final long ABSENCE_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    private final long startNanos;
    private final Map<NodeId, Long> lastAvailableNanos = new HashMap<>();

    RegionMembers(long startNanos) {
        this.startNanos = startNanos;
    }

    /** Returns the available nodes, and the listed ones that have regions and were available recently. */
    NavigableSet<NodeId> updateMembers(
            Collection<NodeId> availableNodes, List<NodeId> listedNodes, List<Region> regions, long nowNanos) {
        availableNodes.forEach(node -> lastAvailableNanos.put(node, nowNanos));
        Set<Integer> homeIndexes = regions.stream().map(Region::nodeIndex).collect(Collectors.toSet());
        var members = new TreeSet<>(availableNodes);
        listedNodes.stream()
                .filter(node -> homeIndexes.contains(node.index())
                        && nowNanos - lastAvailableNanos.getOrDefault(node, startNanos) < ABSENCE_TIMEOUT_NANOS)
                .forEach(members::add);
        return members;
    }
}
