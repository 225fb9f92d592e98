package dev.wildhearth.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeadlineClockTest {
    private static final long WORLD_MILLIS = 1_800_000_000_000L;
    private static final Duration MAX_EDIT_AGE = Duration.ofHours(4);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            simulation.addNode(new NodeId(Role.WORKER, 0)).start().loop();

    @Test
    void nextStartExceedsDeadlinesFromDaysWithoutLockService() {
        var workerClock = new DeadlineClock(loop);
        var gatewayClock = new DeadlineClock(loop);
        workerClock.advanceTo(DeadlineClock.computeStartMillis(WORLD_MILLIS, 1));
        simulation.runFor(Duration.ofDays(1));
        gatewayClock.advanceTo(workerClock.getStampMillis());
        simulation.runFor(Duration.ofDays(1));

        assertThat(DeadlineClock.computeStartMillis(WORLD_MILLIS, 2))
                .isGreaterThan(gatewayClock.getStampMillis() + MAX_EDIT_AGE.toMillis());
    }

    @Test
    void stampsContinueAfterReadingThatIsNotAdopted() {
        var clock = new DeadlineClock(loop);
        clock.advanceTo(WORLD_MILLIS);
        simulation.runFor(Duration.ofDays(1));

        clock.advanceTo(clock.getMillis() - 1);

        assertThat(clock.getStampMillis()).isEqualTo(clock.getMillis());
    }

    @Test
    void startOfHighestSessionIdDoesNotOverflow() {
        long sessionId = SessionId.of(WorldSettings.MAX_GENERATION, SessionId.MAX_COUNTER)
                .value();
        long skipMillis = DeadlineClock.computeStartMillis(0, 1);

        assertThat(sessionId).isLessThan((Long.MAX_VALUE - 2 * WORLD_MILLIS) / skipMillis);
    }
}
