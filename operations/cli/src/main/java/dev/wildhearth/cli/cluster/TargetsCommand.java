package dev.wildhearth.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "targets", description = "Prints the nodes' operations ports for Prometheus's file-based discovery.")
final class TargetsCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Override
    public void run() {
        ClusterConfig config = directoryOption.getDirectory().loadConfig();
        ArrayNode groups = JsonNodeFactory.instance.arrayNode();
        for (NodeId nodeId : config.getAllNodes()) {
            ObjectNode group = groups.addObject();
            group.putArray("targets")
                    .add(config.getNode(nodeId).getOperationsUri().getAuthority());
            group.putObject("labels")
                    .put("node", nodeId.toString())
                    .put("role", nodeId.role().toString())
                    .put("zone", config.getZone(nodeId));
        }
        directoryOption.getOutput().println(groups.toPrettyString());
    }
}
