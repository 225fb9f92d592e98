package dev.wildhearth.cluster.lock;

import java.util.List;

/** The sessions that were open in one committed state of the lock service, which had issued ids up to {@code lastSessionId}. */
public record OpenSessions(long lastSessionId, List<SessionId> sessionIds) {
    public static final OpenSessions INITIAL = new OpenSessions(0, List.of());

    public boolean hasSessionEnded(SessionId sessionId) {
        return sessionId.value() <= lastSessionId && !sessionIds.contains(sessionId);
    }
}
