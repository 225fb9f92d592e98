package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspendedCallersTest {
    private static final long TIMEOUT_MILLIS = 550;
    private static final long ABORT_MILLIS = 15;
    private static final long POLL_MILLIS = 50;
    private static final RuleCaller HEALTHY_CALLER = createCaller(0);

    private long nowMillis;
    private int timeoutCount;
    private int abortCount;
    private long healthySuspensionMillis;
    private long healthyRestrictionMillis;

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void repeatedTimeoutsOfManyCallersCostOneTimeoutIn30SecondsAndSuspendNoOtherCaller(int burstCount) {
        SuspendedCallers callers = createSuspensions(burstCount);
        runLoopingCallers(callers, 12, Duration.ofMinutes(2));

        runLoopingCallers(callers, 12, Duration.ofMinutes(5));

        assertThat(timeoutCount).isBetween(9, 10);
        assertThat(abortCount).isZero();
        assertThat(healthyRestrictionMillis).isZero();
    }

    @Test
    void limitsRateOfTimeoutsOfDistinctCallers() {
        runLoopingCallers(createSuspensions(8), 1000, Duration.ofMinutes(2));

        assertThat(timeoutCount).isBetween(30, 8 + 30);
    }

    @Test
    void singleTimeoutSuspendsCallerFor30SecondsDespiteTimeoutsOfOthers() {
        SuspendedCallers callers = createSuspensions(8);
        callers.suspendCaller(HEALTHY_CALLER, TimeLimit.FULL);

        runLoopingCallers(callers, 2, Duration.ofMinutes(2));

        assertThat(healthySuspensionMillis).isBetween(28_000L, 30_000L);
    }

    @Test
    void limitsRateOfAbortsOfDistinctCallers() {
        runLoopingCallers(createSuspensions(8), 1000, Duration.ofSeconds(20));

        assertThat(abortCount).isBetween(160, 64 + 160);
    }

    @Test
    void timeoutsOfDistinctCallersSuspendNoOtherCaller() {
        runLoopingCallers(createSuspensions(8), 20, Duration.ofSeconds(30));

        assertThat(healthySuspensionMillis)
                .as("suspension of a caller without a timeout")
                .isZero();
    }

    /** Each caller exceeds its limit as soon as it is not suspended. Resets the counters first. */
    private void runLoopingCallers(SuspendedCallers callers, int callerCount, Duration duration) {
        timeoutCount = 0;
        abortCount = 0;
        healthySuspensionMillis = 0;
        healthyRestrictionMillis = 0;
        for (long endMillis = nowMillis + duration.toMillis(); nowMillis < endMillis; nowMillis += POLL_MILLIS) {
            for (int playerId = 1; playerId <= callerCount; playerId++) {
                TimeLimit limit = callers.selectLimit(createCaller(playerId));
                if (limit == TimeLimit.FULL) {
                    nowMillis += TIMEOUT_MILLIS;
                    timeoutCount++;
                    callers.suspendCaller(createCaller(playerId), limit);
                } else if (limit == TimeLimit.SHORT) {
                    nowMillis += ABORT_MILLIS;
                    abortCount++;
                    callers.recordAbort(createCaller(playerId));
                }
            }
            TimeLimit healthyLimit = callers.selectLimit(HEALTHY_CALLER);
            healthySuspensionMillis += healthyLimit == TimeLimit.ZERO ? POLL_MILLIS : 0;
            healthyRestrictionMillis += healthyLimit == TimeLimit.FULL ? 0 : POLL_MILLIS;
        }
    }

    private SuspendedCallers createSuspensions(int burstCount) {
        return new SuspendedCallers(burstCount, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }

    private static RuleCaller createCaller(long playerId) {
        return new RuleCaller(true, playerId, null);
    }
}
