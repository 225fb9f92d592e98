package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.CommandLock;
import dev.wildhearth.launcher.HostExporter;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.launcher.plugin.PluginFetcher;
import dev.wildhearth.launcher.plugin.RunningPlugins;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Writes OUTPUT/HOST for each host: a cluster directory with only that host's keys.")
final class ExportCommand implements Runnable {
    private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration ROLLOUT_TIMEOUT = Duration.ofSeconds(10);

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--output",
            required = true,
            paramLabel = "OUTPUT",
            description = "The parent of the host directories.")
    private @Nullable Path outputDirectory;

    @Option(names = "--host", paramLabel = "NAME", description = "Exports only this host. Repeatable.")
    private final List<String> hostNames = new ArrayList<>();

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster();
                var _ = CommandLock.acquire(cluster.getDirectory())) {
            exportHosts(cluster);
        }
    }

    private void exportHosts(Cluster cluster) {
        ClusterDirectory directory = cluster.getDirectory();
        ClusterConfig config = directory.loadConfig();
        List<Path> issuerFiles = ClusterSettings.bindSections(config).tokens().getKeySetFiles().stream()
                .map(file -> directory.root().resolve(file).normalize())
                .filter(file -> file.startsWith(directory.root()))
                .toList();
        List<HostConfig> hosts = hostNames.isEmpty()
                ? config.getHosts()
                : hostNames.stream().map(config::getHost).toList();
        List<Path> pluginJars = collectPluginJars(cluster);
        hosts.forEach(host -> HostExporter.writeExport(directory, host, issuerFiles, pluginJars, getTarget(host)));
        // Until every export is whole, this directory keeps all initial state, so a failed run's output can be deleted.
        for (HostConfig host : hosts) {
            HostExporter.completeExport(directory, host, getTarget(host));
            directoryOption.getOutput().println(getTarget(host).root());
        }
    }

    /** Once hosts exist, their workers may run newer jars than those of this directory. */
    private static List<Path> collectPluginJars(Cluster cluster) {
        ClusterDirectory directory = cluster.getDirectory();
        boolean hasHosts = cluster.getConfig().getHosts().stream()
                .map(directory::getExportMarkerFile)
                .anyMatch(Files::exists);
        if (!hasHosts) {
            return directory.listPluginJars();
        }
        Path downloadDirectory = directory.getTemporaryDirectory(NodeRuntime.ADMIN_ID);
        DurableFiles.deleteRecursively(downloadDirectory);
        var fetcher = new PluginFetcher(cluster);
        Optional<String> deployedVersion = findDeployedVersion(fetcher);
        if (deployedVersion.isEmpty()) {
            Optional<RunningPlugins> plugins = RunningPlugins.findPlugins(cluster);
            if (plugins.isEmpty()) {
                return directory.listPluginJars();
            }
            plugins.get().downloadJars(downloadDirectory);
        } else {
            fetcher.copyVersion(deployedVersion.get(), downloadDirectory);
        }
        return ClusterDirectory.listJars(downloadDirectory);
    }

    /**
     * A worker without a session runs no deployed version, and its activations may be from a discarded history. They
     * decide only without a leader of the lock service or the commit log, whose election may need the exported host.
     */
    private static Optional<String> findDeployedVersion(PluginFetcher fetcher) {
        Optional<PluginActivation> activation = fetcher.findLatestActivation(WORKER_TIMEOUT);
        if (activation.isEmpty()) {
            return Optional.empty();
        }
        Optional<PluginRollout> rollout = fetcher.findReplicatedRollout(ROLLOUT_TIMEOUT);
        if (rollout.isEmpty()) {
            return activation.map(PluginActivation::version);
        }
        return rollout.filter(current -> current.number() > 0).map(PluginRollout::version);
    }

    private ClusterDirectory getTarget(HostConfig host) {
        return new ClusterDirectory(requireNonNull(outputDirectory).resolve(host.name()));
    }
}
