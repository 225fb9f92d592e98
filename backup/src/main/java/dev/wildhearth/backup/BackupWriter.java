package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;

/**
 * Writes a backup, with one page in flight at a time.
 *
 * @param bytesPerSecond limit on the rate of exported resources, before compression
 */
public record BackupWriter(
        WorldSnapshot snapshot, ClusterDirectory source, long bytesPerSecond, ProgressListener progress) {
    /** Writes the checksum list, which makes the backup complete, only after all other files are durable and verified. */
    public Manifest writeBackup(Path directory) throws IOException, InterruptedException {
        Instant createdAt = Instant.now();
        if (!DurableFiles.isAbsentOrEmpty(directory)) {
            throw new BackupException("output directory is not empty: output=" + directory);
        }
        DurableFiles.createDirectories(directory);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        var fileNames = new ArrayList<>(copyClusterFiles(directory));
        var counter = new ItemCounter();
        int partitionCount = snapshot.world().partitionCount();
        for (int partition = 0; partition < partitionCount; partition++) {
            fileNames.add(exportPartition(partition, directory));
            counter.addSubtotal(snapshot.countItems(partition));
            progress.onProgress(ProgressListener.Phase.EXPORTING, partition + 1, partitionCount);
        }
        var manifest = new Manifest(
                Manifest.FORMAT_VERSION, createdAt.toString(), snapshot.world(), counter.toCensus(snapshot.position()));
        manifest.writeTo(directory);
        fileNames.add(Manifest.FILE_NAME);
        ChecksumList checksums = ChecksumList.computeFor(directory, fileNames);
        new Backup(checksums).verifyContents(progress);
        checksums.writeFile();
        return manifest;
    }

    private Set<String> copyClusterFiles(Path directory) {
        DurableFiles.copyFile(source.getConfigFile(), directory.resolve(Backup.CONFIG_FILE_NAME));
        Path pluginDirectory = directory.resolve(Backup.PLUGIN_PREFIX);
        snapshot.copyPlugins(pluginDirectory);
        var fileNames = new TreeSet<>(Set.of(Backup.CONFIG_FILE_NAME));
        ClusterDirectory.listJars(pluginDirectory)
                .forEach(jar -> fileNames.add(Backup.PLUGIN_PREFIX + jar.getFileName()));
        return fileNames;
    }

    private String exportPartition(int partition, Path directory) throws IOException, InterruptedException {
        String fileName = PartitionFile.formatName(partition);
        PartitionFile.writeResources(directory.resolve(fileName), startKey -> {
            long startNanos = System.nanoTime();
            StoreAdminProtocol.ExportPage page = snapshot.exportPage(partition, startKey);
            long byteCount = page.images().stream()
                    .mapToLong(ResourceImage::getByteCount)
                    .sum();
            Thread.sleep(
                    Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond).minusNanos(System.nanoTime() - startNanos));
            return page;
        });
        return fileName;
    }
}
