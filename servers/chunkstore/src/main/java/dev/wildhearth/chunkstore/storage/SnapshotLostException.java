package dev.wildhearth.chunkstore.storage;

import java.io.IOException;

/** A snapshot is unusable, because its database was reopened or repaired. */
public final class SnapshotLostException extends IOException {
    private static final long serialVersionUID = 1;

    SnapshotLostException(String message) {
        super(message);
    }
}
