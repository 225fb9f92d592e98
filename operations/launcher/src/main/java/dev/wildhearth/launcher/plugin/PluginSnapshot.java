package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A worker's private, validated copy of the plug-in jars. A class loader reads lazily, so with the installed files it
 * would mix versions once the operator replaces one.
 */
public final class PluginSnapshot {
    private final Path copyDirectory;
    private final List<PluginProtocol.Jar> jars;

    private PluginSnapshot(Path copyDirectory, List<PluginProtocol.Jar> jars) {
        this.copyDirectory = copyDirectory;
        this.jars = jars;
    }

    /** Copies the installed jars of {@code directory} into {@code copyDirectory}, which nothing else may write. */
    public static PluginSnapshot copyInstalledJars(ClusterDirectory directory, Path copyDirectory) {
        installInitialJars(directory);
        DurableFiles.deleteRecursively(copyDirectory);
        directory.listPluginJars().forEach(jar -> DurableFiles.copyFile(jar, copyDirectory.resolve(jar.getFileName())));
        return openDirectory(copyDirectory, directory.getPluginDirectory());
    }

    /** Validates and describes the jars in {@code jarDirectory}, without copying them. */
    public static PluginSnapshot openDirectory(Path jarDirectory) {
        return openDirectory(jarDirectory, jarDirectory.toAbsolutePath().normalize());
    }

    private static PluginSnapshot openDirectory(Path copyDirectory, Path installationDirectory) {
        List<Path> copies = ClusterDirectory.listJars(copyDirectory);
        PluginValidator.validateJars(installationDirectory, copies);
        return new PluginSnapshot(
                copyDirectory, copies.stream().map(PluginSnapshot::describeJar).toList());
    }

    /** Returns the copies, in the order in which they are loaded. */
    public List<Path> getFiles() {
        return jars.stream().map(jar -> copyDirectory.resolve(jar.name())).toList();
    }

    public String getVersion() {
        return PluginProtocol.computeVersion(jars);
    }

    public List<PluginProtocol.Jar> getJars() {
        return jars;
    }

    static PluginProtocol.Jar describeJar(Path file) {
        try {
            return new PluginProtocol.Jar(
                    file.getFileName().toString(), Files.size(file), FileDigests.computeSha256(file));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read %s: %s".formatted(file, e), e);
        }
    }

    Path getDirectory() {
        return copyDirectory;
    }

    static PluginProtocol.Page readPage(Path jar, long offset) throws IOException {
        try (InputStream input = Files.newInputStream(jar)) {
            input.skipNBytes(offset);
            return new PluginProtocol.Page(input.readNBytes(PluginProtocol.PAGE_BYTES));
        }
    }

    /** An export's jars apply only to a host that has never had plug-ins, so they cannot replace newer ones. */
    private static void installInitialJars(ClusterDirectory directory) {
        if (Files.exists(directory.getInitialPluginDirectory()) && !Files.exists(directory.getPluginDirectory())) {
            try {
                new ExportedJars(directory.getInitialPluginDirectory()).deleteUnlistedJars();
                DurableFiles.renameDirectory(directory.getInitialPluginDirectory(), directory.getPluginDirectory());
            } catch (UncheckedIOException e) {
                // The host's workers start at the same time, and one rename succeeds.
                if (!Files.exists(directory.getPluginDirectory())) {
                    throw e;
                }
            }
        }
    }
}
