package dev.wildhearth.runtime.node;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.config.ReloadingValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Follows the node list of the cluster file. An invalid version of the file is logged and ignored. */
final class FileTopology implements Topology {

    /** Includes removed nodes, which must stay reachable while they hand over their data. */
    private final Map<NodeId, NodeConfig> knownNodes = new ConcurrentHashMap<>();

    private final ReloadingValue<ClusterConfig> configFile;
    private volatile ClusterConfig config;

    /** {@code validator} throws for a version that this node must not use. */
    FileTopology(ClusterDirectory directory, FileMonitor monitor, Consumer<ClusterConfig> validator) {
        configFile = monitor.watchFiles(List.of(directory.getConfigFile()), () -> {
            ClusterConfig loadedConfig = directory.loadConfig();
            validator.accept(loadedConfig);
            loadedConfig.getAllNodes().forEach(nodeId -> knownNodes.put(nodeId, loadedConfig.getNode(nodeId)));
            return loadedConfig;
        });
        config = configFile.get();
    }

    /** Switches to the version that was last loaded. Call it on the event loop, so that no callback sees two versions. */
    void adoptLoadedVersion() {
        config = configFile.getLoadedValue();
    }

    ClusterConfig getConfig() {
        return config;
    }

    Optional<NodeConfig> findNode(NodeId nodeId) {
        return Optional.ofNullable(knownNodes.get(nodeId));
    }

    @Override
    public List<NodeId> getNodes(Role role) {
        return config.getNodes(role);
    }

    @Override
    public boolean isRetiring(NodeId nodeId) {
        return config.isRetiring(nodeId);
    }

    @Override
    public Optional<String> findPlayerAddress(NodeId gateway) {
        return config.findPlayerAddress(gateway);
    }

    @Override
    public String getZone(NodeId nodeId) {
        return config.getZone(nodeId);
    }

    /** Several entries of {@code hosts} may describe one machine, so the address names it. */
    @Override
    public String getHost(NodeId nodeId) {
        return findNode(nodeId).map(node -> node.host().address()).orElse(nodeId.toString());
    }
}
