package dev.wildhearth.cli.cluster;

import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that describe a new cluster. */
public final class LayoutOptions {
    /** The options of a cluster on the loopback interface. */
    static final class LocalLayout {
        @Option(
                names = "--replicas",
                paramLabel = "N",
                defaultValue = "3",
                description = "Lock replicas, and commit log replicas: 3 or 5.")
        int replicaCount = 3;

        @Option(names = "--chunk-stores", paramLabel = "N", defaultValue = "3", description = "Chunk stores.")
        int chunkStoreCount = 3;

        @Option(names = "--workers", paramLabel = "N", defaultValue = "2", description = "Workers.")
        int workerCount = 2;

        @Option(names = "--gateways", paramLabel = "N", defaultValue = "2", description = "Gateways.")
        int gatewayCount = 2;

        @Option(names = "--zones", paramLabel = "N", defaultValue = "3", description = "Failure domains.")
        int zoneCount = 3;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                defaultValue = "0",
                description = "The first port; 0 selects an unused range.")
        int basePort;
    }

    /** A cluster file and a local layout exclude each other. */
    static final class Source {
        @Option(names = "--config", paramLabel = "FILE", description = "An existing cluster file that lists the hosts.")
        @Nullable
        Path configFile;

        @CommandLine.ArgGroup(exclusive = false)
        LocalLayout local = new LocalLayout();
    }

    @CommandLine.ArgGroup
    private @Nullable Source source;

    @Option(names = "--set", paramLabel = "FIELD=VALUE", description = "Sets a field, such as world.side_chunks=512.")
    private final Map<String, String> overrides = new LinkedHashMap<>();

    boolean hasAnyOption() {
        return source != null || !overrides.isEmpty();
    }

    /** Returns the validated configuration of a new cluster in {@code directory}. */
    public ClusterConfig createConfig(ClusterDirectory directory) {
        return createConfig(directory, ClusterConfig::load);
    }

    /** {@code fileLoader} reads the cluster file, if there is one. */
    public ClusterConfig createConfig(ClusterDirectory directory, Function<Path, ClusterConfig> fileLoader) {
        Path configFile = source == null ? null : source.configFile;
        if (directory.hasCompleteConfig()
                && (configFile == null
                        || !directory
                                .getConfigFile()
                                .equals(configFile.toAbsolutePath().normalize()))) {
            throw new ConfigurationException(
                    "directory already holds a cluster file: existing_path=" + directory.getConfigFile());
        }
        return buildConfig(directory, fileLoader);
    }

    /** Like {@link #createConfig}, but without any option it continues with the file of an interrupted `cluster init`. */
    ClusterConfig buildConfig(ClusterDirectory directory) {
        return buildConfig(directory, ClusterConfig::load);
    }

    private ClusterConfig buildConfig(ClusterDirectory directory, Function<Path, ClusterConfig> fileLoader) {
        Source selected = Objects.requireNonNullElseGet(source, Source::new);
        LocalLayout local = selected.local;
        Path configFile = !hasAnyOption() && Files.exists(directory.getConfigFile())
                ? directory.getConfigFile()
                : selected.configFile;
        ClusterConfig config = configFile != null
                ? fileLoader.apply(configFile)
                : new ClusterSpec(
                                local.replicaCount,
                                local.chunkStoreCount,
                                local.workerCount,
                                local.gatewayCount,
                                local.zoneCount,
                                local.basePort,
                                false,
                                Map.of())
                        .createConfig(directory.getConfigFile());
        for (var override : overrides.entrySet()) {
            config = config.withField(override.getKey(), override.getValue());
        }
        ClusterSettings.validateNewConfig(config);
        return config;
    }
}
