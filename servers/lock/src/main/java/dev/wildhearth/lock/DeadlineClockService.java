package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.cluster.lock.SessionId;
import java.util.HashSet;
import java.util.Set;

/** Keeps the {@link DeadlineClock} for one leadership term. It continues from a running worker's, or else starts anew. */
final class DeadlineClockService {
    private final SessionTable sessions;
    private final WorldClockService worldClock;
    private final DeadlineClock clock;
    private final Set<SessionId> sessionsWithoutClock = new HashSet<>();

    DeadlineClockService(ReplicaContext context, WorldClockService worldClock) {
        this.worldClock = worldClock;
        sessions = context.state().sessions;
        clock = new DeadlineClock(context.node().loop());
    }

    /** Handles a reading, or 0, of a worker whose session is open. Any other worker may have missed a start of the clock. */
    void adoptWorkerTime(long readingMillis) {
        clock.advanceTo(readingMillis);
    }

    /**
     * Returns the time for a response to {@code sessionId}, whose worker's reading was handled. It is 0 while another
     * session's worker may have a clock, because that worker would run edits late whose stamps come from a new start.
     */
    long getMillis(SessionId sessionId) {
        if (!clock.isSet()) {
            sessionsWithoutClock.add(sessionId);
            if (sessions.getSessions().stream().map(Session::getId).allMatch(sessionsWithoutClock::contains)) {
                startClock();
            }
        }
        return clock.getMillis();
    }

    /** Also needed when a rollback is detected, because the clock may have started from a session id that was used before. */
    void startClock() {
        clock.advanceTo(DeadlineClock.computeStartMillis(worldClock.estimateMillis(), sessions.getLastSessionId()));
    }
}
