package dev.wildhearth.world.undo;

import java.util.List;

/** The result of an attempt to revert one edit. */
public record Reversal(EditId editId, ChangeCounts changes, List<Claim> usedClaims, List<Conflict> conflicts) {
    public static Reversal ofSkipped(EditId editId, List<Conflict> conflicts) {
        return new Reversal(editId, ChangeCounts.ZERO, List.of(), conflicts);
    }

    /** Returns whether any part of the edit was reverted. No undo may then attempt it again. */
    public boolean isApplied() {
        return !changes.equals(ChangeCounts.ZERO);
    }

    /** Returns whether the edit's write to {@code location} is still in effect. */
    public boolean keepsLocation(Location location) {
        return !isApplied()
                || conflicts.stream()
                        .anyMatch(conflict ->
                                conflict.itemCount() == 0 && conflict.location().equals(location));
    }
}
