package dev.wildhearth.bench.cluster;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the files of nodes that are stopped or paused. */
public final class DataFiles {
    private DataFiles() {}

    /** The lease journal is the checker's evidence, and no replica recovers from it, so disk faults leave it intact. */
    public static boolean isLeaseJournal(Path file) {
        return file.getFileName().toString().startsWith("lease-journal-");
    }

    /** Returns the entries of {@code dataDirectory} from which its node recovers. */
    public static List<Path> listState(Path dataDirectory) {
        return DurableFiles.listDirectory(dataDirectory).stream()
                .filter(entry -> !isLeaseJournal(entry))
                .toList();
    }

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
