package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortRangesTest {
    @Test
    void reservesDisjointRangesBeforeAnyPortIsBound() {
        // Without reservations, 40 random ranges of this size overlap in 98% of runs.
        var ports = IntStream.range(0, 40)
                .map(_ -> PortRanges.reserveRange(33))
                .flatMap(firstPort -> IntStream.range(firstPort, firstPort + 33));

        assertThat(ports).doesNotHaveDuplicates();
    }
}
