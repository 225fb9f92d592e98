package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.lock.SessionId;
import java.util.List;

/**
 * The version of the plug-ins that all workers must run, which the lock service replicates.
 *
 * @param number the number of activations; while it is 0, each worker runs the jars of its own host
 * @param version the digest of a set of jars
 * @param awaitedSessions the open sessions that may still run an earlier version. No worker runs this one until there are none.
 */
public record PluginRollout(long number, String version, String previousVersion, List<SessionId> awaitedSessions) {
    public static final PluginRollout NONE = new PluginRollout(0, "", "", List.of());

    public boolean isComplete() {
        return awaitedSessions.isEmpty();
    }

    /** Returns the versions whose jars must be kept: this one, and the one that a rollback activates. */
    public List<String> listVersions() {
        return number == 0 ? List.of() : List.of(version, previousVersion);
    }

    public PluginRollout withoutSession(SessionId sessionId) {
        return new PluginRollout(
                number,
                version,
                previousVersion,
                awaitedSessions.stream()
                        .filter(awaited -> !awaited.equals(sessionId))
                        .toList());
    }
}
