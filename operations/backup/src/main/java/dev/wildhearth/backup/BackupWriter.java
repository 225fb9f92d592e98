package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Writes a full backup, {@code threadCount} partitions at a time. It keeps the complete partitions of an interrupted backup
 * of the same snapshot.
 *
 * @param bytesPerSecond limit on the rate of exported resources, before compression
 */
public record BackupWriter(
        WorldSnapshot snapshot,
        ClusterDirectory source,
        long bytesPerSecond,
        int threadCount,
        ProgressListener progress) {
    /** Holds the files in progress, and a manifest without a census that identifies the snapshot. */
    private static final String PARTIAL_DIRECTORY_NAME = ".partial";

    private static final String LOCK_FILE_NAME = ".lock";

    private static final Duration MAX_INTERRUPTION = Duration.ofMinutes(10);

    /** The items of one partition, as the stores count them and as its file has them. */
    private record PartitionItems(ItemCounter.Subtotal stored, ItemCounter.Subtotal saved) {}

    /**
     * Returns an interrupted backup that has made progress within {@link #MAX_INTERRUPTION}. The stores may keep its marker for
     * much longer, because each failed attempt renews it, and a store that returns replays it. A step of
     * the wall clock since the backup's start makes the files' times meaningless.
     */
    static Optional<Manifest> findResumableBackup(Path directory, ClusterDirectory source, HostTime now)
            throws IOException {
        Path partialDirectory = directory.resolve(PARTIAL_DIRECTORY_NAME);
        long nowMillis = now.wallClockMillis();
        return findInterruptedBackup(directory, source)
                .filter(manifest -> !now.hasSteppedSince(manifest.getHostTime()))
                .filter(_ -> Stream.of(directory, partialDirectory)
                        .flatMap(parent -> DurableFiles.listDirectory(parent).stream())
                        .filter(file -> PartitionFile.hasPartitionName(file)
                                || file.equals(partialDirectory.resolve(Manifest.FILE_NAME)))
                        .anyMatch(file ->
                                Math.abs(nowMillis - file.toFile().lastModified()) < MAX_INTERRUPTION.toMillis()));
    }

    static Optional<Manifest> findInterruptedBackup(Path directory, ClusterDirectory source) throws IOException {
        return new BackupProgress(directory.resolve(PARTIAL_DIRECTORY_NAME), source).findStart();
    }

    /** An earlier format's partitions were read from single copies, and do not count. */
    static boolean isSameSnapshot(Manifest manifest, WorldSnapshot snapshot) {
        return manifest.formatVersion() == Manifest.FORMAT_VERSION
                && manifest.world().equals(snapshot.world())
                && manifest.getPosition() == snapshot.position()
                && manifest.rolloutNumber() == snapshot.getRolloutNumber()
                && snapshot.head().containsWitness(manifest.getWitness());
    }

    static void createOutputDirectory(Path directory) throws IOException {
        if (!DurableFiles.isAbsentOrEmpty(directory)) {
            throw new BackupException("output directory is not empty: output=" + directory);
        }
        DurableFiles.createDirectories(directory);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }

    static ProcessLock lockOutputDirectory(Path directory) throws BackupException {
        return ProcessLock.tryAcquire(directory.resolve(LOCK_FILE_NAME))
                .orElseThrow(() -> new BackupException("another backup is running: directory=" + directory));
    }

    /** Writes the checksum list, which makes the backup complete, only after all other files are durable and verified. */
    public Manifest writeBackup(Path directory) throws IOException {
        Path partialDirectory = directory.resolve(PARTIAL_DIRECTORY_NAME);
        if (!Files.exists(partialDirectory) || Backup.isComplete(directory)) {
            createOutputDirectory(directory);
            DurableFiles.createDirectories(partialDirectory);
        }
        try (var _ = lockOutputDirectory(partialDirectory)) {
            Manifest initial = startOrResume(directory, partialDirectory);
            SortedMap<String, String> digests = Collections.synchronizedSortedMap(copyClusterFiles(directory));
            var checksums = new ChecksumList(directory, digests);
            int partitionCount = snapshot.world().partitionCount();
            Runnable onExported = progress.startPhase(ProgressListener.Phase.EXPORTING, partitionCount);
            Manifest manifest;
            try {
                var storedItems = new ItemCounter();
                var savedItems = new ItemCounter();
                for (PartitionItems items : ParallelTasks.runTasks(partitionCount, threadCount, partition -> {
                    digests.put(
                            PartitionFile.formatName(partition),
                            exportPartition(initial, partition, directory, partialDirectory));
                    var result =
                            new PartitionItems(snapshot.countItems(partition), countSavedItems(checksums, partition));
                    onExported.run();
                    return result;
                })) {
                    storedItems.addSubtotal(items.stored());
                    savedItems.addSubtotal(items.saved());
                }
                manifest = createManifest(
                        initial.createdAt(), initial.getHostTime(), initial.worldTimeMillis(), storedItems);
                manifest.writeTo(directory);
                digests.put(Manifest.FILE_NAME, Digests.computeDigest(manifest.formatText()));
                var backup = new Backup(checksums);
                backup.getManifest().verifyCensus(savedItems);
                var _ = backup.verifyPluginJars();
                var _ = backup.verifyTerrainJar();
            } catch (BackupException e) {
                deleteOutput(directory);
                throw e;
            }
            checksums.writeFiles(BackupSigner.loadFrom(source));
            DurableFiles.deleteRecursively(partialDirectory);
            return manifest;
        }
    }

    private Manifest startOrResume(Path directory, Path partialDirectory) throws IOException {
        Optional<Manifest> interrupted = findInterruptedBackup(directory, source);
        if (interrupted.isPresent() && isSameSnapshot(interrupted.get(), snapshot)) {
            return interrupted.get();
        }
        if (Files.exists(partialDirectory.resolve(Manifest.FILE_NAME))) {
            deleteOutput(directory);
        } else if (DurableFiles.listDirectory(directory).stream()
                .anyMatch(entry -> !entry.equals(partialDirectory) && !entry.endsWith("lost+found"))) {
            throw new BackupException("output directory is not empty: output=" + directory);
        }
        Manifest manifest = createManifest(
                snapshot.head().getTime().toString(),
                snapshot.hostTime(),
                snapshot.head().worldMillis(),
                new ItemCounter());
        new BackupProgress(partialDirectory, source).recordStart(manifest);
        return manifest;
    }

    /** Durably deletes the partitions, so that no later attempt keeps them. */
    private static void deleteOutput(Path directory) {
        DurableFiles.listDirectory(directory).stream()
                .filter(PartitionFile::hasPartitionName)
                .forEach(DurableFiles::deleteRecursively);
        DurableFiles.syncDirectory(directory);
    }

    private Manifest createManifest(String createdAt, HostTime hostTime, long worldMillis, ItemCounter counter) {
        return new Manifest(
                Manifest.FORMAT_VERSION,
                createdAt,
                Instant.ofEpochMilli(hostTime.wallClockMillis()).toString(),
                hostTime.bootId(),
                hostTime.uptimeMillis(),
                snapshot.head().createWitness(snapshot.position()).incarnation(),
                snapshot.getRolloutNumber(),
                worldMillis,
                snapshot.getClusterVersion(),
                snapshot.world(),
                counter.toCensus(snapshot.position()));
    }

    /** Returns the digests by file name. */
    private SortedMap<String, String> copyClusterFiles(Path directory) throws IOException {
        try (var originals = PrivateDirectory.create()) {
            Path pluginDirectory = originals.path().resolve(Backup.PLUGIN_PREFIX);
            snapshot.copyPlugins(pluginDirectory);
            SortedMap<String, String> digests =
                    ChecksumList.computeJarDigests(ClusterDirectory.listJars(pluginDirectory));
            var filesByName = new TreeMap<>(Map.of(Backup.CONFIG_FILE_NAME, source.getConfigFile()));
            if (snapshot.world().hasTerrainPlugin()) {
                filesByName.put(TerrainJar.FILE_NAME, TerrainJar.getFile(source));
            }
            for (Map.Entry<String, Path> file : filesByName.entrySet()) {
                Path original = originals.path().resolve(file.getKey());
                DurableFiles.copyFile(file.getValue(), original);
                digests.put(file.getKey(), FileDigests.computeSha256(original));
            }
            Map.of(
                            Backup.SOURCE_FILE_NAME,
                            source.root().toString(),
                            Backup.SIGNED_CHANGES_FILE_NAME,
                            "Each change file that continues this backup is signed.\n")
                    .forEach((name, text) -> {
                        DurableFiles.replaceFile(originals.path().resolve(name), text);
                        digests.put(name, Digests.computeDigest(text));
                    });
            DurableFiles.deleteRecursively(directory.resolve(Backup.PLUGIN_PREFIX));
            digests.keySet()
                    .forEach(name -> DurableFiles.copyFile(originals.path().resolve(name), directory.resolve(name)));
            return digests;
        }
    }

    /** Reads a partition's file back, which also verifies its checksums and decodes every resource. */
    private static ItemCounter.Subtotal countSavedItems(ChecksumList checksums, int partition) throws IOException {
        var counter = new ItemCounter();
        PartitionFile.readResources(checksums, partition, image -> counter.addResource(image.toResource()));
        return counter.toSubtotal();
    }

    /** Returns the digest of the partition's file. */
    private String exportPartition(Manifest initial, int partition, Path directory, Path partialDirectory)
            throws IOException, InterruptedException {
        String fileName = PartitionFile.formatName(partition);
        var recorded = new BackupProgress(partialDirectory, source);
        Optional<String> keptDigest = recorded.findPartitionDigest(initial, directory.resolve(fileName));
        if (keptDigest.isPresent()) {
            return keptDigest.get();
        }
        int activeThreadCount = Math.min(threadCount, snapshot.world().partitionCount());
        String digest = PartitionFile.writeResources(partialDirectory.resolve(fileName), startKey -> {
            long startNanos = System.nanoTime();
            StoreAdminProtocol.ExportPage page = snapshot.exportPage(partition, startKey);
            long byteCount = page.images().stream()
                    .mapToLong(ResourceImage::getByteCount)
                    .sum();
            Thread.sleep(Duration.ofSeconds(byteCount * activeThreadCount)
                    .dividedBy(bytesPerSecond)
                    .minusNanos(System.nanoTime() - startNanos));
            return page;
        });
        recorded.recordPartition(initial, fileName, digest);
        DurableFiles.renameDirectory(partialDirectory.resolve(fileName), directory.resolve(fileName));
        return digest;
    }
}
