package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Writes DIR/cluster.yaml and the keys of a new cluster.")
final class InitCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final LayoutOptions layout = new LayoutOptions();

    @Option(names = "--terrain", paramLabel = "JAR", description = "A terrain plug-in, which the world then keeps.")
    private @Nullable Path terrainJar;

    @Override
    public void run() {
        ClusterDirectory directory = directoryOption.getDirectory();
        ClusterConfig config = layout.createConfig(directory);
        if (terrainJar != null) {
            config = config.withField("world.generator_version", Integer.toString(TerrainJar.loadPlugin(terrainJar)));
        }
        ClusterInitializer.initializeCluster(directory.root(), config);
        if (terrainJar != null) {
            DurableFiles.copyFile(terrainJar, TerrainJar.getFile(directory));
        }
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
