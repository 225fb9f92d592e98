package dev.wildhearth.api;

/** Reacts to a player's login or logout. Like a {@link Rule}, it must keep no state and never block. */
@FunctionalInterface
public interface SessionRule {
    /**
     * Logins and logouts of a player alternate, and each takes effect once. A move between gateways is neither.
     * The sequence number is 0, and at a logout the
     * actor has no permissions. An exception discards only this rule's changes, and refuses no login.
     */
    void apply(ActionTransaction transaction);
}
