package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StealTimeTest {
    @Test
    void readsTheEighthCounterIfThereIsOne() {
        assertThat(StealTime.parseSeconds("cpu  10 20 30 40 50 60 70 250 90 100"))
                .isEqualTo(2.5);
        assertThat(StealTime.parseSeconds("cpu  10 20 30 40")).isZero();
    }

    @Test
    void averagesOverTheLinesOfProcessors() {
        assertThat(StealTime.parseNanosPerProcessor(Stream.of(
                        "cpu  0 0 0 0 0 0 0 400",
                        "cpu0 0 0 0 0 0 0 0 100",
                        "cpu1 0 0 0 0 0 0 0 300",
                        "intr 9 9 9 9 9 9 9 9 9")))
                .isEqualTo(2_000_000_000);
    }
}
