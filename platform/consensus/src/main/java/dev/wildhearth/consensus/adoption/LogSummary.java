package dev.wildhearth.consensus.adoption;

import dev.wildhearth.consensus.storage.EntryDigest;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/**
 * The entries that a replica has.
 *
 * @param isIdentified whether its directory is known to belong to this world
 */
record LogSummary(boolean isIdentified, List<EntryDigest> digests) {
    /** Asks for the current summary. */
    record Request() {}

    static Protocol<Request, LogSummary> createProtocol(Role group) {
        return Protocol.of("log-summary", 1, Request.class, LogSummary.class, group);
    }
}
