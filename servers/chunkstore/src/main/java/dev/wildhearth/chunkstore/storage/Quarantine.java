package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Keeps every file that a repair removes or replaces, in one numbered directory for each repair. RocksDB deletes the
 * files that a truncated manifest omits before anything can notice the truncation, so each open first links all files.
 */
final class Quarantine {
    private static final Pattern DATA_FILE_NAME = Pattern.compile("\\d+\\.(sst|blob|log)|MANIFEST-\\d+|CURRENT");

    private final Path databaseDirectory;
    private final Path directory;
    private final Path linkDirectory;
    private volatile boolean hasFiles;

    Quarantine(Path databaseDirectory) {
        this.databaseDirectory = databaseDirectory;
        directory = databaseDirectory.resolveSibling("rocksdb-corrupt");
        linkDirectory = databaseDirectory.resolveSibling("rocksdb-opening");
        hasFiles = Files.exists(directory);
    }

    /** Returns false if the file system refuses the hard link. */
    static boolean tryCreateLink(Path link, Path file) throws IOException {
        try {
            Files.createLink(link, file);
            return true;
        } catch (FileSystemException | UnsupportedOperationException _) {
            return false;
        }
    }

    boolean hasFiles() {
        return hasFiles;
    }

    /** Links the database's files. {@link #keepRemovedFiles} or {@link #releaseLinks} must follow. */
    void linkFiles() throws IOException {
        // An interrupted open may have met damage.
        keepRemovedFiles();
        Files.createDirectory(linkDirectory);
        for (Path file : DurableFiles.listDirectory(databaseDirectory)) {
            if (DATA_FILE_NAME.matcher(file.getFileName().toString()).matches()) {
                tryCreateLink(linkDirectory.resolve(file.getFileName()), file);
            }
        }
    }

    void releaseLinks() {
        DurableFiles.deleteRecursively(linkDirectory);
    }

    /** Quarantines the linked files that have left the database. */
    void keepRemovedFiles() throws IOException {
        for (Path link : DurableFiles.listDirectory(linkDirectory)) {
            Path file = databaseDirectory.resolve(link.getFileName());
            if (isLinkedFile(file, link)) {
                Files.delete(link);
            }
        }
        if (DurableFiles.isAbsentOrEmpty(linkDirectory)) {
            releaseLinks();
        } else {
            addDirectory(linkDirectory);
        }
    }

    /** An open database's compaction can delete {@code file} at any moment, so a prior check of its existence would race. */
    private static boolean isLinkedFile(Path file, Path link) throws IOException {
        try {
            return Files.isSameFile(file, link);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Quarantines the whole database, and leaves an empty directory. */
    void keepDatabase() throws IOException {
        keepRemovedFiles();
        addDirectory(databaseDirectory);
        DurableFiles.createDirectories(databaseDirectory);
    }

    void deleteFiles() {
        DurableFiles.deleteRecursively(directory);
        hasFiles = false;
    }

    private void addDirectory(Path source) {
        DurableFiles.createDirectories(directory);
        hasFiles = true;
        int number = 1;
        while (Files.exists(directory.resolve(String.valueOf(number)))) {
            number++;
        }
        DurableFiles.renameDirectory(source, directory.resolve(String.valueOf(number)));
    }
}
