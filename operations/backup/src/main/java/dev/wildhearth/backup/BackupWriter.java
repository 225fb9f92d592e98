package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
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

    /**
     * Returns an interrupted backup that has made progress within {@link #MAX_INTERRUPTION}. The stores may keep its marker for
     * much longer, because each failed attempt renews it, and a store that returns replays it. A step of
     * the wall clock since the backup's start makes the files' times meaningless.
     */
    static Optional<Manifest> findResumableBackup(Path directory, HostTime now) throws IOException {
        Path partialDirectory = directory.resolve(PARTIAL_DIRECTORY_NAME);
        long nowMillis = now.wallClockMillis();
        return findInterruptedBackup(directory)
                .filter(manifest -> !now.hasSteppedSince(manifest.getHostTime()))
                .filter(_ -> Stream.of(directory, partialDirectory)
                        .flatMap(parent -> DurableFiles.listDirectory(parent).stream())
                        .filter(file -> PartitionFile.hasPartitionName(file)
                                || file.equals(partialDirectory.resolve(Manifest.FILE_NAME)))
                        .anyMatch(file ->
                                Math.abs(nowMillis - file.toFile().lastModified()) < MAX_INTERRUPTION.toMillis()));
    }

    static Optional<Manifest> findInterruptedBackup(Path directory) throws IOException {
        Path partialDirectory = directory.resolve(PARTIAL_DIRECTORY_NAME);
        return Files.exists(partialDirectory.resolve(Manifest.FILE_NAME))
                ? Optional.of(Manifest.readFrom(partialDirectory))
                : Optional.empty();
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
            var fileNames = new ArrayList<>(copyClusterFiles(directory));
            int partitionCount = snapshot.world().partitionCount();
            Runnable onExported = progress.startPhase(ProgressListener.Phase.EXPORTING, partitionCount);
            var counter = new ItemCounter();
            ParallelTasks.runTasks(partitionCount, threadCount, partition -> {
                        exportPartition(partition, directory, partialDirectory);
                        ItemCounter.Subtotal subtotal = snapshot.countItems(partition);
                        onExported.run();
                        return subtotal;
                    })
                    .forEach(counter::addSubtotal);
            IntStream.range(0, partitionCount)
                    .mapToObj(PartitionFile::formatName)
                    .forEach(fileNames::add);
            Manifest manifest = createManifest(initial.createdAt(), initial.getHostTime(), counter);
            manifest.writeTo(directory);
            fileNames.add(Manifest.FILE_NAME);
            ChecksumList checksums = ChecksumList.computeFor(directory, fileNames);
            try {
                var _ = RestorePoint.of(new Backup(checksums)).verifyContents(progress);
            } catch (BackupException e) {
                deleteOutput(directory);
                throw e;
            }
            checksums.writeFile();
            DurableFiles.deleteRecursively(partialDirectory);
            return manifest;
        }
    }

    private Manifest startOrResume(Path directory, Path partialDirectory) throws IOException {
        Optional<Manifest> interrupted = findInterruptedBackup(directory);
        if (interrupted.isPresent()) {
            if (isSameSnapshot(interrupted.get(), snapshot)) {
                return interrupted.get();
            }
            deleteOutput(directory);
        } else if (DurableFiles.listDirectory(directory).stream()
                .anyMatch(entry -> !entry.equals(partialDirectory) && !entry.endsWith("lost+found"))) {
            throw new BackupException("output directory is not empty: output=" + directory);
        }
        Manifest manifest =
                createManifest(snapshot.head().getTime().toString(), snapshot.hostTime(), new ItemCounter());
        manifest.writeTo(partialDirectory);
        return manifest;
    }

    /** Durably deletes the partitions, so that no later attempt keeps them. */
    private static void deleteOutput(Path directory) {
        DurableFiles.listDirectory(directory).stream()
                .filter(PartitionFile::hasPartitionName)
                .forEach(DurableFiles::deleteRecursively);
        DurableFiles.syncDirectory(directory);
    }

    private Manifest createManifest(String createdAt, HostTime hostTime, ItemCounter counter) {
        return new Manifest(
                Manifest.FORMAT_VERSION,
                createdAt,
                Instant.ofEpochMilli(hostTime.wallClockMillis()).toString(),
                hostTime.bootId(),
                hostTime.uptimeMillis(),
                snapshot.head().createWitness(snapshot.position()).incarnation(),
                snapshot.getRolloutNumber(),
                snapshot.head().worldMillis(),
                snapshot.getClusterVersion(),
                snapshot.world(),
                counter.toCensus(snapshot.position()));
    }

    private Set<String> copyClusterFiles(Path directory) {
        DurableFiles.copyFile(source.getConfigFile(), directory.resolve(Backup.CONFIG_FILE_NAME));
        Path pluginDirectory = directory.resolve(Backup.PLUGIN_PREFIX);
        DurableFiles.deleteRecursively(pluginDirectory);
        snapshot.copyPlugins(pluginDirectory);
        var fileNames = new TreeSet<>(Set.of(Backup.CONFIG_FILE_NAME));
        if (snapshot.world().hasTerrainPlugin()) {
            DurableFiles.copyFile(TerrainJar.getFile(source), directory.resolve(TerrainJar.FILE_NAME));
            fileNames.add(TerrainJar.FILE_NAME);
        }
        ClusterDirectory.listJars(pluginDirectory)
                .forEach(jar -> fileNames.add(Backup.PLUGIN_PREFIX + jar.getFileName()));
        return fileNames;
    }

    private void exportPartition(int partition, Path directory, Path partialDirectory)
            throws IOException, InterruptedException {
        String fileName = PartitionFile.formatName(partition);
        if (Files.exists(directory.resolve(fileName))) {
            return;
        }
        int activeThreadCount = Math.min(threadCount, snapshot.world().partitionCount());
        PartitionFile.writeResources(partialDirectory.resolve(fileName), startKey -> {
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
        DurableFiles.renameDirectory(partialDirectory.resolve(fileName), directory.resolve(fileName));
    }
}
