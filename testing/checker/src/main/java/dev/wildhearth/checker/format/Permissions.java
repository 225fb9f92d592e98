package dev.wildhearth.checker.format;

import java.util.List;

/** What a client's token allows, as far as the checker models it. */
public enum Permissions {
    /** The history is of release 0.1.0. It has no permissions, and its rules gave {@code admin} no right to break more. */
    UNRECORDED,
    NONE,
    EXPLODE,
    ADMIN;

    public static Permissions ofNames(List<String> names) {
        if (names.contains("admin")) {
            return ADMIN;
        }
        return names.contains("explode") ? EXPLODE : NONE;
    }

    /** Returns whether the client is known to be no administrator. */
    public boolean isOrdinary() {
        return this == NONE || this == EXPLODE;
    }
}
