package dev.wildhearth.backup;

import dev.wildhearth.chunkstore.PartitionImporter;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Creates a new cluster directory from a backup. It builds and verifies everything in a staging directory, which it then
 * renames, so no node can start on a partial world.
 */
public record Restorer(Backup backup, ProgressListener progress) {
    private static final long DATABASE_MEMORY_BYTES = 256L << 20;
    private static final String LOCK_FILE_NAME = "restore.lock";
    private static final String RESULT_FILE_NAME = "result";

    /** Returns the settings of the restored world. {@code config} lists the new cluster's hosts and settings. */
    public WorldSettings restoreCluster(ClusterDirectory target, ClusterConfig config) throws IOException {
        Path stagingDirectory = Path.of(target.root() + ".restoring");
        if (Files.exists(target.root()) && !isResultOf(stagingDirectory, target)) {
            throw new BackupException("a restore needs a directory that does not exist: dir=" + target.root());
        }
        ClusterConfig restoredConfig = config.withSection(WorldSection.NAME, deriveWorld(config));
        try (var _ = lockStagingDirectory(stagingDirectory)) {
            try {
                if (!isResultOf(stagingDirectory, target)) {
                    Path stagedRoot = stagingDirectory.resolve("cluster");
                    DurableFiles.deleteRecursively(stagedRoot);
                    ClusterDirectory staged = ClusterInitializer.initializeCluster(stagedRoot, restoredConfig);
                    populateCluster(staged);
                    DurableFiles.replaceFile(stagingDirectory.resolve(RESULT_FILE_NAME), describeResult(staged));
                    DurableFiles.renameDirectory(stagedRoot, target.root());
                }
                return WorldSection.readSettings(target, target.loadConfig());
            } finally {
                // Without the lock file, a later restore would take what remains for the operator's files.
                DurableFiles.listDirectory(stagingDirectory).stream()
                        .filter(entry -> !entry.endsWith(LOCK_FILE_NAME))
                        .forEach(DurableFiles::deleteRecursively);
                DurableFiles.deleteRecursively(stagingDirectory);
            }
        }
    }

    /** Returns whether a restore of this backup was interrupted after it had created {@code target}. */
    private boolean isResultOf(Path stagingDirectory, ClusterDirectory target) {
        Path resultFile = stagingDirectory.resolve(RESULT_FILE_NAME);
        return Files.exists(resultFile)
                && Files.exists(target.getWorldIdentityFile())
                && DurableFiles.readText(resultFile).equals(describeResult(target));
    }

    private String describeResult(ClusterDirectory directory) {
        return backup.getManifest().createdAt() + " " + DurableFiles.readText(directory.getWorldIdentityFile());
    }

    private WorldSettings deriveWorld(ClusterConfig config) throws BackupException {
        WorldSettings saved = backup.getManifest().world();
        WorldSettings configured = config.getSettings(WorldSection.NAME, saved);
        int generation = Math.max(saved.generation(), configured.generation()) + 1;
        if (generation > WorldSettings.MAX_GENERATION) {
            throw new BackupException("too many restores: generation=%d max_generation=%d"
                    .formatted(generation, WorldSettings.MAX_GENERATION));
        }
        WorldSettings world = copyWithGeneration(saved, generation);
        if (!world.equals(copyWithGeneration(configured, generation))) {
            throw new BackupException(
                    "a restore cannot change the world section: backup=%s configured=%s".formatted(saved, configured));
        }
        return world;
    }

    /** Leaves the instance id to {@link ClusterInitializer}. */
    private static WorldSettings copyWithGeneration(WorldSettings world, int generation) {
        return new WorldSettings(
                world.seed(), world.generatorVersion(), world.sideChunks(), world.partitionCount(), generation, 0);
    }

    private static ProcessLock lockStagingDirectory(Path directory) throws BackupException {
        Path lockFile = directory.resolve(LOCK_FILE_NAME);
        if (!Files.exists(lockFile) && !DurableFiles.isAbsentOrEmpty(directory)) {
            throw new BackupException("staging directory holds other files: staging_directory=" + directory);
        }
        return ProcessLock.tryAcquire(lockFile)
                .orElseThrow(() -> new BackupException("another restore is running: staging_directory=" + directory));
    }

    private void populateCluster(ClusterDirectory directory) throws IOException {
        for (Path jar : backup.verifyPluginJars()) {
            DurableFiles.copyFile(jar, directory.root().resolve(Backup.PLUGIN_PREFIX + jar.getFileName()));
        }
        ClusterConfig config = directory.loadConfig();
        WorldSettings world = WorldSection.readSettings(directory, config);
        PartitionMap map = PartitionMap.createInitial(config, world.partitionCount());
        // The copies with one index in their assignments form a whole world.
        List<ItemCounter> countersByCopyIndex =
                Stream.generate(ItemCounter::new).limit(PartitionMap.COPY_COUNT).toList();
        int completedCount = 0;
        for (NodeId store : config.getNodes(Role.CHUNKSTORE)) {
            DurableFiles.createDirectories(directory.getBootstrapDirectory(store));
            try (var rows = new RocksRowStore(
                    directory.getBootstrapDirectory(store), world.partitionCount(), DATABASE_MEMORY_BYTES)) {
                for (int partition = 0; partition < world.partitionCount(); partition++) {
                    int copyIndex =
                            map.assignments().get(partition).servingStores().indexOf(store);
                    if (copyIndex >= 0) {
                        var importer = new PartitionImporter(rows, world, partition);
                        backup.readPartition(partition, importer::addResource);
                        countersByCopyIndex.get(copyIndex).addSubtotal(importer.completeCopy());
                        progress.onProgress(
                                ProgressListener.Phase.RESTORING,
                                ++completedCount,
                                world.partitionCount() * PartitionMap.COPY_COUNT);
                    }
                }
            }
        }
        for (ItemCounter counter : countersByCopyIndex) {
            backup.getManifest().verifyCensus(counter);
        }
    }
}
