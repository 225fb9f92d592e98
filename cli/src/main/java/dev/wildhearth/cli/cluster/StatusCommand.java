package dev.wildhearth.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Reports the state of every node, and whether the world is fully replicated.")
final class StatusCommand implements Runnable {
    private static final String ROW_FORMAT = "%-16s %-12s %-7s %-8s %-12s %s%n";

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean printsJson;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            ClusterConfig config = cluster.getConfig();
            List<NodeStatus> statuses = cluster.fetchStatuses(config.getAllNodes());
            Optional<LogStatus> logStatus = fetchLogStatus(cluster, statuses);
            if (printsJson) {
                printJson(config, statuses, logStatus);
            } else {
                printTable(config, statuses);
                directoryOption
                        .getOutput()
                        .println("World: "
                                + logStatus
                                        .map(StatusCommand::describeReplication)
                                        .orElse("replication is unknown"));
            }
        }
    }

    /** The result is empty without a commit log leader, or without the administrator's credential. */
    private static Optional<LogStatus> fetchLogStatus(Cluster cluster, List<NodeStatus> statuses) {
        if (statuses.stream().noneMatch(status -> status.id().role() == Role.COMMITLOG && status.leader())
                || !Files.exists(cluster.getDirectory().getCredentialFile(NodeRuntime.ADMIN_ID))) {
            return Optional.empty();
        }
        try {
            return Optional.of(AdminSession.open(cluster).fetchLogStatus());
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }

    private static String describeReplication(LogStatus status) {
        return status.isFullyReplicated()
                ? "fully replicated"
                : "%d partitions are under-replicated, and %d are blocked"
                        .formatted(
                                status.underReplicatedPartitionCount(),
                                status.blockedPartitions().size());
    }

    private void printJson(ClusterConfig config, List<NodeStatus> statuses, Optional<LogStatus> logStatus) {
        ObjectNode document = JsonNodeFactory.instance.objectNode();
        ArrayNode entries = document.putArray("nodes");
        for (NodeStatus status : statuses) {
            NodeConfig node = config.getNode(status.id());
            ObjectNode entry = entries.addObject()
                    .put("id", node.id().toString())
                    .put("role", node.id().role().toString())
                    .put(
                            "pid",
                            status.pid().isPresent() ? Long.valueOf(status.pid().getAsLong()) : null)
                    .put("address", node.getAddress())
                    .put(
                            "data_directory",
                            directoryOption
                                    .getDirectory()
                                    .getDataDirectory(node.id())
                                    .toString())
                    .put("state", status.state().toString())
                    .put("leader", status.leader())
                    .put("host", node.host().name())
                    .put("zone", node.host().zone())
                    .put("operations_url", node.getOperationsUri().toString());
            if (node.id().role() == Role.GATEWAY) {
                entry.put("player_url", node.getPlayerUri().toString());
            }
        }
        logStatus.ifPresentOrElse(
                status -> document.putObject("world")
                        .put("fully_replicated", status.isFullyReplicated())
                        .put("under_replicated_partition_count", status.underReplicatedPartitionCount())
                        .put(
                                "blocked_partition_count",
                                status.blockedPartitions().size()),
                () -> document.putNull("world"));
        directoryOption.getOutput().println(document.toPrettyString());
    }

    private void printTable(ClusterConfig config, List<NodeStatus> statuses) {
        PrintWriter output = directoryOption.getOutput();
        output.printf(ROW_FORMAT, "ID", "STATE", "LEADER", "PID", "ZONE", "ADDRESS");
        for (NodeStatus status : statuses) {
            NodeConfig node = config.getNode(status.id());
            String pid = status.pid().isPresent() ? Long.toString(status.pid().getAsLong()) : "-";
            output.printf(
                    ROW_FORMAT,
                    node.id(),
                    config.isRetiring(node.id()) ? status.state() + ",retiring" : status.state(),
                    status.leader() ? "yes" : "-",
                    pid,
                    node.host().zone(),
                    node.getAddress());
        }
    }
}
