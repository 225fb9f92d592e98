package dev.wildhearth.backup;

import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A backup directory. Each file's checksum is verified before its contents are used. */
public final class Backup {
    /** It sorts last in the checksum list, so verifying it also detects a truncated list. */
    static final String CONFIG_FILE_NAME = "source-cluster.yaml";

    static final String PLUGIN_PREFIX = "plugins/";

    private final ChecksumList checksums;
    private final Manifest manifest;

    Backup(ChecksumList checksums) throws IOException {
        this.checksums = checksums;
        checksums.verifyFile(Manifest.FILE_NAME);
        manifest = Manifest.readFrom(checksums.directory());
        checksums.verifyFile(CONFIG_FILE_NAME);
    }

    public static Backup open(Path directory) throws IOException {
        return new Backup(ChecksumList.readFrom(directory));
    }

    public Manifest getManifest() {
        return manifest;
    }

    public Path getDirectory() {
        return checksums.directory();
    }

    static boolean isComplete(Path directory) {
        return Files.exists(directory.resolve(ChecksumList.FILE_NAME));
    }

    /** An interrupted copy of a backup may have its checksum list without all listed files. */
    void requireAllFiles() throws BackupException {
        for (String fileName : checksums.digestsByFileName().keySet()) {
            if (!Files.exists(getDirectory().resolve(fileName))) {
                throw new BackupException(
                        "not a complete backup: missing_file=" + getDirectory().resolve(fileName));
            }
        }
    }

    /** Returns whether the backup was deleted after it was opened. */
    boolean isPruned() {
        return Files.notExists(getDirectory());
    }

    void readPartition(int partition, PartitionFile.ImageConsumer consumer) throws IOException {
        PartitionFile.readResources(checksums.verifyFile(PartitionFile.formatName(partition)), consumer);
    }

    Optional<Path> verifyTerrainJar() throws IOException {
        return manifest.world().hasTerrainPlugin()
                ? Optional.of(checksums.verifyFile(TerrainJar.FILE_NAME))
                : Optional.empty();
    }

    List<Path> verifyPluginJars() throws IOException {
        var jars = new ArrayList<Path>();
        for (String fileName : checksums.digestsByFileName().keySet()) {
            if (fileName.startsWith(PLUGIN_PREFIX)) {
                jars.add(checksums.verifyFile(fileName));
            }
        }
        return jars;
    }

    String computePluginVersion() throws IOException {
        var jars = new ArrayList<PluginProtocol.Jar>();
        for (Path jar : verifyPluginJars()) {
            jars.add(new PluginProtocol.Jar(
                    String.valueOf(jar.getFileName()), Files.size(jar), FileDigests.computeSha256(jar)));
        }
        return PluginProtocol.computeVersion(jars);
    }
}
