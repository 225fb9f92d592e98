package dev.wildhearth.bench.fault;

import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Resolves a fault's target to nodes at the time of injection. */
final class TargetSelector {
    /** What a selection depends on. */
    interface ClusterView {
        Topology getTopology();

        /** Returns whether another fault has stopped or paused the node. */
        boolean isStopped(NodeId nodeId);

        NodeId awaitLeader(Role role);

        double getLoad(NodeId nodeId);

        /** Returns the serving stores of each partition. */
        List<List<NodeId>> fetchStoresByPartition();
    }

    private final ClusterView cluster;
    private final RandomGenerator random;
    private List<NodeId> previousTargets = List.of();

    TargetSelector(ClusterView cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    synchronized List<NodeId> selectNodes(Fault.Target target) {
        Topology topology = cluster.getTopology();
        Predicate<NodeId> isEligible = switch (target.selection()) {
            case LEADER, HIGHEST_LOAD, RANDOM -> nodeId -> !cluster.isStopped(nodeId);
            case ALL -> _ -> true;
            case PREVIOUS_TARGET -> previousTargets::contains;
            case RANDOM_ZONE -> createZoneFilter(drawZone(target));
            case ZONE_OF_LOCK_LEADER -> createZoneFilter(topology.getZone(cluster.awaitLeader(Role.LOCK)));
            case STORES_OF_PARTITION -> RandomFaults.drawElement(cluster.fetchStoresByPartition(), random)::contains;
        };
        previousTargets = target.roles().stream()
                .flatMap(role -> rankNodes(role, target.selection()).stream()
                        .filter(isEligible)
                        .limit(target.count()))
                .sorted()
                .toList();
        return previousTargets;
    }

    /** In a role without a leader, {@code leader} selects the highest load. */
    private List<NodeId> rankNodes(Role role, Fault.Selection selection) {
        var nodeIds = new ArrayList<>(cluster.getTopology().getNodes(role));
        Collections.shuffle(nodeIds, random);
        if (selection == Fault.Selection.LEADER && (role == Role.LOCK || role == Role.COMMITLOG)) {
            Collections.swap(nodeIds, 0, nodeIds.indexOf(cluster.awaitLeader(role)));
        } else if (selection == Fault.Selection.LEADER || selection == Fault.Selection.HIGHEST_LOAD) {
            Map<NodeId, Double> loads = nodeIds.stream().collect(Collectors.toMap(nodeId -> nodeId, cluster::getLoad));
            nodeIds.sort(Comparator.comparingDouble(nodeId -> -loads.getOrDefault(nodeId, 0.0)));
        }
        return nodeIds;
    }

    private String drawZone(Fault.Target target) {
        Topology topology = cluster.getTopology();
        List<String> zones = target.roles().stream()
                .flatMap(role -> topology.getNodes(role).stream())
                .map(topology::getZone)
                .distinct()
                .toList();
        return RandomFaults.drawElement(zones, random);
    }

    private Predicate<NodeId> createZoneFilter(String zone) {
        return nodeId -> cluster.getTopology().getZone(nodeId).equals(zone);
    }
}
