package dev.wildhearth.cli.cluster;

import dev.wildhearth.runtime.NodeId;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "restart",
        description = "Restarts this machine's nodes one at a time, each while all others of its role serve.")
final class RestartCommand extends RollingCommand {
    @Override
    void restartNodes(RollingRestart restart, List<NodeId> nodeIds) {
        for (NodeId nodeId : nodeIds) {
            restart.restartNode(restart.cluster().getConfig().getNode(nodeId).id());
            getOutput().printf("Restarted %s.%n", nodeId);
        }
    }
}
