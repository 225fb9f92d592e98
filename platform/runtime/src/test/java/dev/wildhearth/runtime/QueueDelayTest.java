package dev.wildhearth.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class QueueDelayTest {
    private final AtomicLong gaugeMillis = new AtomicLong();
    private final QueueDelay delay = new QueueDelay(gaugeMillis::set);
    private long nowMillis = 1000;

    @Test
    void ignoresQueueThatEmptiesInEveryInterval() {
        for (int burstIndex = 0; burstIndex < 10; burstIndex++) {
            recordSamples(0, 1);
            recordSamples(500, 8);
            assertThat(delay.getDelayNanos()).isZero();
        }
    }

    @Test
    void ignoresPause() {
        recordSamples(0, 20);
        nowMillis += 3000;
        recordSamples(3000, 5);

        assertThat(delay.getDelayNanos()).isZero();
    }

    @Test
    void reportsStandingQueueUntilItEmpties() {
        recordSamples(0, 1);
        recordSamples(70, 21);
        assertThat(delay.getDelayNanos()).isEqualTo(MILLISECONDS.toNanos(70));
        assertThat(gaugeMillis).hasValue(70);

        recordSamples(0, 1);
        assertThat(delay.getDelayNanos()).isZero();
    }

    private void recordSamples(long delayMillis, int sampleCount) {
        for (int index = 0; index < sampleCount; index++) {
            nowMillis += 10;
            delay.recordDelay(MILLISECONDS.toNanos(delayMillis), MILLISECONDS.toNanos(nowMillis));
        }
    }
}
