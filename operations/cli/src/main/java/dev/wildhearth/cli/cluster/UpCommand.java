package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.CommandLock;
import dev.wildhearth.launcher.ConsoleProcess;
import dev.wildhearth.launcher.PlayerEraser;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description =
                "Starts this machine's stopped nodes and waits until they serve. Initializes a new directory first.")
final class UpCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Mixin
    private final LayoutOptions layout = new LayoutOptions();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "5m",
            description = "How long to wait for the nodes to serve.")
    private Duration timeout = Duration.ZERO;

    @Option(names = "--no-wait", description = "Returns once the processes are started.")
    private boolean skipsWait;

    @Option(
            names = "--console-port",
            paramLabel = "PORT",
            description = "The web console's port; 0 selects an unused one.")
    private int consolePort;

    @Option(names = "--no-console", description = "Does not start the web console.")
    private boolean skipsConsole;

    @Override
    public void run() {
        ClusterDirectory directory = directoryOption.getDirectory();
        PrintWriter output = directoryOption.getOutput();
        if (!tryInitializeCluster(directory) && layout.hasAnyOption()) {
            throw new ConfigurationException(
                    "the options of `cluster init` apply only to a new directory; omit them, and edit "
                            + directory.getConfigFile());
        }
        try (Cluster cluster = directoryOption.openCluster()) {
            ClusterConfig config = cluster.getConfig();
            ClusterSettings.validateSections(cluster);
            List<NodeId> nodeIds = selection.selectNodes(cluster, cluster::getLocalNodes);
            if (nodeIds.isEmpty()) {
                throw new ConfigurationException(
                        "no node has both an address of this machine and a key in %s; use `cluster init --config` or --host"
                                .formatted(directory.root()));
            }
            try (var _ = CommandLock.acquire(directory)) {
                cluster.startNodes(nodeIds);
                cluster.waitUntilStarted(nodeIds, timeout);
            }
            if (!skipsWait) {
                cluster.waitUntilServing(nodeIds, timeout, new LogWaitReporter(cluster, output)::printChangedReason);
            }
            output.printf("%d nodes are %s.%n", nodeIds.size(), skipsWait ? "started" : "serving");
            applyPendingErasures(cluster, !skipsWait && nodeIds.containsAll(config.getAllNodes()));
            config.getNodes(Role.GATEWAY)
                    .forEach(gatewayId -> output.println(
                            "Gateway: " + config.getNode(gatewayId).getPlayerUri()));
            output.println("Certificate for clients: " + directory.getTrustedCertificatesFile());
            var console = new ConsoleProcess(directory);
            if (!skipsConsole && console.hasCredential()) {
                try (var _ = CommandLock.acquire(directory)) {
                    output.println("Console: " + console.startInBackground(consolePort));
                }
            }
        }
    }

    /** A restore leaves the erasures that followed its backup to the first start, because they run plug-ins. */
    private void applyPendingErasures(Cluster cluster, boolean isServing) {
        Set<Long> pendingIds = PlayerEraser.listPendingIds(cluster.getDirectory());
        if (pendingIds.isEmpty()) {
            return;
        }
        directoryOption
                .getOutput()
                .println(
                        isServing
                                ? "Applied the pending erasures: newly_erased_player_ids="
                                        + new PlayerEraser(cluster, AdminSession.open(cluster)).syncErasures()
                                : "Warning: " + PlayerEraser.describePendingIds(pendingIds));
    }

    private boolean tryInitializeCluster(ClusterDirectory directory) {
        if (directory.hasCompleteConfig()) {
            return false;
        }
        ClusterConfig config = layout.buildConfig(directory);
        boolean isInitialized = ClusterInitializer.tryInitializeCluster(directory, config);
        if (isInitialized) {
            InitCommand.printSummary(directoryOption, config);
        }
        return isInitialized;
    }
}
