package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.node.ClusterSettings;
import dev.wildhearth.launcher.HostExporter;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HostConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Writes OUTPUT/HOST for each host: a cluster directory with only that host's keys.")
final class ExportCommand implements Runnable {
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
        ClusterDirectory directory = directoryOption.getDirectory();
        ClusterConfig config = directory.loadConfig();
        List<Path> issuerFiles = ClusterSettings.bindSections(config).tokens().getKeySetFiles().stream()
                .map(file -> directory.root().resolve(file).normalize())
                .filter(file -> file.startsWith(directory.root()))
                .toList();
        List<HostConfig> hosts = hostNames.isEmpty()
                ? config.getHosts()
                : hostNames.stream().map(config::getHost).toList();
        for (HostConfig host : hosts) {
            var target = new ClusterDirectory(requireNonNull(outputDirectory).resolve(host.name()));
            HostExporter.exportHost(directory, host, issuerFiles, target);
            directoryOption.getOutput().println(target.root());
        }
    }
}
