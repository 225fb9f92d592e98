package dev.wildhearth.backup;

import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The versions of the plug-ins that the change files of a series name, each a directory of jars. */
record PluginArchive(Path directory) {
    private static final String RENEWAL_PREFIX = "signature-";

    private interface Writer {
        void writeFiles(Path outputDirectory) throws IOException;
    }

    /**
     * Stores and signs the jars that {@code source} has as {@code version}, unless an intact copy is stored. A copy without the
     * signature of the current authority gains a further list, because earlier restore points may need the old one.
     */
    void fetchVersion(String version, ChangeSource source) throws IOException {
        saveVersion(
                version,
                outputDirectory ->
                        signOriginals(version, source, outputDirectory, jars -> copyJars(jars, outputDirectory)));
        synchronized (PluginArchive.class) {
            Map<String, String> digests = ChecksumList.computeJarDigests(verifyJars(version));
            if (!BackupTrust.loadCurrentAuthority(source.getDirectory())
                    .acceptsAnyList(listChecksums(version, digests))) {
                Path partialDirectory = createPartialDirectory();
                signOriginals(version, source, partialDirectory, _ -> {});
                DurableFiles.renameDirectory(
                        partialDirectory, directory.resolve(version).resolve(RENEWAL_PREFIX + UUID.randomUUID()));
            }
        }
    }

    /** Hashes the jars where nobody else can write, and passes them to {@code jarConsumer}. */
    private static void signOriginals(
            String version, ChangeSource source, Path outputDirectory, Consumer<List<Path>> jarConsumer)
            throws IOException {
        try (var originals = PrivateDirectory.create()) {
            source.copyPlugins(version, originals.path());
            List<Path> jars = ClusterDirectory.listJars(originals.path());
            jarConsumer.accept(jars);
            new ChecksumList(outputDirectory, ChecksumList.computeJarDigests(jars))
                    .writeFiles(BackupSigner.loadFrom(source.getDirectory()));
        }
    }

    /** Stores the jars of {@code backup}, and returns their version. They keep its signature, since they may be altered. */
    String copyVersion(Backup backup) throws IOException {
        List<Path> jars = backup.verifyPluginJars();
        String version = backup.computePluginVersion();
        saveVersion(version, outputDirectory -> {
            copyJars(jars, outputDirectory);
            backup.getChecksums().copyFiles(outputDirectory);
        });
        return version;
    }

    /** Returns the lists of {@code version} that have exactly {@code jarDigests}. Release 0.3.0 stored none. */
    List<ChecksumList> listChecksums(String version, Map<String, String> jarDigests) {
        Path versionDirectory = directory.resolve(version);
        return Stream.concat(
                        Stream.of(versionDirectory),
                        BackupSeries.listMatches(versionDirectory, RENEWAL_PREFIX + ".+").stream())
                .flatMap(listDirectory -> findChecksums(listDirectory).stream())
                .filter(checksums -> checksums.hasPlugins(jarDigests))
                .toList();
    }

    private static Optional<ChecksumList> findChecksums(Path listDirectory) {
        try {
            return Optional.of(ChecksumList.readFrom(listDirectory));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    List<Path> verifyJars(String version) throws BackupException {
        Path versionDirectory = directory.resolve(version);
        if (!PluginStore.hasVersion(versionDirectory, version)) {
            throw new BackupException(
                    "plug-ins are missing or damaged; put the version's jars there: version=%s directory=%s"
                            .formatted(version, versionDirectory));
        }
        return ClusterDirectory.listJars(versionDirectory);
    }

    /** Calls {@code writer} with an empty directory, unless an intact copy of {@code version} is stored. */
    private void saveVersion(String version, Writer writer) throws IOException {
        Path versionDirectory = directory.resolve(version);
        // The threads that save new changes and fill a gap may need the same version.
        synchronized (PluginArchive.class) {
            if (!PluginStore.hasVersion(versionDirectory, version)) {
                Path partialDirectory = createPartialDirectory();
                writer.writeFiles(partialDirectory);
                // Object stores keep no empty directory, which a version without jars would be.
                DurableFiles.replaceFile(partialDirectory.resolve("version"), version + "\n");
                DurableFiles.deleteRecursively(versionDirectory);
                DurableFiles.renameDirectory(partialDirectory, versionDirectory);
            }
        }
    }

    private Path createPartialDirectory() {
        Path partialDirectory = directory.resolve(".partial");
        DurableFiles.deleteRecursively(partialDirectory);
        DurableFiles.createDirectories(partialDirectory);
        return partialDirectory;
    }

    private static void copyJars(List<Path> jars, Path outputDirectory) {
        jars.forEach(jar -> DurableFiles.copyFile(jar, outputDirectory.resolve(jar.getFileName())));
    }
}
