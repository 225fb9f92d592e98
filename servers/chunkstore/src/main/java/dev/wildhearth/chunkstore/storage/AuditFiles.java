package dev.wildhearth.chunkstore.storage;

import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Bounds the deleted rows in the audit tables' files. A blob file is removed once compaction has dropped the keys of all
 * its rows. A copy from a peer fills files by partition instead of by age, so each partition can have two that are
 * partly deleted.
 */
final class AuditFiles {
    private static final int FILES_PER_PARTITION = 16;
    private static final long MIN_FILE_BYTES = 64 << 10;
    private static final long MAX_FILE_BYTES = 64 << 20;

    private final RocksDB database;
    private final List<ColumnFamilyHandle> families;
    private final int partitionCount;
    private long fileBytes;

    /** Whether rows may have been deleted since the last compaction. */
    private boolean hasDeletions = true;

    AuditFiles(RocksDB database, List<ColumnFamilyHandle> families, int partitionCount) {
        this.database = database;
        this.families = families;
        this.partitionCount = partitionCount;
    }

    void recordDeletion(Table table) {
        hasDeletions |= table.isAudit();
    }

    /** Compaction rewrites only keys. It starts below {@code maxBytes}, because rows are added until the next call. */
    void limitSize(long maxBytes) throws RocksDBException {
        long newFileBytes = Math.clamp(maxBytes / FILES_PER_PARTITION / partitionCount, MIN_FILE_BYTES, MAX_FILE_BYTES);
        long totalBytes = 0;
        for (ColumnFamilyHandle family : families) {
            if (newFileBytes != fileBytes) {
                database.setOptions(
                        family,
                        MutableColumnFamilyOptions.builder()
                                .setBlobFileSize(newFileBytes)
                                .build());
            }
            totalBytes += database.getLongProperty(family, "rocksdb.total-blob-file-size")
                    + database.getLongProperty(family, "rocksdb.total-sst-files-size")
                    + database.getLongProperty(family, "rocksdb.cur-size-all-mem-tables");
        }
        fileBytes = newFileBytes;
        if (hasDeletions && totalBytes > maxBytes / 8 * 7) {
            for (ColumnFamilyHandle family : families) {
                database.compactRange(family);
            }
            hasDeletions = false;
        }
    }
}
