package dev.wildhearth.node;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.config.NodeConfig;
import java.util.List;
import java.util.stream.Stream;

/** Decides whether a running node can use a changed cluster file. */
final class ReloadCheck {
    private static final String OPTIONS_PREFIX = "jvm.options.";

    private final ClusterDirectory directory;
    private final ClusterConfig initialConfig;
    private final NodeConfig initialNode;
    private volatile List<String> warnings = List.of();

    /** {@code initialConfig} is the version from which the node has its sockets and its settings. */
    ReloadCheck(ClusterDirectory directory, ClusterConfig initialConfig, NodeId nodeId) {
        this.directory = directory;
        this.initialConfig = initialConfig;
        initialNode = initialConfig.getNode(nodeId);
    }

    /**
     * Throws unless the node can apply all hosts and ports of {@code config}. A changed section only causes a warning,
     * because a node that ignored the whole file would also ignore added and retiring nodes until its restart.
     */
    void validateVersion(ClusterConfig config) {
        ClusterSettings.validateConfig(directory, config);
        config.requireReachableAddresses(initialConfig.getHosts());
        if (config.getBasePort() != initialConfig.getBasePort()) {
            throw createError("base_port", "stop and start all nodes", config.getBasePort(), initialNode.basePort());
        }
        config.findNode(initialNode.id()).ifPresent(node -> requireSameSockets(config, node.host()));
        List<String> pendingFields = config.listChangedFields(initialConfig).stream()
                .filter(this::isUsedByNode)
                .toList();
        warnings = pendingFields.isEmpty()
                ? List.of()
                : List.of("keeping the previous values of changed settings until `cluster restart`: fields="
                        + pendingFields);
    }

    /** Describes the latest version that {@link #validateVersion} has accepted. */
    List<String> getWarnings() {
        return warnings;
    }

    private void requireSameSockets(ClusterConfig config, HostConfig host) {
        HostConfig initialHost = initialNode.host();
        String prefix = "hosts[%d].".formatted(config.getHosts().indexOf(host));
        String remedy = "restart " + initialNode.id();
        if (!host.getEffectiveBindAddress().equals(initialHost.getEffectiveBindAddress())) {
            boolean hasBindAddress =
                    !host.bindAddress().isEmpty() || !initialHost.bindAddress().isEmpty();
            throw createError(
                    prefix + (hasBindAddress ? "bind_address" : "address"),
                    remedy,
                    host.getEffectiveBindAddress(),
                    initialHost.getEffectiveBindAddress());
        }
        if (initialNode.id().role() == Role.GATEWAY
                && host.acceptsPlayersOnAllInterfaces() != initialHost.acceptsPlayersOnAllInterfaces()) {
            throw createError(prefix + "player_address", remedy, host.playerAddress(), initialHost.playerAddress());
        }
    }

    private boolean isUsedByNode(String field) {
        Role role = initialNode.id().role();
        if (field.startsWith(OPTIONS_PREFIX)) {
            return Stream.of("all", role, initialNode.id()).anyMatch(key -> field.equals(OPTIONS_PREFIX + key));
        }
        String section = field.split("\\.", 2)[0];
        return switch (section) {
            case "jvm", "testing" -> true;
            case "consensus" -> role == Role.LOCK || role == Role.COMMITLOG;
            case "tokens" -> role == Role.GATEWAY;
            default -> section.equals(role.toString());
        };
    }

    private ConfigurationException createError(String field, String remedy, Object value, Object initialValue) {
        return new ConfigurationException(
                "%s: field %s: a running node cannot change where it listens; restore the value, or %s: value=%s previous_value=%s"
                        .formatted(directory.getConfigFile(), field, remedy, value, initialValue));
    }
}
