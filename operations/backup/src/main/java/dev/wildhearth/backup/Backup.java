package dev.wildhearth.backup;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** A backup directory. Each file's checksum is verified before its contents take effect. */
public final class Backup {
    /** It sorts last in the checksum list, so verifying it also detects a truncated list. */
    static final String CONFIG_FILE_NAME = "source-cluster.yaml";

    /** Has the absolute path of the directory that lists later erasures. Releases before 0.5.0 wrote none. */
    static final String SOURCE_FILE_NAME = "erasure-source.txt";

    /** The signed list of checksums names this file, so nobody can pass off later change files as those of release 0.5.0. */
    static final String SIGNED_CHANGES_FILE_NAME = "signed-changes.txt";

    static final String PLUGIN_PREFIX = "plugins/";

    private static final int FIRST_SIGNED_FORMAT_VERSION = 3;

    private final ChecksumList checksums;
    private final Manifest manifest;

    Backup(ChecksumList checksums) throws IOException {
        this.checksums = checksums;
        manifest = Manifest.parse(checksums.readText(Manifest.FILE_NAME));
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
        PartitionFile.readResources(checksums, partition, consumer);
    }

    ChecksumList getChecksums() {
        return checksums;
    }

    /** Detects damage to the signature, which earlier formats lack. {@link BackupTrust} checks whose it is. */
    void verifySignature() throws IOException {
        if (manifest.formatVersion() >= FIRST_SIGNED_FORMAT_VERSION
                && checksums.findSigner().isEmpty()) {
            throw new BackupException("the signature is missing, damaged or of other checksums: file="
                    + getDirectory().resolve(ChecksumList.SIGNATURE_FILE_NAME));
        }
    }

    /**
     * Loads the cluster file {@code file}. If it is in {@code backupDirectory}, it must be a full backup's, and {@code trust}
     * must accept it as code.
     */
    public static ClusterConfig loadConfig(Path file, Path backupDirectory, BackupTrust trust) throws IOException {
        Path absoluteFile = file.toAbsolutePath().normalize();
        boolean isInBackup =
                absoluteFile.startsWith(backupDirectory.toAbsolutePath().normalize())
                        || (Files.exists(file) && file.toRealPath().startsWith(backupDirectory.toRealPath()));
        if (!isInBackup || trust.acceptsUnsigned()) {
            return ClusterConfig.load(file);
        }
        if (!absoluteFile.endsWith(CONFIG_FILE_NAME)) {
            throw new BackupException(
                    "no signature covers this cluster file; keep it outside the backup: config=" + file);
        }
        ChecksumList checksums = ChecksumList.readFrom(DurableFiles.getParent(absoluteFile));
        trust.requireTrustedCode(file, List.of(checksums));
        // The file could change between a check and a second read.
        try (var directory = PrivateDirectory.create()) {
            Path copy = directory.path().resolve(CONFIG_FILE_NAME);
            DurableFiles.copyFile(absoluteFile, copy);
            checksums.verifyDigest(CONFIG_FILE_NAME, FileDigests.computeSha256(copy));
            return ClusterConfig.load(copy);
        }
    }

    /** Returns false for a backup of release 0.5.0 or earlier, whose change files and erasures have no signatures. */
    public boolean requiresSignedChanges() {
        return checksums.digestsByFileName().containsKey(SIGNED_CHANGES_FILE_NAME);
    }

    /** Returns the world time with which a restore has created the source cluster, or 0. It holds until a worker's first session. */
    long readInitialWorldMillis() throws IOException {
        return new YAMLMapper()
                .readTree(checksums.readText(CONFIG_FILE_NAME))
                .at("/lock/initial_world_time_millis")
                .asLong(0);
    }

    /** Verifies the files that a restore does not read. */
    void verifyNotes() throws IOException {
        if (requiresSignedChanges()) {
            var _ = checksums.verifyFile(SIGNED_CHANGES_FILE_NAME);
        }
        var _ = findSourceDirectory();
    }

    /** Returns the cluster directory from which the backup was taken. */
    Optional<Path> findSourceDirectory() throws IOException {
        return checksums.digestsByFileName().containsKey(SOURCE_FILE_NAME)
                ? Optional.of(parsePath(checksums.readText(SOURCE_FILE_NAME)))
                : Optional.empty();
    }

    /** {@link Path#of(String, String...)} encodes by the locale, which may lack a character. A URI names the bytes of UTF-8. */
    static Path parsePath(String absolutePath) {
        try {
            return Path.of(absolutePath);
        } catch (InvalidPathException _) {
            String escapedPath =
                    HexFormat.of().withPrefix("%").formatHex(absolutePath.getBytes(StandardCharsets.UTF_8));
            return Path.of(URI.create("file://" + escapedPath.replace("%2f", "/")));
        }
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
