package dev.wildhearth.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Operations on the files of nodes that are stopped or paused. */
public final class DataFiles {
    private DataFiles() {}

    /** Copies a directory tree. RocksDB never modifies a finished table or blob file, so those are hard-linked. */
    public static void copyDirectory(Path source, Path target) {
        try (Stream<Path> paths = Files.walk(source)) {
            boolean canLink = Files.getFileStore(source).equals(Files.getFileStore(Files.createDirectories(target)));
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else if (canLink
                        && (path.toString().endsWith(".sst") || path.toString().endsWith(".blob"))) {
                    Files.createLink(copy, path);
                } else {
                    Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot copy: source=%s target=%s error=%s".formatted(source, target, exception), exception);
        }
    }

    /** Evicts a directory tree from the page cache with GNU {@code dd}, which needs no privilege. Returns whether it could. */
    public static boolean evictFromPageCache(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(false);
                }
                Process process = new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0")
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
                if (process.onExit().join().exitValue() != 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
