package dev.wildhearth.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class VariantsTest {
    @Test
    void alternatesIntervalsByWallClock() {
        var variants = Variants.parse("base;short:batch=1ms,reply=0ms");

        assertThat(variants.selectNanos("batch", 4999, 7)).isEqualTo(7);
        assertThat(variants.selectNanos("batch", 5000, 7)).isEqualTo(1_000_000);
        assertThat(variants.selectNanos("reply", 5000, 7)).isZero();
        assertThat(variants.selectNanos("other", 5000, 7)).isEqualTo(7);
        assertThat(variants.selectNanos("batch", 10_000, 7)).isEqualTo(7);
        assertThat(Variants.parse("").selectNanos("batch", 5000, 7)).isEqualTo(7);
    }

    @Test
    void refusesIntervalWithoutDuration() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Variants.parse("base;short:batch"))
                .withMessageContaining("variant=short:batch");
    }
}
