package dev.wildhearth.world.undo;

import dev.wildhearth.world.ResourceDelta;

/** Identifies an edit in the audit trail. */
public record EditId(long position, long playerId, long sequenceNumber) {
    public static EditId of(long position, ResourceDelta.Cause cause) {
        return new EditId(position, cause.playerId(), cause.sequenceNumber());
    }
}
