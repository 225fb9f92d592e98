package dev.wildhearth.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds every state in which a crash of a command can leave its files. */
public final class CrashImages {
    private CrashImages() {}

    /** Runs {@code command}, and returns a copy of {@code directory} for each distinct state at one of its steps. */
    public static List<Path> recordImages(Path directory, Runnable command) {
        var imagesByContents = new LinkedHashMap<Map<String, String>, Path>();
        imagesByContents.put(readDigests(directory), copyDirectory(directory));
        DurableFiles.runWithStepObserver(
                () -> imagesByContents.computeIfAbsent(readDigests(directory), _ -> copyDirectory(directory)), command);
        assertThat(imagesByContents).hasSizeGreaterThan(1);
        return List.copyOf(imagesByContents.values());
    }

    /** Returns the digest of each file under {@code directory}, by its relative path. */
    public static Map<String, String> readDigests(Path directory) {
        var digests = new TreeMap<String, String>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                digests.put(directory.relativize(file).toString(), FileDigests.computeSha256(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return digests;
    }

    /** Copies over the existing files of {@code target}, as {@code cp -R} does. */
    public static void copyFiles(Path source, Path target) {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path copyDirectory(Path directory) {
        Path image = directory.resolveSibling(
                "image-" + DurableFiles.listDirectory(directory.getParent()).size());
        copyFiles(directory, image);
        return image;
    }
}
