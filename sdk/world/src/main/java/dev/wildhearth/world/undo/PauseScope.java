package dev.wildhearth.world.undo;

/**
 * The edits for which a command pauses a resource. The pause lasts until a command whose scope includes them has finished.
 *
 * @param filterHash identifies the selected players, rules, area and resources
 * @param firstPosition the log position of the oldest edit
 * @param lastPosition the log position of the newest edit
 */
public record PauseScope(long filterHash, long firstPosition, long lastPosition) {
    /** For a step that changes no pause. */
    public static final PauseScope NONE = new PauseScope(0, 0, 0);

    public boolean includes(PauseScope other) {
        return filterHash == other.filterHash
                && firstPosition <= other.firstPosition
                && lastPosition >= other.lastPosition;
    }
}
