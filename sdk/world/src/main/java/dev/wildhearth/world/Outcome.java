package dev.wildhearth.world;

/** The final result of a player's edit. */
public record Outcome(Status status, String reason) {
    public static final Outcome SAVED = new Outcome(Status.SAVED, "");

    /** Only a {@code SAVED} edit was applied. */
    public enum Status {
        SAVED,
        REJECTED,
        EXPIRED
    }
}
