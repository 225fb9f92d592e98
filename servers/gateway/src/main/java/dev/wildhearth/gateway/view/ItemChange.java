package dev.wildhearth.gateway.view;

import dev.wildhearth.world.ResourceDelta;
import org.jspecify.annotations.Nullable;

/**
 * An encoded change or snapshot of a container or inventory.
 *
 * @param trailer the fields that identify the subject and its version after the change
 * @param position a log position that includes the change. That of a store's delta is exact.
 * @param cause null for a snapshot
 */
record ItemChange(byte[] trailer, byte[] fields, long position, ResourceDelta.@Nullable Cause cause) {
    /** Equal for all changes of one edit, and for all snapshots. {@code position} is 0 if {@code cause} is unique. */
    record EditId(ResourceDelta.@Nullable Cause cause, long position) {}

    static ItemChange createSnapshot(byte[] fields, long position) {
        return new ItemChange(new byte[0], fields, position, null);
    }

    boolean isSnapshot() {
        return cause == null;
    }

    EditId computeEditId() {
        boolean needsPosition = cause != null && (cause.playerId() == 0 || cause.sequenceNumber() == 0);
        return new EditId(cause, needsPosition ? position : 0);
    }
}
