package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.launcher.HostExporter;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No sequence of documented steps brings an erased player back, or raises a restored cluster's version. */
class RestoredErasuresTest {
    private record SavedBackup(Path path, Set<Long> erasedIds, int clusterVersion) {}

    @TempDir
    private Path root;

    private ClusterConfig config;
    private InMemoryWorld world;
    private int pathCount;

    @BeforeEach
    void createWorld() {
        config = new ClusterSpec(3, 3, 1, 1, 3, 16_000, false, Map.of())
                .createConfig(root.resolve("cluster.yaml"))
                .withField("world.partition_count", "4");
        startWorld(ClusterInitializer.initializeCluster(createPath(), config, 2), 2, Set.of());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsErasuresAndVersionsThroughRandomSteps(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        var backups = new ArrayList<>(List.of(writeBackup()));
        int restoreCount = 0;
        for (long step = 1; step <= 25; step++) {
            switch (random.nextInt(7)) {
                case 0, 1 -> erasePlayer(1000 + step);
                case 2 -> backups.add(writeBackup());
                case 3 -> world.clusterVersion = 3;
                case 4 -> {
                    // The cluster and its directory are lost just after a backup.
                    backups.add(writeBackup());
                    DurableFiles.deleteRecursively(world.getDirectory().root());
                    restoreBackup(backups.getLast(), List.of(), true);
                    restoreCount++;
                }
                default -> {
                    SavedBackup backup = backups.get(random.nextInt(backups.size()));
                    List<Path> sources = List.of(world.getDirectory().root());
                    long instanceId =
                            Backup.open(backup.path()).getManifest().world().instanceId();
                    if (readList(world.getDirectory()).instanceIds().contains(instanceId)) {
                        restoreBackup(backup, sources, false);
                        restoreCount++;
                    } else {
                        assertThatThrownBy(() -> restoreBackup(backup, sources, false))
                                .hasMessageContaining("no list of erasures");
                    }
                }
            }
        }
        assertThat(restoreCount).isGreaterThan(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takesNoMissingListAsEmpty(boolean isPreviousRelease) throws IOException {
        SavedBackup backup = writeBackup();
        if (isPreviousRelease) {
            TestKeys.signAsPreviousRelease(backup.path(), world.getDirectory());
        }
        erasePlayer(1000);
        ClusterDirectory source = world.getDirectory();
        var host = new ClusterDirectory(createPath());
        HostExporter.exportHost(source, source.loadConfig().getHosts().getFirst(), List.of(), host);
        Files.delete(source.root().resolve(ErasureList.FILE_NAME));

        for (List<Path> sources : List.of(List.<Path>of(), List.of(host.root()), List.of(source.root()))) {
            assertThatThrownBy(() -> findErasures(backup, sources, false)).hasMessageContaining("erasures");
        }

        // Release 0.5.0 has neither file until its first erasure.
        Files.delete(source.root().resolve(".erasures.lock"));
        assertThat(findErasures(backup, List.of(), true).sources())
                .isEqualTo(isPreviousRelease ? List.of(source.root()) : List.of());
    }

    @Test
    void bansPendingPlayersInLoadedPartitions() throws IOException {
        world.appendBatches(30);
        erasePlayer(101);
        RestorePoint point = RestorePoint.of(Backup.open(writeBackup().path()));
        List<ResourceId> recordIds = LongStream.of(1, 50, 100, 101, 5000, 5001)
                .mapToObj(ResourceId::ofPlayer)
                .toList();
        var resourcesById = new TreeMap<ResourceId, Resource>();

        for (int index = 0; index < 4; index++) {
            int partition = index;
            var ids = new ArrayList<Long>();
            var output = new PartitionOutput(
                    recordIds.stream()
                            .filter(id -> world.getWorld().getPartition(id) == partition)
                            .toList(),
                    image -> {
                        ids.add(image.resourceId().value());
                        resourcesById.put(image.resourceId(), image.toResource());
                    });
            var _ = point.replayPartition(partition, root, output);
            assertThat(ids).isSorted().doesNotHaveDuplicates();
        }

        assertThat(resourcesById.values())
                .filteredOn(resource -> resource instanceof PlayerRecord player
                        && player.isErased() != Ban.readFrom(player).equals(Optional.of(Ban.ERASED)))
                .map(Resource::getId)
                .containsExactlyInAnyOrderElementsOf(recordIds);
    }

    /** The log knows no world time before a worker's first session. */
    @Test
    void keepsWorldTimeOfRestoredClusterThatNoWorkerHasJoined() throws IOException {
        ClusterDirectory source = world.getDirectory();
        source.saveConfig(source.loadConfig().withField("lock.initial_world_time_millis", "1234"));
        Path path = createPath();
        var _ = new BackupWriter(new InMemorySnapshot(world.getWorld(), 10, 0, 0), source, 1 << 20, 1, (_, _, _) -> {})
                .writeBackup(path);

        assertThat(RestorePoint.of(Backup.open(path)).getWorldMillis()).isEqualTo(1234);
    }

    @Test
    void initializesNoWorldOverListedErasures() throws IOException {
        Path directory = createPath();
        ErasureList.createEmpty(5).withConfirmedIds(Set.of(1L)).writeTo(directory);
        assertThatThrownBy(() -> ClusterInitializer.initializeCluster(directory, config))
                .hasMessageContaining(ErasureList.FILE_NAME);

        ErasureList.createEmpty(5).writeTo(directory);
        assertThat(readList(ClusterInitializer.initializeCluster(directory, config))
                        .instanceIds())
                .doesNotContain(5L);
    }

    /** The test runs in any locale, so it also uses a character that none can encode. */
    @Test
    void findsSourceDirectoryWhoseNameTheLocaleLacks() {
        assertThat(Backup.parsePath("/srv/w\u00f6rld").toUri().getRawPath()).isEqualToIgnoringCase("/srv/w%c3%b6rld");
        assertThat(Backup.parsePath("/srv/w\ud800rld").toUri().getRawPath()).isEqualToIgnoringCase("/srv/w%3frld");
    }

    /** Replaces the world with the restored one, and applies its pending erasures as {@code cluster up} does. */
    private void restoreBackup(SavedBackup backup, List<Path> sources, boolean acceptsUnknown) throws IOException {
        var target = new ClusterDirectory(createPath());
        var _ = new Restorer(
                        RestorePoint.of(Backup.open(backup.path())),
                        BackupTrust.NO_CODE,
                        false,
                        findErasures(backup, sources, acceptsUnknown).list(),
                        (_, _, _) -> {})
                .restoreCluster(target, config);
        ErasureList list = readList(target);
        var erasedIds = new TreeSet<>(backup.erasedIds());
        erasedIds.addAll(list.pendingPlayerIds());
        assertThat(erasedIds).isEqualTo(world.readErasedPlayerIds()).isEqualTo(list.listAllIds());
        assertThat(LoadPlan.readFrom(target.getPendingRestoreDirectory(NodeId.parse("chunkstore-0")))
                        .pendingPlayerIds())
                .containsExactlyElementsOf(list.pendingPlayerIds());
        int clusterVersion = VersionFiles.findActiveVersion(
                new FileDisk(target.getBootstrapDirectory(NodeId.parse("lock-0"))).listFiles());
        assertThat(clusterVersion).isEqualTo(backup.clusterVersion());
        startWorld(target, clusterVersion, erasedIds);
        if (!list.pendingPlayerIds().isEmpty()) {
            list.withConfirmedIds(erasedIds).writeTo(target.root());
        }
    }

    private static LaterErasures findErasures(SavedBackup backup, List<Path> sources, boolean acceptsUnknown)
            throws IOException {
        return LaterErasures.findErasures(
                RestorePoint.of(Backup.open(backup.path())),
                backup.path(),
                BackupTrust.NO_CODE,
                sources,
                acceptsUnknown);
    }

    private void startWorld(ClusterDirectory directory, int clusterVersion, Set<Long> erasedIds) {
        world = new InMemoryWorld(
                directory, Duration.ofHours(1), WorldSection.readSettings(directory, directory.loadConfig()));
        world.clusterVersion = clusterVersion;
        erasedIds.forEach(world::erasePlayer);
    }

    private void erasePlayer(long playerId) {
        world.erasePlayer(playerId);
        ErasureList.updateList(
                world.getDirectory().root(),
                world.getWorld().instanceId(),
                list -> list.withConfirmedIds(Set.of(playerId)));
    }

    private SavedBackup writeBackup() throws IOException {
        Path path = createPath();
        world.appendBatches(1);
        var _ = world.writeFullBackup(path, QualifiedPosition.NONE);
        return new SavedBackup(path, world.readErasedPlayerIds(), world.clusterVersion);
    }

    private static ErasureList readList(ClusterDirectory directory) {
        return ErasureList.findList(directory.root()).orElseThrow();
    }

    private Path createPath() {
        return root.resolve("path-" + pathCount++);
    }
}
