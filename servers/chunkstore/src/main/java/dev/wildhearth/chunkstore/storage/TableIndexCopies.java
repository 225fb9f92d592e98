package dev.wildhearth.chunkstore.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileDeletionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of all that follows the data blocks of a table file: its filter, index, properties and footer. Every
 * partition in the file depends on these few bytes. A copy is neither synced nor trusted: a restored file must pass all
 * checksums, and those of its data blocks depend on a random number in the footer.
 */
final class TableIndexCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableIndexCopies.class);
    private static final String TABLE_SUFFIX = ".sst";
    private static final String COPY_SUFFIX = ".index-copy";
    private static final String TEMPORARY_FILE_NAME = "restored-table";

    /** Writes and deletes the copies on RocksDB's threads. An ingested file has only one partition, and gets no copy. */
    static final class Listener extends AbstractEventListener {
        Listener() {
            super(EnabledEventCallback.ON_TABLE_FILE_CREATED, EnabledEventCallback.ON_TABLE_FILE_DELETED);
        }

        @Override
        public void onTableFileCreated(TableFileCreationInfo info) {
            if (info.getFileSize() == 0) {
                return;
            }
            Path file = Path.of(info.getFilePath());
            try (var target = FileChannel.open(getCopyPath(file), CREATE, WRITE, TRUNCATE_EXISTING)) {
                appendRange(file, info.getTableProperties().getDataSize(), info.getFileSize(), target);
            } catch (IOException e) {
                LOGGER.debug("Cannot copy a table file's index: file={}", file, e);
            }
        }

        @Override
        public void onTableFileDeleted(TableFileDeletionInfo info) {
            try {
                Files.deleteIfExists(getCopyPath(Path.of(info.getFilePath())));
            } catch (IOException e) {
                LOGGER.debug("Cannot delete the copy of a table file's index: file={}", info.getFilePath(), e);
            }
        }
    }

    private TableIndexCopies() {}

    /** Deletes what a crash or a repair has left in the closed database in {@code directory}. */
    static void deleteOrphans(Path directory) throws IOException {
        for (Path file : DurableFiles.listDirectory(directory)) {
            String name = file.getFileName().toString();
            if (name.equals(TEMPORARY_FILE_NAME)
                    || (name.endsWith(COPY_SUFFIX)
                            && Files.notExists(file.resolveSibling(name.replace(COPY_SUFFIX, TABLE_SUFFIX))))) {
                Files.delete(file);
            }
        }
    }

    /** Replaces {@code file} if only its copied bytes are damaged, and returns whether it did. */
    static boolean tryRestoreFile(TableFile file) throws IOException {
        Path copy = getCopyPath(file.path());
        if (Files.notExists(copy)) {
            return false;
        }
        Path restoredFile = file.path().resolveSibling(TEMPORARY_FILE_NAME);
        try (var target = FileChannel.open(restoredFile, CREATE, WRITE, TRUNCATE_EXISTING)) {
            long copyBytes = Files.size(copy);
            appendRange(file.path(), 0, file.byteCount() - copyBytes, target);
            appendRange(copy, 0, copyBytes, target);
            target.force(true);
            TableFile.verifyChecksums(restoredFile);
            if (target.size() != file.byteCount() || hasEqualContents(restoredFile, file.path())) {
                return false;
            }
            Files.move(restoredFile, file.path(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | RocksDBException e) {
            LOGGER.warn(
                    "The copy of its index does not repair a table file: file={} cause={}", file.path(), e.toString());
            return false;
        } finally {
            Files.deleteIfExists(restoredFile);
        }
        DurableFiles.syncDirectory(DurableFiles.getParent(restoredFile));
        return true;
    }

    /** An unreadable {@code file} counts as different. */
    private static boolean hasEqualContents(Path restoredFile, Path file) {
        try {
            return Files.mismatch(restoredFile, file) < 0;
        } catch (IOException _) {
            return false;
        }
    }

    private static void appendRange(Path file, long startOffset, long endOffset, FileChannel target)
            throws IOException {
        try (var source = FileChannel.open(file)) {
            for (long offset = startOffset; offset < endOffset; ) {
                long byteCount = source.transferTo(offset, endOffset - offset, target);
                if (byteCount <= 0) {
                    throw new IOException(
                            "file ends early: file=%s offset=%d endOffset=%d".formatted(file, offset, endOffset));
                }
                offset += byteCount;
            }
        }
    }

    private static Path getCopyPath(Path file) {
        return file.resolveSibling(file.getFileName().toString().replace(TABLE_SUFFIX, "") + COPY_SUFFIX);
    }
}
