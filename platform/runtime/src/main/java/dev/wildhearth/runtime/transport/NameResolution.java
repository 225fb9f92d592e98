package dev.wildhearth.runtime.transport;

import java.security.Security;

/** Configures how this process resolves the names of hosts. */
public final class NameResolution {
    private NameResolution() {}

    /**
     * Makes each connection attempt ask the system's resolver. The JDK would keep an address for 30 s and a failure for
     * 10 s, whatever the record's own TTL. It reads these properties once, so call this before any name is resolved.
     */
    public static void disableCache() {
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
    }
}
