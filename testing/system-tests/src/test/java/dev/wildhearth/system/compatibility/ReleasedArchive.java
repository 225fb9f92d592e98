package dev.wildhearth.system.compatibility;

import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.TestClusters;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Unpacks archives of files that earlier releases wrote, for a world of 64 by 64 chunks in 8 partitions. */
final class ReleasedArchive {
    private ReleasedArchive() {}

    /** Creates a stopped cluster in {@code root} with the data directories of the resource {@code archiveName}. */
    static void initializeCluster(String archiveName, long instanceId, Path root, Object... initArguments)
            throws Exception {
        CommandResult.runCommand(
                        root,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + "--set chunkstore.audit_retention=36500d " + TestClusters.LAYOUT_OPTIONS,
                        initArguments)
                .assertSuccess();
        // Only the keys and ports are new, because certificates expire.
        DurableFiles.deleteRecursively(root.resolve("bootstrap"));
        Path clusterFile = root.resolve("cluster.yaml");
        Files.writeString(
                clusterFile,
                Files.readString(clusterFile).replaceFirst("instance_id: \\d+", "instance_id: " + instanceId));
        extractArchive(archiveName, root);
    }

    static void extractArchive(String archiveName, Path directory) throws Exception {
        try (var archive = FileSystems.newFileSystem(
                        Path.of(ReleasedArchive.class.getResource(archiveName).toURI()));
                Stream<Path> entries = Files.walk(archive.getPath(""))) {
            for (Path entry : entries.filter(Files::isRegularFile).toList()) {
                Path target = directory.resolve(entry.toString());
                Files.createDirectories(target.getParent());
                Files.copy(entry, target, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
