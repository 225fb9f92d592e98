package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeCounts;
import dev.wildhearth.launcher.NodeListEditor;
import dev.wildhearth.node.HeapCheck;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "add", description = "Lists a new node, issues its keys, and starts it if its host is this machine.")
final class AddCommand implements Runnable {
    /** The description of a host that the cluster file does not list yet. */
    static final class NewHost {
        @Option(
                names = "--address",
                required = true,
                paramLabel = "ADDRESS",
                description = "The address of a new host.")
        String address = "";

        @Option(names = "--zone", required = true, paramLabel = "ZONE", description = "The zone of a new host.")
        String zone = "";
    }

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--role",
            required = true,
            paramLabel = "ROLE",
            description = "lock, commitlog, chunkstore, worker or gateway.")
    private @Nullable Role role;

    @Option(names = "--host", required = true, paramLabel = "NAME", description = "The host that runs the node.")
    private @Nullable String hostName;

    @CommandLine.ArgGroup(exclusive = false)
    private @Nullable NewHost newHost;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "5m",
            description = "How long to wait for the node to serve.")
    private Duration timeout = Duration.ZERO;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            NodeId nodeId = addNode(cluster);
            directoryOption.printZoneWarnings(cluster.getConfig());
            if (cluster.getLocalNodes().contains(nodeId)
                    && !cluster.findRunningNodes().isEmpty()) {
                cluster.startNodes(List.of(nodeId));
                if (!NodeCounts.isEffectiveCount(cluster.getConfig(), nodeId.role())) {
                    directoryOption
                            .getOutput()
                            .printf(
                                    "Started %s. It joins once you remove the replica that it replaces, or add a fifth.%n",
                                    nodeId);
                    return;
                }
                cluster.waitUntilServing(List.of(nodeId), timeout);
                directoryOption.getOutput().printf("Added %s, which is serving.%n", nodeId);
            } else {
                directoryOption
                        .getOutput()
                        .printf(
                                "Added %s. Export and copy the files to every host, then run `cluster up` on %s.%n",
                                nodeId, hostName);
            }
        }
    }

    private NodeId addNode(Cluster cluster) {
        String name = requireNonNull(hostName);
        if (newHost != null
                && cluster.getConfig().getHosts().stream()
                        .anyMatch(host -> host.name().equals(name))) {
            throw new ConfigurationException("--address and --zone apply only to a new host: host=" + name);
        }
        try {
            HostConfig host = newHost == null
                    ? cluster.getConfig().getHost(name)
                    : new HostConfig(name, newHost.address, "", "", newHost.zone, List.of());
            return new NodeListEditor(cluster.getDirectory())
                    .addNode(
                            requireNonNull(role),
                            host,
                            (config, nodeId) ->
                                    new HeapCheck(config, nodeId).requireFitAfterRestart(cluster.getDirectory()));
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException("cannot add the node: " + e.getMessage(), e);
        }
    }
}
