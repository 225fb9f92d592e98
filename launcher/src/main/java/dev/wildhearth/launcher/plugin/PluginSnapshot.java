package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * A worker's private, validated copy of the plug-in jars. A class loader reads lazily, so with the installed files it
 * would mix versions once the operator replaces one.
 */
public final class PluginSnapshot {
    private static final int PAGE_BYTES = 1 << 20;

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
        List<Path> copies = ClusterDirectory.listJars(copyDirectory);
        PluginValidator.validateJars(directory.getPluginDirectory(), copies);
        return new PluginSnapshot(
                copyDirectory, copies.stream().map(PluginSnapshot::describeJar).toList());
    }

    /** Returns the copies, in the order in which they are loaded. */
    public List<Path> getFiles() {
        return jars.stream().map(jar -> copyDirectory.resolve(jar.name())).toList();
    }

    public List<PluginProtocol.Jar> getJars() {
        return jars;
    }

    /** Answers {@link PluginProtocol}. Call it on the node's event loop. */
    public void startServing(NodeContext context) {
        BlockingExecutor executor = context.loop().createBackgroundExecutor("plugins");
        context.network().listen(PluginProtocol.PROTOCOL, connection -> new ConnectionHandler<>() {
            @Override
            public void onMessage(PluginProtocol.Request request) {
                executor.submit(() -> answerRequest(request), connection::send, _ -> connection.close());
            }

            @Override
            public void onClose() {}
        });
    }

    static PluginProtocol.Jar describeJar(Path file) {
        try {
            return new PluginProtocol.Jar(
                    file.getFileName().toString(), Files.size(file), FileDigests.computeSha256(file));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read %s: %s".formatted(file, e), e);
        }
    }

    private PluginProtocol.Response answerRequest(PluginProtocol.Request request) throws IOException {
        return switch (request) {
            case PluginProtocol.ListJars _ -> new PluginProtocol.JarList(jars);
            case PluginProtocol.ReadPage(String name, long offset) -> readPage(name, offset);
        };
    }

    private PluginProtocol.Page readPage(String name, long offset) throws IOException {
        if (jars.stream().noneMatch(jar -> jar.name().equals(name))) {
            throw new NoSuchFileException(name);
        }
        try (InputStream input = Files.newInputStream(copyDirectory.resolve(name))) {
            input.skipNBytes(offset);
            return new PluginProtocol.Page(input.readNBytes(PAGE_BYTES));
        }
    }

    /** An export's jars apply only to a host that has never had plug-ins, so they cannot replace newer ones. */
    private static void installInitialJars(ClusterDirectory directory) {
        if (Files.exists(directory.getInitialPluginDirectory()) && !Files.exists(directory.getPluginDirectory())) {
            try {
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
