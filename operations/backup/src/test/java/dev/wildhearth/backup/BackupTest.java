package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    private static final WorldSettings WORLD = new WorldSettings(7, 1, 64, 4, 2, 99);
    private static final ProgressListener NO_PROGRESS = (_, _, _) -> {};

    @TempDir
    private Path root;

    private Path backupDirectory;
    private ClusterDirectory source;
    private ClusterDirectory target;
    private ClusterConfig config;
    private CertificateAuthority authority;
    private BackupTrust trust;

    @BeforeEach
    void writeBackup() throws Exception {
        backupDirectory = root.resolve("backup");
        source = new ClusterDirectory(root.resolve("source"));
        target = new ClusterDirectory(root.resolve("target"));
        config = new ClusterSpec(3, 5, 1, 1, 3, 16_000, false, Map.of()).createConfig(target.getConfigFile());
        source.saveConfig(config);
        authority = TestKeys.createKeys(source);
        trust = TestKeys.loadTrust(source);
        DurableFiles.replaceFile(source.root().resolve("plugins/rules.jar"), "jar that no worker runs");
        new BackupWriter(new InMemorySnapshot(WORLD, 10, 20, 20), source, 1 << 20, 3, NO_PROGRESS)
                .writeBackup(backupDirectory);
    }

    @Test
    void detectsDamageToAnyFile() throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(backupDirectory)) {
            files = paths.filter(Files::isRegularFile).toList();
        }
        assertThat(files).hasSize(11);
        for (Path file : files) {
            byte[] original = Files.readAllBytes(file);
            byte[] modified = original.clone();
            modified[modified.length / 2] ^= 1;
            for (byte[] damaged : List.of(modified, Arrays.copyOf(original, original.length / 2))) {
                Files.write(file, damaged);
                assertThatThrownBy(this::verifyBackup, "file=%s", file).isInstanceOf(IOException.class);
            }
            Files.delete(file);
            assertThatThrownBy(this::verifyBackup, "file=%s", file).isInstanceOf(IOException.class);
            Files.write(file, original);
        }
        verifyBackup();
        assertThat(Backup.open(backupDirectory).getManifest().census().totalsByType())
                .isEqualTo(Map.of(1, 100L));
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        Manifest manifest = Manifest.readFrom(backupDirectory);
        replaceManifest(new Manifest(
                4, manifest.createdAt(), manifest.createdAt(), "", 0, 0, 0, 0, 1, WORLD, manifest.census()));

        assertThatThrownBy(this::verifyBackup).hasMessageContaining("format_version=4");
    }

    @Test
    void refusesBackupOfLaterReleaseBeforeCreatingAnything() throws IOException {
        int laterVersion = Release.CURRENT.maxClusterVersion() + 1;
        Path manifestFile = backupDirectory.resolve(Manifest.FILE_NAME);
        Files.writeString(
                manifestFile,
                Files.readString(manifestFile)
                        .replace(
                                "\"cluster_version\" : 1",
                                "\"later_field\" : 0, \"cluster_version\" : " + laterVersion));
        updateChecksums();

        assertThatThrownBy(this::verifyBackup).hasMessageContaining("needs a later release");
        assertThatThrownBy(() -> restoreCluster(config)).hasMessageContaining("cluster_version=" + laterVersion);
        assertThat(DurableFiles.listDirectory(root)).containsExactly(backupDirectory, source.root());
    }

    @Test
    void acceptsNewVolumeAsOutput() throws IOException {
        Path volume = root.resolve("volume");
        Files.createDirectories(volume.resolve("lost+found"));

        new BackupWriter(new InMemorySnapshot(WORLD, 10, 20, 20), source, 1 << 20, 3, NO_PROGRESS).writeBackup(volume);

        assertThat(Backup.open(volume).getManifest().getPosition()).isEqualTo(10);
    }

    @Test
    void restartsInterruptedBackupWithoutReadingLostAndFound() throws IOException {
        Path volume = root.resolve("volume");
        Path lostAndFound = Files.createDirectories(volume.resolve("lost+found"));
        // Unlike permissions, a symbolic link cycle fails a traversal for root too.
        Files.createSymbolicLink(lostAndFound.resolve("cycle"), lostAndFound);
        var first = new BackupWriter(new InMemorySnapshot(WORLD, 10, 20, 20), source, 1 << 20, 1, (_, _, _) -> {
            throw new IllegalStateException("interrupted");
        });
        assertThatThrownBy(() -> first.writeBackup(volume)).hasMessage("interrupted");

        new BackupWriter(new InMemorySnapshot(WORLD, 11, 22, 22), source, 1 << 20, 3, NO_PROGRESS).writeBackup(volume);

        assertThat(Backup.open(volume).getManifest().getPosition()).isEqualTo(11);
    }

    @Test
    void resumesNoBackupAfterWallClockHasSteppedBack() throws IOException {
        Path output = root.resolve("interrupted");
        var writer = new BackupWriter(new InMemorySnapshot(WORLD, 10, 20, 20), source, 1 << 20, 1, (_, _, _) -> {
            throw new IllegalStateException("interrupted");
        });
        assertThatThrownBy(() -> writer.writeBackup(output)).hasMessage("interrupted");
        HostTime now = HostTime.readClocks();
        var hourLater = new HostTime(now.wallClockMillis(), now.bootId(), now.uptimeMillis() + 3_600_000);

        assertThat(BackupWriter.findResumableBackup(output, source, now)).isPresent();
        assertThat(BackupWriter.findResumableBackup(output, source, hourLater)).isEmpty();
    }

    @Test
    void leavesBackupIncompleteIfExportAndCensusDiffer() {
        var writer = new BackupWriter(new InMemorySnapshot(WORLD, 10, 19, 20), source, 1 << 20, 3, NO_PROGRESS);

        assertThatThrownBy(() -> writer.writeBackup(root.resolve("second"))).hasMessageContaining("census differs");
        assertThatThrownBy(() -> Backup.open(root.resolve("second"))).hasMessageContaining("not a complete backup");
    }

    @Test
    void keepsPartitionsOfInterruptedBackupOnlyForSameSnapshot() throws IOException {
        for (int position : List.of(10, 11)) {
            Path output = root.resolve("resumed-" + position);
            ProgressListener interruption = (_, _, _) -> {
                throw new IllegalStateException("interrupted");
            };
            var first = new BackupWriter(new InMemorySnapshot(WORLD, 10, 20, 20), source, 1 << 20, 1, interruption);
            assertThatThrownBy(() -> first.writeBackup(output)).hasMessage("interrupted");
            Path firstPartition = output.resolve(PartitionFile.formatName(0));
            Files.setLastModifiedTime(firstPartition, FileTime.from(Instant.EPOCH));

            int playerCount = 2 * position;
            new BackupWriter(
                            new InMemorySnapshot(WORLD, position, playerCount, playerCount),
                            source,
                            1 << 20,
                            3,
                            NO_PROGRESS)
                    .writeBackup(output);

            assertThat(Files.getLastModifiedTime(firstPartition).toMillis() == 0)
                    .isEqualTo(position == 10);
            assertThat(RestorePoint.of(Backup.open(output))
                            .verifyContents(NO_PROGRESS)
                            .resourceCount())
                    .isEqualTo(playerCount);
        }
    }

    @Test
    void storeStartsOnlyAfterItsLoadWhichResumes() throws IOException {
        RestorePoint point = RestorePoint.of(Backup.open(backupDirectory));
        new Restorer(point, trust, false, NO_PROGRESS).restoreCluster(target, config);
        NodeId store = config.getNodes(Role.CHUNKSTORE).getFirst();
        config.getNodes(Role.CHUNKSTORE).stream()
                .skip(1)
                .map(target::getBootstrapDirectory)
                .forEach(DurableFiles::deleteRecursively);
        var otherPoint = RestorePoint.atPosition(point.getBase(), List.of(), 11);
        assertThatThrownBy(() -> new StoreLoader(otherPoint, target).loadStores(NO_PROGRESS))
                .hasMessageContaining("position=11");

        assertThatThrownBy(() -> new StoreLoader(point, target).loadStores((_, _, _) -> {
                    throw new IllegalStateException("interrupted");
                }))
                .hasMessage("interrupted");
        assertThatThrownBy(() -> target.lockDataDirectory(store)).hasMessageContaining("backup load");
        List<Integer> loadedPartitions = IntStream.range(0, WORLD.partitionCount())
                .filter(partition ->
                        Files.exists(target.getPendingRestoreDirectory(store).resolve("partition-" + partition)))
                .boxed()
                .toList();
        Files.delete(backupDirectory.resolve(PartitionFile.formatName(loadedPartitions.getFirst())));

        assertThat(new StoreLoader(point, target).loadStores(NO_PROGRESS)).containsExactly(store);
        target.lockDataDirectory(store).close();
    }

    @Test
    void refusesJarThatWasReplacedWithItsChecksum() throws IOException {
        Files.writeString(backupDirectory.resolve("plugins/rules.jar"), "other rules");
        String signature = Files.readString(backupDirectory.resolve(ChecksumList.SIGNATURE_FILE_NAME));
        updateChecksums();
        Files.writeString(backupDirectory.resolve(ChecksumList.SIGNATURE_FILE_NAME), signature);
        assertUntrusted();

        Files.delete(backupDirectory.resolve(ChecksumList.SIGNATURE_FILE_NAME));
        assertUntrusted();

        // The administrator of another authority, and a node of the right one.
        for (Credential credential : List.of(
                CertificateAuthority.generate().issueCredential(NodeRuntime.ADMIN_ID.toString(), List.of()),
                authority.issueCredential("worker-0", List.of()))) {
            ChecksumList.readFrom(backupDirectory).writeFiles(new BackupSigner(credential));
            assertUntrusted();
        }
    }

    @Test
    void restoresJarsOnlyWithAuthorityOrExplicitAcceptance() throws IOException {
        trust = BackupTrust.NO_CODE;
        assertThatThrownBy(() -> restoreCluster(config)).hasMessageContaining("--authority");

        Files.delete(backupDirectory.resolve(ChecksumList.SIGNATURE_FILE_NAME));
        trust = BackupTrust.ANY_CODE;
        restoreCluster(config);

        assertThat(target.root().resolve("plugins/rules.jar")).hasContent("rules");
    }

    @Test
    void signsNoJarThatWasReplacedDuringExport() {
        Path output = root.resolve("second");
        var writer = new BackupWriter(
                new InMemorySnapshot(WORLD, 10, 20, 20),
                source,
                1 << 20,
                1,
                (_, _, _) -> DurableFiles.replaceFile(output.resolve("plugins/rules.jar"), "other rules"));

        assertThatThrownBy(() -> writer.writeBackup(output)).hasMessageContaining("checksum mismatch");
    }

    @Test
    void loadsClusterFileFromBackupOnlyIfItIsSigned() throws IOException {
        Path file = backupDirectory.resolve(Backup.CONFIG_FILE_NAME);
        assertThat(Backup.loadConfig(file, backupDirectory, trust).toYaml()).isEqualTo(config.toYaml());
        assertThatThrownBy(() -> Backup.loadConfig(file, backupDirectory, BackupTrust.NO_CODE))
                .hasMessageContaining("--authority");

        Files.writeString(file, config.toYaml() + "jvm: {options: {all: [-Xmx1g]}}\n");

        assertThatThrownBy(() -> Backup.loadConfig(file, backupDirectory, trust))
                .hasMessageContaining("checksum mismatch");
        assertThat(Backup.loadConfig(source.getConfigFile(), backupDirectory, BackupTrust.NO_CODE)
                        .toYaml())
                .isEqualTo(config.toYaml());
    }

    @Test
    void givesEachRestoreItsOwnInstanceId() throws IOException {
        WorldSettings first = restoreCluster(config);
        DurableFiles.deleteRecursively(target.root());
        WorldSettings second = restoreCluster(config);

        assertThat(first).isEqualTo(new WorldSettings(7, 1, 64, 4, 3, first.instanceId()));
        assertThat(List.of(WORLD.instanceId(), first.instanceId(), second.instanceId()))
                .doesNotHaveDuplicates();
        assertThat(target.root().resolve("plugins/rules.jar")).hasContent("rules");
    }

    @Test
    void leavesNothingIfRestoredCensusDiffers() throws IOException {
        replaceManifest(new Manifest(
                2,
                Instant.EPOCH.toString(),
                Instant.EPOCH.toString(),
                "",
                0,
                0,
                0,
                0,
                1,
                WORLD,
                new ItemCounter().toCensus(10)));

        assertThatThrownBy(() -> restoreCluster(config)).hasMessageContaining("census differs");
        assertThat(DurableFiles.listDirectory(root)).containsExactly(backupDirectory, source.root());
    }

    @Test
    void replacesOnlyStagingDirectoryOfInterruptedRestore() throws IOException {
        DurableFiles.replaceFile(root.resolve("target.restoring/cluster/keys/ca.crt"), "partial");
        assertThatThrownBy(() -> restoreCluster(config)).hasMessageContaining("holds other files");
        assertThat(root.resolve("target.restoring/cluster/keys/ca.crt")).exists();

        DurableFiles.replaceFile(root.resolve("target.restoring/restore.lock"), "1");
        restoreCluster(config);

        assertThat(DurableFiles.listDirectory(root)).containsExactly(backupDirectory, source.root(), target.root());
    }

    /** The steps of `cluster init`, which has its own test, count as one. */
    @Test
    void repeatsRestoreThatWasInterruptedAtAnyStep() throws IOException {
        Path parent = Files.createDirectory(root.resolve("parent"));
        var restorer = new Restorer(RestorePoint.of(Backup.open(backupDirectory)), trust, true, NO_PROGRESS);
        var imagesByState = new LinkedHashMap<List<Boolean>, Path>();
        List<String> statePaths = List.of(
                "",
                "/restore.lock",
                "/result",
                "/cluster",
                "/cluster/initializing",
                "/cluster/cluster.yaml",
                "/cluster/plugins/rules.jar",
                "/cluster/bootstrap/chunkstore-0",
                "/cluster/bootstrap/chunkstore-4");
        DurableFiles.runWithStepObserver(
                () -> imagesByState.computeIfAbsent(
                        Stream.concat(Stream.of("target"), statePaths.stream().map(path -> "target.restoring" + path))
                                .map(parent::resolve)
                                .map(Files::exists)
                                .toList(),
                        _ -> copyDirectory(parent)),
                () -> assertThatNoException()
                        .isThrownBy(
                                () -> restorer.restoreCluster(new ClusterDirectory(parent.resolve("target")), config)));

        assertThat(imagesByState).hasSizeGreaterThan(10);
        for (Path image : imagesByState.values()) {
            var restored = new ClusterDirectory(image.resolve("target"));
            if (!Files.exists(restored.root()) || Files.exists(image.resolve("target.restoring/result"))) {
                restorer.restoreCluster(restored, config);
                assertThat(DurableFiles.listDirectory(image)).containsExactly(restored.root());
            }
            assertThat(WorldSection.readSettings(restored, restored.loadConfig())
                            .generation())
                    .isEqualTo(3);
            assertThat(config.getNodes(Role.CHUNKSTORE))
                    .allSatisfy(store ->
                            assertThat(restored.getBootstrapDirectory(store)).isNotEmptyDirectory());
        }
    }

    @Test
    void refusesOtherWorldSettingsAndExistingDirectory() throws IOException {
        assertThatThrownBy(() -> restoreCluster(config.withField("world.seed", "8")))
                .hasMessageContaining("seed=8");

        Files.createDirectory(target.root());
        assertThatThrownBy(() -> restoreCluster(config)).hasMessageContaining("does not exist");
    }

    private void replaceManifest(Manifest manifest) throws IOException {
        manifest.writeTo(backupDirectory);
        updateChecksums();
    }

    private void updateChecksums() throws IOException {
        var digests = new TreeMap<String, String>();
        for (String fileName :
                ChecksumList.readFrom(backupDirectory).digestsByFileName().keySet()) {
            digests.put(fileName, FileDigests.computeSha256(backupDirectory.resolve(fileName)));
        }
        new ChecksumList(backupDirectory, digests).writeFiles(BackupSigner.loadFrom(source));
    }

    private void assertUntrusted() {
        assertThatThrownBy(this::verifyBackup).hasMessageContaining("no administrator of --authority");
        assertThatThrownBy(() -> restoreCluster(config)).hasMessageContaining("no administrator of --authority");
        assertThat(DurableFiles.listDirectory(root)).containsExactly(backupDirectory, source.root());
    }

    private void verifyBackup() throws IOException {
        RestorePoint point = RestorePoint.of(Backup.open(backupDirectory));
        point.verifySignatures(trust);
        point.verifyContents(NO_PROGRESS);
    }

    private WorldSettings restoreCluster(ClusterConfig newConfig) throws IOException {
        return new Restorer(
                        RestorePoint.of(Backup.open(backupDirectory)),
                        trust,
                        true,
                        (_, _, _) -> assertThat(target.root()).doesNotExist())
                .restoreCluster(target, newConfig);
    }

    private Path copyDirectory(Path directory) {
        Path image = root.resolve("image-" + DurableFiles.listDirectory(root).size());
        assertThatNoException()
                .isThrownBy(() -> assertThat(new ProcessBuilder("cp", "-R", directory.toString(), image.toString())
                                .start()
                                .waitFor())
                        .isZero());
        return image;
    }
}
