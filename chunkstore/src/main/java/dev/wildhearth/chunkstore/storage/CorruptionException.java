package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stored data is missing or fails its checksum, and {@link RowStore#repairDatabase} must run. */
public final class CorruptionException extends IOException {
    private static final long serialVersionUID = 1;

    private final long repairCount;

    CorruptionException(String message, @Nullable Throwable cause, long repairCount) {
        super(message, cause);
        this.repairCount = repairCount;
    }

    /** Returns {@link RowStore#getRepairCount} at the time of the failure. A later repair may have removed its cause. */
    long getRepairCount() {
        return repairCount;
    }
}
