package dev.wildhearth.cli.node;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.SystemdUnits;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.runtime.NodeId;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the node's JVM command, which the {@code wildhearth} script then runs in its own place. */
@Command(name = "node", description = "Runs one node in the foreground.")
public final class NodeCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node, such as worker-3.")
    private @Nullable NodeId nodeId;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            ClusterSettings.validateSections(cluster);
            NodeId id = cluster.getConfig().getNode(requireNonNull(nodeId)).id();
            var units = new SystemdUnits(cluster.getDirectory());
            Optional<String> ownUnit = SystemdUnits.findOwnUnit(id);
            ownUnit.ifPresent(unit -> units.recordUnit(id, unit));
            String command = cluster.prepareNode(id).stream()
                    .map(argument -> "'" + argument.replace("'", "'\\''") + "'")
                    .collect(Collectors.joining(" "));
            if (ownUnit.isEmpty()) {
                units.removeUnit(id);
            }
            directoryOption.getOutput().println("exec " + command);
        }
    }
}
