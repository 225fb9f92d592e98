package dev.wildhearth.runtime.node;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.config.ReloadingValue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Follows the node list of the cluster file. An invalid version of the file is logged and ignored. */
final class FileTopology implements Topology {
    private static final Duration POLL_PERIOD = Duration.ofMillis(500);

    /** Includes removed nodes, which must stay reachable while they hand over their data. */
    private final Map<NodeId, NodeConfig> knownNodes = new ConcurrentHashMap<>();

    private final ReloadingValue<ClusterConfig> configFile;
    private volatile ClusterConfig config;

    FileTopology(ClusterDirectory directory) {
        configFile = new ReloadingValue<>(List.of(directory.getConfigFile()), () -> {
            ClusterConfig loadedConfig = directory.loadConfig();
            loadedConfig.getAllNodes().forEach(nodeId -> knownNodes.put(nodeId, loadedConfig.getNode(nodeId)));
            return loadedConfig;
        });
        config = configFile.get();
    }

    void startPolling(EventLoop loop) {
        pollFile(loop, loop.createBlockingExecutor("config", 1));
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
    public String getZone(NodeId nodeId) {
        return config.getZone(nodeId);
    }

    private void pollFile(EventLoop loop, BlockingExecutor executor) {
        loop.schedule(
                POLL_PERIOD,
                () -> executor.submit(configFile::get, latestConfig -> {
                    config = latestConfig;
                    pollFile(loop, executor);
                }));
    }
}
