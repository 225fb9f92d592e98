package dev.wildhearth.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.NodeConfig;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Reports the state of every node.")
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
            if (printsJson) {
                printJson(config, statuses);
            } else {
                printTable(config, statuses);
            }
        }
    }

    private void printJson(ClusterConfig config, List<NodeStatus> statuses) {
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
                    status.state(),
                    status.leader() ? "yes" : "-",
                    pid,
                    node.host().zone(),
                    node.getAddress());
        }
    }
}
