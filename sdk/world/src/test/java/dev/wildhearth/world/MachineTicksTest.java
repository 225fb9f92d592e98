package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachineTicksTest {
    private static final long INITIAL_TICK = 36_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void allowsNoTickTwiceAndKeepsFewGapsUnderRandomClockSteps(long seed) {
        var random = new Random(seed);
        var savedTicks = new HashSet<Long>();
        MachineTicks ticks = MachineTicks.createInitial(7);
        long tick = INITIAL_TICK;
        for (int count = 0; count < 3000; count++) {
            tick += random.nextLong(1L << random.nextInt(1, 20)) * (random.nextInt(4) == 0 ? -1 : 1);
            if (ticks.allowsStep(tick)) {
                assertThat(savedTicks.add(tick)).isTrue();
                ticks = ticks.withStep(tick, 1);
            }
            assertThat(ticks.gaps()).hasSizeLessThan(32);
            assertThat(decodeEntries(ticks)).isEqualTo(ticks);
        }
        MachineTicks finalTicks = ticks;
        assertThat(savedTicks).hasSizeGreaterThan(1000).noneMatch(finalTicks::allowsStep);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 24 0 1 0", "2 1 0", "0 2 1 0"})
    void allowsStepsAfterEachClockError(String offsetHours) {
        MachineTicks ticks = MachineTicks.createInitial(7);
        long trueTick = INITIAL_TICK;
        for (String offset : offsetHours.split(" ", -1)) {
            for (int count = 0; count < 10; count++) {
                long tick = ++trueTick + Long.parseLong(offset) * 72_000;
                assertThat(ticks.allowsStep(tick)).as("offset=%s", offset).isTrue();
                ticks = ticks.withStep(tick, 1);
            }
        }
    }

    private static MachineTicks decodeEntries(MachineTicks ticks) {
        MachineTicks decodedTicks = MachineTicks.createInitial(ticks.blockIndex());
        for (MachineTicks.Entry entry : ticks.listEntries()) {
            decodedTicks = decodedTicks.withEntry(entry);
        }
        return decodedTicks;
    }
}
