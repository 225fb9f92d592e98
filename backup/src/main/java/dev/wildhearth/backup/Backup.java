package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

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

    /** Verifies every checksum, decodes every resource, and compares their items with the manifest's census. */
    public void verifyContents(ProgressListener progress) throws IOException {
        var _ = verifyPluginJars();
        var counter = new ItemCounter();
        int partitionCount = manifest.world().partitionCount();
        for (int partition = 0; partition < partitionCount; partition++) {
            readPartition(partition, image -> counter.addResource(image.toResource()));
            progress.onProgress(ProgressListener.Phase.VERIFYING, partition + 1, partitionCount);
        }
        manifest.verifyCensus(counter);
    }

    void readPartition(int partition, PartitionFile.ImageConsumer consumer) throws IOException {
        PartitionFile.readResources(checksums.verifyFile(PartitionFile.formatName(partition)), consumer);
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
