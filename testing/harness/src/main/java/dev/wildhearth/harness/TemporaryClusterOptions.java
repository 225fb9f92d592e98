package dev.wildhearth.harness;

import dev.wildhearth.bench.cluster.ClusterOptions;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that shape a run's own cluster. */
final class TemporaryClusterOptions {
    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description = "Sets a field of the cluster file, such as gateway.routing=random.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "Lock and commit log replicas; 0 to derive it from the scenario.")
    private int replicaCount;

    @Option(names = "--chunk-stores", paramLabel = "N", description = "Chunk stores; 0 to derive it from the scenario.")
    private int chunkStoreCount;

    @Option(names = "--workers", paramLabel = "N", description = "Workers; 0 for the scenario's count.")
    private int workerCount;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateways; 0 for the scenario's count.")
    private int gatewayCount;

    @Option(
            names = "--server-cores",
            paramLabel = "N",
            description = "Processors for all servers; 0 for the scenario's limit.")
    private int serverCoreCount;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port; 0 for an unused range.")
    private int basePort;

    @Option(
            names = "--world-cache",
            paramLabel = "DIR",
            description = "Keeps generated worlds in DIR and reuses them.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> worldCache = Optional.empty();

    @Option(names = "--keep-data", description = "Keeps the stopped cluster in the output directory.")
    private boolean keepsData;

    @Option(
            names = "--land-claims",
            paramLabel = "JAR",
            description = "Installs the land claims example, and claims each chunk with a container or conveyor.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> landClaimsJar = Optional.empty();

    @Option(
            names = "--terrain",
            paramLabel = "JAR",
            description = "Creates the world with this terrain plug-in.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> terrainJar = Optional.empty();

    @Option(
            names = "--previous-release",
            paramLabel = "PATH",
            description = "Starts the nodes from this archive, unpacked archive or jars.zip, for an `upgrade` fault.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> previousRelease = Optional.empty();

    ClusterOptions toClusterOptions() {
        return new ClusterOptions(
                replicaCount,
                chunkStoreCount,
                workerCount,
                gatewayCount,
                serverCoreCount,
                basePort,
                settings,
                worldCache,
                keepsData,
                landClaimsJar,
                terrainJar,
                previousRelease);
    }
}
