package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stored data is missing or fails its checksum, so the whole {@link RowStore} needs a reset. */
public final class CorruptionException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptionException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
