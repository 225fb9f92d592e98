package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A directory of jars that an export has written, with a list that tells them from jars of any other origin. */
public record ExportedJars(Path directory) {
    private static final String LIST_FILE_NAME = ".exported";

    /** Creates the directory atomically, unless {@code jars} is empty. It must not exist. */
    public void writeJars(List<Path> jars) {
        if (!jars.isEmpty()) {
            Path partialDirectory = DurableFiles.getHiddenSibling(directory, ".tmp");
            DurableFiles.deleteRecursively(partialDirectory);
            jars.forEach(jar -> DurableFiles.copyFile(jar, partialDirectory.resolve(jar.getFileName())));
            DurableFiles.replaceFile(partialDirectory.resolve(LIST_FILE_NAME), formatList(jars));
            DurableFiles.renameDirectory(partialDirectory, directory);
        }
    }

    /** Returns whether the directory holds exactly the listed jars or, if it has no list, {@code defaultJars} or nothing. */
    public boolean isUnchanged(List<Path> defaultJars) {
        Path listFile = directory.resolve(LIST_FILE_NAME);
        List<Path> files = DurableFiles.listDirectory(directory).stream()
                .filter(file -> !file.equals(listFile))
                .toList();
        if (!files.stream().allMatch(Files::isRegularFile)) {
            return false;
        }
        return Files.exists(listFile)
                ? formatList(files).equals(DurableFiles.readText(listFile))
                : files.isEmpty() || formatList(files).equals(formatList(defaultJars));
    }

    /** Deletes the jars that earlier exports have left, because a copy over a host's directory deletes no file. */
    void deleteUnlistedJars() {
        Path listFile = directory.resolve(LIST_FILE_NAME);
        if (Files.exists(listFile)) {
            String list = DurableFiles.readText(listFile);
            for (Path jar : ClusterDirectory.listJars(directory)) {
                try {
                    if (!list.contains("  " + jar.getFileName() + "\n")) {
                        Files.deleteIfExists(jar);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException("cannot delete %s: %s".formatted(jar, e), e);
                }
            }
        }
    }

    /** Uses the format of {@code sha256sum}. */
    private static String formatList(List<Path> jars) {
        return jars.stream()
                .map(PluginSnapshot::describeJar)
                .map(jar -> jar.digest() + "  " + jar.name() + "\n")
                .collect(Collectors.joining());
    }
}
