package dev.wildhearth.simulation;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The cluster file of a simulation. All nodes observe a change immediately. */
public final class SimulatedTopology implements Topology {
    private final Map<NodeId, String> zonesByNode = new LinkedHashMap<>();
    private final Map<NodeId, String> hostsByNode = new HashMap<>();
    private final Set<NodeId> retiringNodes = new HashSet<>();
    private final Map<Role, List<NodeId>> cachedNodesByRole = new EnumMap<>(Role.class);

    public void addNode(NodeId nodeId, String zone) {
        zonesByNode.put(nodeId, zone);
        cachedNodesByRole.remove(nodeId.role());
    }

    /** Names the machine of {@code nodeId}. This makes no fault affect its other nodes. */
    public void setHost(NodeId nodeId, String host) {
        hostsByNode.put(nodeId, host);
    }

    public void markRetiring(NodeId nodeId) {
        retiringNodes.add(nodeId);
    }

    /** Removes {@code nodeId} from the list without stopping it. */
    public void removeNode(NodeId nodeId) {
        zonesByNode.remove(nodeId);
        retiringNodes.remove(nodeId);
        cachedNodesByRole.remove(nodeId.role());
    }

    @Override
    public List<NodeId> getNodes(Role role) {
        return cachedNodesByRole.computeIfAbsent(
                role,
                _ -> zonesByNode.keySet().stream()
                        .filter(nodeId -> nodeId.role() == role)
                        .sorted()
                        .toList());
    }

    @Override
    public boolean isRetiring(NodeId nodeId) {
        return retiringNodes.contains(nodeId);
    }

    @Override
    public String getHost(NodeId nodeId) {
        return hostsByNode.getOrDefault(nodeId, nodeId.toString());
    }

    @Override
    public Optional<String> findPlayerAddress(NodeId gateway) {
        return Optional.of(gateway).filter(zonesByNode::containsKey).map(NodeId::toString);
    }

    @Override
    public String getZone(NodeId nodeId) {
        return zonesByNode.getOrDefault(nodeId, "");
    }
}
