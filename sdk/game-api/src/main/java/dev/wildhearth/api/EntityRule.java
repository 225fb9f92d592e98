package dev.wildhearth.api;

/** The behaviour of an entity type. Like a {@link Rule}, it must keep no state and never block. */
@FunctionalInterface
public interface EntityRule {
    /**
     * Runs once per period while a player is near. Missed steps are not made up, so measure time with {@link
     * Transaction#getCurrentTick}. A step that changes nothing, or is rejected, commits nothing.
     */
    void stepEntity(Entity entity, Transaction transaction);
}
