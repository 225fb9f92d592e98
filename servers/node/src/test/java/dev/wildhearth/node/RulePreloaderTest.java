package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Outcome;
import org.junit.jupiter.api.Test;

class RulePreloaderTest {
    @Test
    void runsEveryRuleToCompletion() {
        assertThat(RulePreloader.runActions()).containsOnly(Outcome.SAVED);
    }
}
