package dev.wildhearth.backup;

import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.launcher.plugin.InitialDeployment;
import dev.wildhearth.launcher.plugin.RestoredPlugins;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Creates a new cluster directory from a backup. It builds and verifies everything in a staging directory, which it then
 * renames, so no node can start on a partial world.
 *
 * @param loadsStores if false, each store waits for a {@link StoreLoader} on its own host
 * @param erasures become the pending erasures of the new directory, whose list also has those of the restored world
 */
public record Restorer(
        RestorePoint point, BackupTrust trust, boolean loadsStores, ErasureList erasures, ProgressListener progress) {
    private static final String REQUEST_FILE_NAME = "request";
    private static final String LOCK_FILE_NAME = "restore.lock";
    private static final String RESULT_FILE_NAME = "result";

    /** Creates a restorer for a world without later erasures. */
    Restorer(RestorePoint point, BackupTrust trust, boolean loadsStores, ProgressListener progress) {
        this(
                point,
                trust,
                loadsStores,
                ErasureList.createEmpty(point.getBase().getManifest().world().instanceId()),
                progress);
    }

    /** Returns the settings of the restored world. {@code config} lists the new cluster's hosts and settings. */
    public WorldSettings restoreCluster(ClusterDirectory target, ClusterConfig config) throws IOException {
        var _ = point.requireClusterVersion();
        LoadPlan plan = LoadPlan.create(point, trust, erasures.listAllIds());
        List<RestorePoint.CodeFile> code = point.listTrustedCode(trust);
        Path stagingDirectory = Path.of(target.root() + ".restoring");
        if (Files.exists(target.root()) && !isResultOf(stagingDirectory, target)) {
            throw new BackupException("a restore needs a directory that does not exist: dir=" + target.root());
        }
        ClusterConfig restoredConfig = config.withSection(WorldSection.NAME, deriveWorld(config))
                .withField("lock.initial_world_time_millis", Long.toString(point.getWorldMillis()));
        try (var _ = lockStagingDirectory(stagingDirectory)) {
            try {
                if (!isResultOf(stagingDirectory, target)) {
                    ClusterDirectory staged = stageCluster(stagingDirectory, restoredConfig, code, plan);
                    if (loadsStores) {
                        var _ = new StoreLoader(point, staged).loadStores(progress);
                    }
                    ErasureList.createEmpty(WorldSection.readSettings(staged, staged.loadConfig())
                                    .instanceId())
                            .withConfirmedIds(point.readErasedPlayerIds(stagingDirectory))
                            .withRequestsOf(erasures)
                            .writeTo(staged.root());
                    DurableFiles.replaceFile(stagingDirectory.resolve(RESULT_FILE_NAME), describeResult(staged));
                    DurableFiles.renameDirectory(staged.root(), target.root());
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
        return point.describeContents() + " " + DurableFiles.readText(directory.getWorldIdentityFile());
    }

    private WorldSettings deriveWorld(ClusterConfig config) throws BackupException {
        WorldSettings saved = point.getBase().getManifest().world();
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

    /** Keeps the cluster of an interrupted restore with the same point and configuration. */
    private ClusterDirectory stageCluster(
            Path stagingDirectory, ClusterConfig config, List<RestorePoint.CodeFile> code, LoadPlan plan)
            throws IOException {
        Path stagedRoot = stagingDirectory.resolve("cluster");
        Path requestFile = stagingDirectory.resolve(REQUEST_FILE_NAME);
        int clusterVersion = Math.max(
                point.requireClusterVersion(), erasures.listAllIds().isEmpty() ? 0 : ErasedPlayers.CLUSTER_VERSION);
        // By default, each attempt selects other ports.
        String request = point.describeContents() + " cluster_version=" + clusterVersion + " plugin_version="
                + point.findPluginVersion() + " code_digests="
                + code.stream().map(RestorePoint.CodeFile::digest).toList() + "\n"
                + plan.formatText()
                + config.withBasePort(1).toYaml();
        if (Files.exists(stagedRoot)
                && Files.exists(requestFile)
                && DurableFiles.readText(requestFile).equals(request)) {
            var staged = new ClusterDirectory(stagedRoot);
            staged.saveConfig(
                    config.withSection(WorldSection.NAME, WorldSection.readSettings(staged, staged.loadConfig())));
            return staged;
        }
        DurableFiles.deleteAtomically(requestFile);
        DurableFiles.deleteRecursively(stagedRoot);
        ClusterDirectory staged = ClusterInitializer.initializeCluster(stagedRoot, config, clusterVersion);
        for (RestorePoint.CodeFile file : code) {
            Path copy = stagedRoot.resolve(file.name());
            DurableFiles.copyFile(file.source(), copy);
            if (!FileDigests.computeSha256(copy).equals(file.digest())) {
                throw new BackupException("a jar changed during the restore: file=" + file.source());
            }
        }
        if (point.hasDeployedPlugins()) {
            new InitialDeployment(staged).writeInstalledJars();
        } else {
            new RestoredPlugins(staged).markVerified();
        }
        new StoreLoader(point, staged).prepareStores(plan);
        DurableFiles.replaceFile(requestFile, request);
        return staged;
    }
}
