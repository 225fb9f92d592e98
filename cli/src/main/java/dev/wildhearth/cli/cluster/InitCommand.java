package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "init", description = "Writes DIR/cluster.yaml and the keys of a new cluster.")
final class InitCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final LayoutOptions layout = new LayoutOptions();

    @Override
    public void run() {
        ClusterDirectory directory = directoryOption.getDirectory();
        ClusterConfig config = layout.createConfig(directory);
        ClusterInitializer.initializeCluster(directory.root(), config);
        printSummary(directoryOption, config);
    }

    static void printSummary(DirectoryOption directoryOption, ClusterConfig config) {
        directoryOption
                .getOutput()
                .printf(
                        "Created %s with %d nodes.%n",
                        directoryOption.getDirectory().getConfigFile(),
                        config.getAllNodes().size());
        directoryOption.printZoneWarnings(config);
    }
}
