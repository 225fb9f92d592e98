package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionDeadlinesTest {
    private static final int WORKER_COUNT = 60;
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(50);

    private final LockState state = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});
    private final SessionDeadlines deadlines;
    private long nowNanos;

    SessionDeadlinesTest() {
        for (int index = 0; index < WORKER_COUNT; index++) {
            state.sessions.openSession(
                    new LockCommand.OpenSession(new NodeId(Role.WORKER, index), 1, true, false, 1500, 1));
        }
        deadlines = new SessionDeadlines(state, Duration.ofSeconds(8), nowNanos);
    }

    @Test
    void delaysExpiriesForBoundedTimeWhileMostWorkersReconnect() {
        assertThat(collectExpiries(Duration.ofMillis(4900), 8)).isEmpty();
        assertThat(collectExpiries(Duration.ofMillis(100), 8)).hasSize(52);
    }

    @Test
    void expiresMinorityWithoutFurtherDelay() {
        assertThat(collectExpiries(Duration.ofMillis(1400), 40)).isEmpty();
        assertThat(collectExpiries(Duration.ofMillis(100), 40)).hasSize(20);
    }

    private List<SessionId> collectExpiries(Duration duration, int renewingWorkerCount) {
        var expiredIds = new ArrayList<SessionId>();
        for (long step = 0; step < duration.dividedBy(CONFIRMATION_INTERVAL); step++) {
            nowNanos += CONFIRMATION_INTERVAL.toNanos();
            state.sessions.getSessions().stream()
                    .limit(renewingWorkerCount)
                    .forEach(session -> deadlines.startTerm(session, nowNanos));
            expiredIds.addAll(deadlines.decideExpiries(nowNanos));
        }
        return expiredIds;
    }
}
