package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Any error invalidates a run. Time is simulated. */
class ConvergenceWaiterTest {
    private final List<String> errors = new ArrayList<>();
    private long elapsedMillis;

    @Test
    void recordsCurrentViewsAfter3Seconds() {
        assertThat(awaitConvergence(0, 200)).isEqualTo(0.2);

        assertThat(elapsedMillis).isEqualTo(3000);
        assertThat(errors).isEmpty();
    }

    @Test
    void acceptsChangeAtTheDeadline() {
        assertThat(awaitConvergence(0, 1500, 3000)).isEqualTo(3);

        assertThat(errors).isEmpty();
    }

    @Test
    void reportsChangeAfterTheDeadlineAndAwaitsFurtherOnes() {
        assertThat(awaitConvergence(0, 1500, 3100, 5000)).isEqualTo(5);

        assertThat(elapsedMillis).isEqualTo(7000);
        assertThat(errors).singleElement().asString().startsWith("slow convergence");
    }

    @Test
    void awaitsStaleViewAndReportsItsChange() {
        assertThat(awaitConvergence(16_000, 16_000)).isEqualTo(16);

        assertThat(errors).singleElement().asString().contains("elapsed_ms=16000 ");
    }

    @Test
    void acceptsStaleViewThatLacksNoChange() {
        awaitConvergence(3500);

        assertThat(elapsedMillis).isEqualTo(3500);
        assertThat(errors).isEmpty();
    }

    @Test
    void abandonsStaleViewAfter60Seconds() {
        awaitConvergence(Long.MAX_VALUE);

        assertThat(elapsedMillis).isEqualTo(60_000);
    }

    private double awaitConvergence(long staleEndMillis, long... changeTimesMillis) {
        var viewers = new ConvergenceWaiter.Viewers() {
            @Override
            public boolean pollBlockChanges() {
                return LongStream.of(changeTimesMillis).anyMatch(timeMillis -> timeMillis == elapsedMillis);
            }

            @Override
            public boolean logOutCurrentViewers() {
                return elapsedMillis >= staleEndMillis;
            }
        };
        return ConvergenceWaiter.awaitConvergence(
                viewers, () -> elapsedMillis, duration -> elapsedMillis += duration.toMillis(), errors::add);
    }
}
