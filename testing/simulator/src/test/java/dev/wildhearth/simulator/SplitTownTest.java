package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.testing.KnownBug;
import org.junit.jupiter.api.Test;

class SplitTownTest {
    /** Has 30 ms between zones, and a planner that divides the town. journal/bugs/hang-37.md says how to find another. */
    private static final long SEED = 430_001_456;

    @Test
    @KnownBug(id = "hang-37", failure = "edits have no outcome")
    void drainsBacklogsOfTownThatIsSplitAcrossDistantZones() {
        assertThat(new SeedRun(SEED).runToCompletion().failure()).isEmpty();
    }
}
