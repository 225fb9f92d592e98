package dev.wildhearth.consensus.storage;

import java.io.IOException;

/** Data that was once durable is missing or fails its checksum. */
final class CorruptStorageException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptStorageException(String message) {
        super(message);
    }
}
