package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** Any error invalidates a run. Time is simulated. */
class DrainWaiterTest {
    private final List<String> errors = new ArrayList<>();
    private int elapsedSeconds;

    @Test
    void acceptsDrainOf40Seconds() {
        runDrain(() -> 40 - elapsedSeconds);

        assertThat(errors).isEmpty();
    }

    @Test
    void reportsLongerDrainAndAwaitsItsEnd() {
        runDrain(() -> 41 - elapsedSeconds);

        assertThat(errors).singleElement().asString().startsWith("slow drain").contains("pending_edit_count=1 ");
        assertThat(elapsedSeconds).isEqualTo(41);
    }

    @Test
    void abandonsDrainWithoutProgress() {
        runDrain(() -> 5);

        assertThat(errors).singleElement().asString().startsWith("drain timeout");
        assertThat(elapsedSeconds).isEqualTo(40);
    }

    @Test
    void abandonsDrainAfter320Seconds() {
        runDrain(() -> 1000 - elapsedSeconds);

        assertThat(errors).hasSize(2).last().asString().startsWith("drain timeout");
        assertThat(elapsedSeconds).isEqualTo(320);
    }

    private void runDrain(IntSupplier pendingEditCounter) {
        DrainWaiter.awaitDrain(
                timeout -> {
                    for (long count = 0; count < timeout.toSeconds() && pendingEditCounter.getAsInt() > 0; count++) {
                        elapsedSeconds++;
                    }
                    return pendingEditCounter.getAsInt() == 0;
                },
                pendingEditCounter,
                errors::add);
    }
}
