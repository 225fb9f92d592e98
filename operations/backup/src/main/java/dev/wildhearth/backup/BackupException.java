package dev.wildhearth.backup;

import java.io.IOException;

/** A backup is invalid, or an operation would overwrite data. The message is meant for the operator. */
public final class BackupException extends IOException {
    private static final long serialVersionUID = 1;

    BackupException(String message) {
        super(message);
    }
}
