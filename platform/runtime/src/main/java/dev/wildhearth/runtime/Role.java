package dev.wildhearth.runtime;

import java.util.Locale;

/** What a process does. Its certificate names the role, and each {@link Protocol} lists the roles that may use it. */
public enum Role {
    LOCK,
    COMMITLOG,
    CHUNKSTORE,
    WORKER,
    GATEWAY,
    /** A command or the console, which holds the administration credential and accepts no node connections. */
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
