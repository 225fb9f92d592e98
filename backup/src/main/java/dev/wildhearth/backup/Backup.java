package dev.wildhearth.backup;

import dev.wildhearth.launcher.TerrainJar;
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
}
