package dev.wildhearth.runtime.operations;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealTimeTest {
    @Test
    void readsTheEighthCounterIfThereIsOne() {
        assertThat(StealTime.parseSeconds("cpu  10 20 30 40 50 60 70 250 90 100"))
                .isEqualTo(2.5);
        assertThat(StealTime.parseSeconds("cpu  10 20 30 40")).isZero();
    }
}
