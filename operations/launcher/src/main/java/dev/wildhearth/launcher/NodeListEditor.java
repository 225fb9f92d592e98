package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds nodes to the cluster file and removes them. Running nodes react to the change by themselves. */
public record NodeListEditor(ClusterDirectory directory) {
    /** Lists a new node on {@code host}, which may be new too, and issues its keys. */
    public NodeId addNode(Role role, HostConfig host) {
        return addNode(role, host, (_, _) -> {});
    }

    /** {@code localNodeCheck} gets the new configuration and each node of this machine. If it throws, nothing changes. */
    public NodeId addNode(Role role, HostConfig host, BiConsumer<ClusterConfig, NodeId> localNodeCheck) {
        try (var _ = CommandLock.acquire(directory)) {
            ClusterConfig config = directory.loadConfig();
            // A removed node's credential file remains, so its id, and with it its old data, is never used again.
            NodeId nodeId = IntStream.range(0, Integer.MAX_VALUE)
                    .mapToObj(index -> new NodeId(role, index))
                    .filter(candidate -> config.findNode(candidate).isEmpty()
                            && !Files.exists(directory.getCredentialFile(candidate)))
                    .findFirst()
                    .orElseThrow();
            // Another command may have changed the host's nodes since the caller read them.
            List<NodeId> hostNodes = config.getAllNodes().stream()
                    .filter(other -> config.getNode(other).host().name().equals(host.name()))
                    .collect(Collectors.toCollection(ArrayList::new));
            hostNodes.add(nodeId);
            ClusterConfig newConfig = config.withHost(host.withNodes(hostNodes));
            newConfig.requireReachableAddresses(config.getHosts());
            if (!NodeCounts.isEffectiveCount(config, role) && !NodeCounts.isEffectiveCount(newConfig, role)) {
                throw new ConfigurationException("a group has 3 or 5 replicas; remove one first: role=%s count=%d"
                        .formatted(role, config.getTargetNodes(role).size()));
            }
            var locator = new NodeLocator(directory);
            newConfig.getAllNodes().stream()
                    .filter(other -> locator.isLocal(newConfig.getNode(other)))
                    .forEach(other -> localNodeCheck.accept(newConfig, other));
            new ClusterKeys(directory).issueCredentials(newConfig.getNode(nodeId));
            directory.saveConfig(newConfig);
            return nodeId;
        }
    }

    /** Marks nodes as retiring. They stay listed, so they restart and stay reachable while the cluster needs them. */
    public void retireNodes(Collection<NodeId> nodeIds) {
        try (var _ = CommandLock.acquire(directory)) {
            ClusterConfig config = directory.loadConfig();
            nodeIds.forEach(config::getNode);
            if (nodeIds.stream().allMatch(config::isRetiring)) {
                return;
            }
            ClusterConfig newConfig = config.withRetiringNodes(nodeIds);
            NodeCounts.requireMinimumCounts(newConfig);
            for (NodeId nodeId : nodeIds) {
                if (!NodeCounts.isEffectiveCount(newConfig, nodeId.role())) {
                    throw new ConfigurationException(
                            "a group has 3 or 5 replicas; add a replacement first, or remove two of five at once: id="
                                    + nodeId);
                }
            }
            directory.saveConfig(newConfig);
        }
    }

    /** Drops nodes that the cluster no longer needs from the list. Their processes and data remain. */
    public void unlistNodes(Collection<NodeId> nodeIds) {
        try (var _ = CommandLock.acquire(directory)) {
            ClusterConfig config = directory.loadConfig();
            for (HostConfig host : config.getHosts()) {
                var hostNodes = new ArrayList<>(host.getNodeIds());
                if (hostNodes.removeAll(nodeIds)) {
                    config = config.withHost(host.withNodes(hostNodes));
                }
            }
            directory.saveConfig(config);
        }
    }
}
