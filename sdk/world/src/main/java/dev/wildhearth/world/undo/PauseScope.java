package dev.wildhearth.world.undo;

/**
 * The edits for which a command pauses a resource. The pause lasts until a command whose scope includes them has finished.
 *
 * @param filterHash identifies the selected players, rules, area and resources
 * @param playerEditHash identifies the edits other than machine steps, which another filter may select too; 0 if there are none
 * @param firstPosition the log position of the oldest edit
 * @param lastPosition the log position of the newest edit
 */
public record PauseScope(long filterHash, long playerEditHash, long firstPosition, long lastPosition) {
    /** For a step that changes no pause. */
    public static final PauseScope NONE = new PauseScope(0, 0, 0, 0);

    public boolean includes(PauseScope other) {
        return (filterHash == other.filterHash || (playerEditHash != 0 && playerEditHash == other.playerEditHash))
                && firstPosition <= other.firstPosition
                && lastPosition >= other.lastPosition;
    }
}
