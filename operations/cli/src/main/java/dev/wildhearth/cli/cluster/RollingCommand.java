package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and initial checks of a command that restarts this machine's nodes one at a time. */
abstract class RollingCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "5m",
            description = "How long to wait at each node.")
    private Duration timeout = Duration.ZERO;

    @Override
    public final void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            var restart = new RollingRestart(cluster, timeout);
            restartNodes(restart, restart.selectNodes(selection));
        }
    }

    abstract void restartNodes(RollingRestart restart, List<NodeId> nodeIds);

    final PrintWriter getOutput() {
        return directoryOption.getOutput();
    }
}
