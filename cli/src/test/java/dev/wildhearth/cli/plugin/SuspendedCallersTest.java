package dev.wildhearth.cli.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspendedCallersTest {
    private static final long TIMEOUT_MILLIS = 550;
    private static final long POLL_MILLIS = 50;
    private static final RuleCaller HEALTHY_CALLER = createCaller(0);

    private long nowMillis;
    private int timeoutCount;
    private long healthySuspensionMillis;

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void repeatedTimeoutsOfManyCallersCostOneTimeoutIn30SecondsAndSuspendNoOtherCaller(int burstCount) {
        SuspendedCallers callers = createSuspensions(burstCount);
        runLoopingCallers(callers, 12, Duration.ofMinutes(2));

        runLoopingCallers(callers, 12, Duration.ofMinutes(5));

        assertThat(timeoutCount).isBetween(9, 10);
        assertThat(healthySuspensionMillis).isZero();
    }

    @Test
    void limitsRateOfTimeoutsOfDistinctCallers() {
        runLoopingCallers(createSuspensions(8), 1000, Duration.ofMinutes(2));

        assertThat(timeoutCount).isBetween(30, 8 + 30);
    }

    @Test
    void singleTimeoutSuspendsCallerFor30SecondsDespiteTimeoutsOfOthers() {
        SuspendedCallers callers = createSuspensions(8);
        callers.suspendCaller(HEALTHY_CALLER);

        runLoopingCallers(callers, 2, Duration.ofMinutes(2));

        assertThat(healthySuspensionMillis).isBetween(28_000L, 30_000L);
    }

    /** Each caller times out as soon as it is not suspended. Resets the counters first. */
    @Test
    @KnownBug(id = "access-10", failure = "suspension of a caller without a timeout")
    void timeoutsOfDistinctCallersSuspendNoOtherCaller() {
        runLoopingCallers(createSuspensions(8), 20, Duration.ofSeconds(30));

        assertThat(healthySuspensionMillis)
                .as("suspension of a caller without a timeout")
                .isZero();
    }

    private void runLoopingCallers(SuspendedCallers callers, int callerCount, Duration duration) {
        timeoutCount = 0;
        healthySuspensionMillis = 0;
        for (long endMillis = nowMillis + duration.toMillis(); nowMillis < endMillis; nowMillis += POLL_MILLIS) {
            for (int playerId = 1; playerId <= callerCount; playerId++) {
                if (!callers.isSuspended(createCaller(playerId))) {
                    nowMillis += TIMEOUT_MILLIS;
                    timeoutCount++;
                    callers.suspendCaller(createCaller(playerId));
                }
            }
            healthySuspensionMillis += callers.isSuspended(HEALTHY_CALLER) ? POLL_MILLIS : 0;
        }
    }

    private SuspendedCallers createSuspensions(int burstCount) {
        return new SuspendedCallers(burstCount, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }

    private static RuleCaller createCaller(long playerId) {
        return new RuleCaller(true, playerId, null);
    }
}
