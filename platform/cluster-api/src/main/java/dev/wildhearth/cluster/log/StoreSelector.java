package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses stores for new copies: first by zone diversity, then by load, which is a store's number of copies. */
public final class StoreSelector {
    private final Topology topology;
    private final List<NodeId> candidates;
    private final Map<NodeId, Integer> loads = new HashMap<>();
    private final Map<NodeId, String> zones = new HashMap<>();
    private boolean isSortedByLoad;

    public StoreSelector(Topology topology, List<NodeId> candidates) {
        this.topology = topology;
        this.candidates = new ArrayList<>(candidates);
    }

    public int getLoad(NodeId store) {
        return loads.getOrDefault(store, 0);
    }

    public void addLoad(NodeId store, int copyCount) {
        loads.merge(store, copyCount, Integer::sum);
        isSortedByLoad = false;
    }

    /** Returns how many of {@code peers} are in the zone of {@code store}. */
    public int countZoneConflicts(NodeId store, List<NodeId> peers) {
        String zone = zones.computeIfAbsent(store, topology::getZone);
        int conflictCount = 0;
        for (NodeId peer : peers) {
            if (zone.equals(zones.computeIfAbsent(peer, topology::getZone))) {
                conflictCount++;
            }
        }
        return conflictCount;
    }

    /** Returns the best candidate outside {@code excludedStores} to share a partition with {@code peers}. */
    public Optional<NodeId> selectStore(List<NodeId> peers, List<NodeId> excludedStores) {
        if (!isSortedByLoad) {
            candidates.sort(Comparator.comparingInt(this::getLoad).thenComparing(Comparator.naturalOrder()));
            isSortedByLoad = true;
        }
        NodeId bestStore = null;
        int minConflictCount = Integer.MAX_VALUE;
        for (int index = 0; index < candidates.size() && minConflictCount > 0; index++) {
            NodeId store = candidates.get(index);
            int conflictCount = countZoneConflicts(store, peers);
            if (conflictCount < minConflictCount && !excludedStores.contains(store)) {
                bestStore = store;
                minConflictCount = conflictCount;
            }
        }
        return Optional.ofNullable(bestStore);
    }
}
