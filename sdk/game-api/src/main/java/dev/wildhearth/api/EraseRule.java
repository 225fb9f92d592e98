package dev.wildhearth.api;

/** Removes what a plug-in stores about a player outside the player's record. Like a {@link Rule}, it must keep no state and never block. */
@FunctionalInterface
public interface EraseRule {
    /**
     * Runs in the edit that erases the actor, before the record is cleared. The actor has no permissions, the sequence
     * number is 0, and no interceptor runs. An exception refuses the whole erasure.
     *
     * <p>A repeated erasure calls it again, with an empty record. An export calls it too, and discards its changes.
     */
    void onErase(ActionTransaction transaction);
}
