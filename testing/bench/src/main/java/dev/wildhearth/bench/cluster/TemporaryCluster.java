package dev.wildhearth.bench.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** A run's own cluster. Closing it, or ending this process, stops the nodes, keeps their logs and deletes their data. */
public final class TemporaryCluster implements AutoCloseable {
    private final Cluster cluster;
    private final Path root;
    private final Path logDirectory;
    private final ClusterOptions options;
    private final RunLog log;
    private final NodeStarter starter;
    private boolean isClosed;

    public TemporaryCluster(Path root, Path logDirectory, ClusterOptions options, NodeStarter starter, RunLog log) {
        this.starter = starter;
        this.root = root;
        this.logDirectory = logDirectory;
        this.options = options;
        this.log = log;
        if (!DurableFiles.isAbsentOrEmpty(root)) {
            throw new ConfigurationException(
                    "the cluster of an earlier run is still there; delete it or choose another output directory: directory="
                            + root);
        }
        cluster = Cluster.openTemporary(new ClusterDirectory(root));
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cluster-cleanup"));
    }

    /** Returns the cluster once it serves a stored world. */
    public Cluster startWithWorld(ClusterSpec spec, WorldGeneration generation, List<Path> pluginJars) {
        Optional<Path> cacheEntry =
                options.worldCache().map(cache -> cache.resolve(computeCacheKey(spec, generation, pluginJars)));
        if (cacheEntry.isPresent() && Files.exists(cacheEntry.get())) {
            log.printProgress("Reusing the generated world in " + cacheEntry.get());
            DataFiles.copyDirectory(cacheEntry.get(), root);
            ClusterDirectory directory = cluster.getDirectory();
            WorldSettings world = WorldSection.readSettings(directory, directory.loadConfig());
            directory.saveConfig(spec.createConfig(directory.getConfigFile()).withSection(WorldSection.NAME, world));
            startNodes();
        } else {
            ClusterInitializer.initializeCluster(
                    root, spec.createConfig(cluster.getDirectory().getConfigFile()), getClusterVersion());
            installJars(pluginJars);
            startNodes();
            generation.generateWorld(cluster, log);
            cacheEntry.ifPresent(this::saveToCache);
        }
        return cluster;
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        cluster.close();
        Path nodeLogs = DurableFiles.getParent(cluster.getDirectory().getLogFile(new NodeId(Role.LOCK, 0)));
        if (Files.exists(nodeLogs)) {
            DataFiles.copyDirectory(nodeLogs, logDirectory);
        }
        if (!options.keepsData()) {
            DurableFiles.deleteRecursively(root);
        }
    }

    private void installJars(List<Path> pluginJars) {
        ClusterDirectory directory = cluster.getDirectory();
        options.terrainJar().ifPresent(jar -> DurableFiles.copyFile(jar, TerrainJar.getFile(directory)));
        for (int index = 0; index < pluginJars.size(); index++) {
            Path jar = pluginJars.get(index);
            DurableFiles.copyFile(jar, directory.getPluginDirectory().resolve(index + "-" + jar.getFileName()));
        }
    }

    private void startNodes() {
        log.printProgress("Starting %d nodes".formatted(cluster.getLocalNodes().size()));
        starter.startNodes(cluster, cluster.getLocalNodes());
        cluster.waitUntilServing(cluster.getLocalNodes(), NodeRestarter.SERVING_TIMEOUT);
    }

    /** A release's lowest cluster version is the previous release's highest. */
    private int getClusterVersion() {
        return options.previousRelease().isPresent()
                ? Release.CURRENT.minClusterVersion()
                : Release.CURRENT.maxClusterVersion();
    }

    private void saveToCache(Path cacheEntry) {
        cluster.stopNodes(cluster.getLocalNodes());
        Path partialEntry = cacheEntry.resolveSibling(
                cacheEntry.getFileName() + ".partial-" + ProcessHandle.current().pid());
        DataFiles.copyDirectory(root, partialEntry);
        DurableFiles.moveDirectory(partialEntry, cacheEntry);
        startNodes();
    }

    /** An entry is a whole stopped cluster, so it depends on the nodes and plug-ins as well as on the world. */
    private String computeCacheKey(ClusterSpec spec, WorldGeneration generation, List<Path> pluginJars) {
        List<Object> inputs = List.of(
                spec.replicaCount(),
                spec.chunkStoreCount(),
                spec.workerCount(),
                spec.gatewayCount(),
                spec.zoneCount(),
                getClusterVersion(),
                String.valueOf(spec.sections().get(WorldSection.NAME)),
                pluginJars.stream()
                        .map(jar -> UUID.nameUUIDFromBytes(DurableFiles.readBytes(jar)))
                        .toList(),
                generation);
        return "world-" + UUID.nameUUIDFromBytes(inputs.toString().getBytes(StandardCharsets.UTF_8));
    }
}
