package dev.wildhearth.commitlog;

import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** An operator's request to continue a rolled-back log from the stores. It is an empty file in a replica's directory. */
public final class RollbackAcceptance {
    private static final String FILE_NAME = "accept-rollback";
    private static final String PARTIAL_EDITS_FILE_NAME = "accept-rollback-with-partial-edits";

    private final Disk disk;
    private final boolean allowsPartialEdits;
    private boolean isRequested;

    RollbackAcceptance(Disk disk) {
        this.disk = disk;
        try {
            List<String> names = disk.listFiles();
            allowsPartialEdits = names.contains(PARTIAL_EDITS_FILE_NAME);
            isRequested = allowsPartialEdits || names.contains(FILE_NAME);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the data directory: error=" + e, e);
        }
    }

    /** Replaces any earlier request on the {@code disk} of a stopped replica, and lets that replica start again. */
    public static void writeRequest(Disk disk, boolean allowsPartialEdits) throws IOException {
        deleteFiles(disk);
        disk.openFile(allowsPartialEdits ? PARTIAL_EDITS_FILE_NAME : FILE_NAME).close();
        disk.syncDirectory();
        disk.deleteFile(StorePositionGuard.MARKER_FILE_NAME);
        disk.syncDirectory();
    }

    boolean isRequested() {
        return isRequested;
    }

    boolean allowsPartialEdits() {
        return allowsPartialEdits;
    }

    /** Keeps the request from applying to a later rollback. Blocks the event loop, once. */
    void clearRequest() {
        if (isRequested) {
            isRequested = false;
            try {
                deleteFiles(disk);
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "cannot delete the request: file=%s error=%s".formatted(FILE_NAME, e), e);
            }
        }
    }

    private static void deleteFiles(Disk disk) throws IOException {
        disk.deleteFile(FILE_NAME);
        disk.deleteFile(PARTIAL_EDITS_FILE_NAME);
        disk.syncDirectory();
    }
}
