package dev.wildhearth.runtime.disk;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations whose results survive a power loss. Failures throw {@link UncheckedIOException}. */
public final class DurableFiles {
    private static final ScopedValue<Runnable> STEP_OBSERVER = ScopedValue.newInstance();

    private DurableFiles() {}

    /** Runs {@code action}, and calls {@code observer} at each of its steps. Crash tests copy the files there. */
    public static void runWithStepObserver(Runnable observer, Runnable action) {
        ScopedValue.where(STEP_OBSERVER, observer).run(action);
    }

    public static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw createFailure("read", file, e);
        }
    }

    public static byte[] readBytes(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw createFailure("read", file, e);
        }
    }

    /** Atomically writes {@code file}, which keeps its owner and mode. Only its directory's owner may read a new one. */
    public static void replaceFile(Path file, String contents) {
        replaceFile(file, new ByteArrayInputStream(contents.getBytes(StandardCharsets.UTF_8)));
    }

    public static void replaceFile(Path file, InputStream contents) {
        writeFile(file, contents, true);
    }

    /** Atomically writes a new file, and fails if {@code file} exists or appears meanwhile. */
    public static void createFile(Path file, InputStream contents) {
        writeFile(file, contents, false);
    }

    private static void writeFile(Path file, InputStream contents, boolean replacesFile) {
        Path directory = getParent(file);
        createDirectories(directory);
        try {
            Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
            try (var channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                contents.transferTo(Channels.newOutputStream(channel));
                if (Files.exists(file)) {
                    FileOwnership.copyAttributes(file, temporaryFile);
                } else {
                    FileOwnership.inheritOwner(temporaryFile);
                }
                channel.force(true);
                if (replacesFile) {
                    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                } else {
                    publishNewFile(temporaryFile, file);
                }
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            syncPath(directory);
        } catch (IOException e) {
            throw createFailure("write", file, e);
        }
    }

    private static void publishNewFile(Path temporaryFile, Path file) throws IOException {
        try {
            Files.createLink(file, temporaryFile);
        } catch (IOException _) {
            // Without hard links, the check for an existing file is a separate step.
            Files.move(temporaryFile, file);
        }
    }

    /** Atomically copies a file. */
    public static void copyFile(Path source, Path target) {
        try (InputStream contents = Files.newInputStream(source)) {
            replaceFile(target, contents);
        } catch (IOException e) {
            throw createFailure("read", source, e);
        }
    }

    /** Moves a directory: atomically where a rename is possible, and otherwise by copying each entry atomically. */
    public static void moveDirectory(Path source, Path target) {
        createDirectories(getParent(target));
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException _) {
            listDirectory(source).forEach(entry -> copyEntry(entry, target.resolve(entry.getFileName())));
            deleteRecursively(source);
        }
        try {
            syncPath(getParent(target));
            syncPath(getParent(source));
        } catch (IOException e) {
            throw createFailure("move", source, e);
        }
    }

    /** An existing {@code target} directory is the complete copy that an interrupted move has left. */
    private static void copyEntry(Path source, Path target) {
        if (!Files.isDirectory(source)) {
            copyFile(source, target);
        } else if (!Files.exists(target)) {
            Path temporaryDirectory = getHiddenSibling(target, ".tmp");
            createDirectories(temporaryDirectory);
            listDirectory(source).forEach(entry -> copyEntry(entry, temporaryDirectory.resolve(entry.getFileName())));
            renameDirectory(temporaryDirectory, target);
        }
    }

    /** Atomically creates {@code target} with the files of {@code source}: hard links where possible, or else copies. */
    public static void linkDirectory(Path source, Path target) {
        Path temporaryDirectory = getHiddenSibling(target, ".tmp");
        deleteRecursively(temporaryDirectory);
        linkEntry(source, temporaryDirectory);
        syncRecursively(temporaryDirectory);
        renameDirectory(temporaryDirectory, target);
    }

    private static void linkEntry(Path source, Path target) {
        if (Files.isDirectory(source)) {
            createDirectories(target);
            listDirectory(source).forEach(entry -> linkEntry(entry, target.resolve(entry.getFileName())));
        } else {
            try {
                Files.createLink(target, source.toRealPath());
            } catch (IOException _) {
                copyFile(source, target);
            }
        }
    }

    /** Deletes {@code directory} if it exists. After a crash it is whole or absent, and the next call removes the rest. */
    public static void deleteAtomically(Path directory) {
        Path remainder = getHiddenSibling(directory, ".deleted");
        deleteRecursively(remainder);
        if (Files.exists(directory)) {
            renameDirectory(directory, remainder);
            deleteRecursively(remainder);
        }
    }

    public static Path getHiddenSibling(Path path, String suffix) {
        return path.resolveSibling("." + path.getFileName() + suffix);
    }

    /** Atomically renames a directory within one file system. It fails if {@code target} has any entry. */
    public static void renameDirectory(Path source, Path target) {
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            syncPath(getParent(target));
        } catch (IOException e) {
            throw createFailure("rename", source, e);
        }
    }

    public static void createDirectories(Path directory) {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            try {
                Files.createDirectories(directory);
                FileOwnership.inheritOwner(directory);
                syncPath(getParent(directory));
            } catch (IOException e) {
                throw createFailure("create", directory, e);
            }
        }
    }

    /** Deletes {@code path} if it exists, without following symbolic links. */
    public static void deleteRecursively(Path path) {
        if (Files.exists(path)) {
            try (Stream<Path> descendants = Files.walk(path)) {
                for (Path descendant : descendants.toList().reversed()) {
                    Files.delete(descendant);
                    reportStep();
                }
                syncPath(getParent(path));
            } catch (IOException e) {
                throw createFailure("delete", path, e);
            }
        }
    }

    /**
     * Syncs {@code path} if it exists, its descendants and its directory entry. It follows symbolic links, and skips
     * dangling ones and special files, because opening a named pipe would block.
     */
    public static void syncRecursively(Path path) {
        if (Files.exists(path)) {
            try (Stream<Path> descendants = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                for (Path descendant : descendants.toList()) {
                    if (Files.isRegularFile(descendant) || Files.isDirectory(descendant)) {
                        syncPath(descendant);
                    }
                }
                syncPath(getParent(path));
            } catch (IOException e) {
                throw createFailure("sync", path, e);
            }
        }
    }

    /** Syncs the entries of {@code directory}, without opening its descendants. */
    public static void syncDirectory(Path directory) {
        try {
            syncPath(directory);
        } catch (IOException e) {
            throw createFailure("sync", directory, e);
        }
    }

    public static boolean isAbsentOrEmpty(Path directory) {
        return listDirectory(directory).stream().allMatch(entry -> entry.endsWith("lost+found"));
    }

    /** Returns the entries of {@code directory} in ascending order, or none if it does not exist. */
    public static List<Path> listDirectory(Path directory) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw createFailure("list", directory, e);
        }
    }

    public static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void reportStep() {
        if (STEP_OBSERVER.isBound()) {
            STEP_OBSERVER.get().run();
        }
    }

    static void syncPath(Path path) throws IOException {
        reportStep();
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static UncheckedIOException createFailure(String operation, Path path, IOException cause) {
        return new UncheckedIOException("cannot %s %s: %s".formatted(operation, path, cause), cause);
    }
}
