package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeadlineWheelTest {
    private record Element(long deadline, int number) {}

    private final DeadlineWheel<Integer> wheel = new DeadlineWheel<>(16);

    @Test
    void ordersByDeadlineAndThenByInsertion() {
        var random = new SplittableRandom(1);
        var expected = new PriorityQueue<Element>(
                Comparator.comparingLong(Element::deadline).thenComparingInt(Element::number));
        for (int number = 0; number < 10_000; number++) {
            expected.add(new Element(wheel.addElement(number, number / 4 + random.nextInt(24)), number));
            while (!expected.isEmpty() && random.nextBoolean()) {
                assertThat(new Element(wheel.getFirstDeadline(), wheel.getFirst()))
                        .isEqualTo(expected.remove());
                wheel.removeFirst();
            }
            assertThat(wheel.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }

    @Test
    void changesOnlyDeadlinesBeyondItsSpan() {
        assertThat(wheel.addElement(0, 100)).isEqualTo(100);
        assertThat(wheel.addElement(1, 95)).isEqualTo(95);
        assertThat(wheel.addElement(2, 110)).isEqualTo(110);
        assertThat(wheel.addElement(3, 111)).isEqualTo(110);
        assertThat(wheel.addElement(4, 94)).isEqualTo(95);
    }
}
