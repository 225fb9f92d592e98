package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.testing.KnownBug;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class StoppedPartitionTest {
    /** One copy has wrong rows, and the store of the third returns after 3.2 s. See journal/bugs/store-37.md. */
    private static final long SEED = 440_005_124;

    @Test
    @KnownBug(id = "store-37", failure = "no two copies agree")
    void resumesPartitionWhenThirdStoreReturns() {
        var lines = new ArrayList<String>();
        var run = new SeedRun(SEED);
        run.enableTrace(lines::add);

        SeedResult result = run.runToCompletion();

        assertThat(result.failure())
                .as(() -> "last stop: "
                        + lines.reversed().stream()
                                .filter(line -> line.contains("partition is stopped"))
                                .findFirst()
                                .orElse("none"))
                .isEmpty();
    }
}
