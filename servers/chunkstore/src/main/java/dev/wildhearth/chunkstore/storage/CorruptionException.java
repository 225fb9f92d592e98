package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stored data is missing, unreadable or fails its checksum, and {@link RowStore#repairDatabase} must run. */
public final class CorruptionException extends IOException {
    private static final long serialVersionUID = 1;

    private final long repairCount;
    private @Nullable Table table;
    private int[] partitions = {};

    CorruptionException(String message, @Nullable Throwable cause, long repairCount) {
        super(message, cause);
        this.repairCount = repairCount;
    }

    /** Records which rows were being read, because the error of a blob file does not name that file. */
    CorruptionException withLocation(Table newTable, int[] newPartitions) {
        table = newTable;
        partitions = newPartitions;
        return this;
    }

    /** Returns {@link RowStore#getRepairCount} before the failure. A later repair may have removed its cause. */
    long getRepairCount() {
        return repairCount;
    }

    @Nullable
    Table getTable() {
        return table;
    }

    int[] getPartitions() {
        return partitions;
    }
}
