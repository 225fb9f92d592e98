package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.game.ActionId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The fixed seeds of CI. {@code wildhearth simulate} runs any others. */
class SeedRunTest {
    private static final SeedRange FIXED_SEEDS = new SeedRange(0, 30);
    private static final SeedRange REPLAYED_SEEDS = new SeedRange(0, 3);

    /** Prints the trace hashes from a JVM whose identity hashes and immutable-collection order differ. */
    static final class ReplayMain {
        private ReplayMain() {}

        public static void main(String[] arguments) {
            System.out.println(computeTraceHashes());
        }
    }

    @Test
    void fixedSeedsPassAndSaveEveryKindOfAction() {
        var results = new ArrayList<SeedResult>();
        FIXED_SEEDS.runSeeds(2, results::add);

        assertThat(results)
                .allSatisfy(result -> assertThat(result.failure())
                        .as("wildhearth simulate --replay %d", result.seed())
                        .isEmpty());
        assertThat(results).anyMatch(result -> result.counts().containsKey("moves"));
        assertThat(results).anyMatch(result -> result.counts().containsKey("seeds_with_cpu_costs"));
        assertThat(EnumSet.range(ActionId.PLACE_BLOCK, ActionId.TRIGGER_EXPLOSION))
                .allMatch(actionId -> results.stream()
                        .anyMatch(result -> result.counts()
                                .containsKey("saved." + actionId.name().toLowerCase(Locale.ROOT))));
        assertThat(results).anyMatch(result -> result.counts().getOrDefault("saved.escrow", 0L) > 0);
    }

    @Test
    void tracingDoesNotChangeRun() {
        var lines = new ArrayList<String>();
        var tracedRun = new SeedRun(1);
        tracedRun.enableTrace(lines::add);

        assertThat(tracedRun.runToCompletion()).isEqualTo(new SeedRun(1).runToCompletion());
        assertThat(lines).anyMatch(line -> line.contains("fault starts"));
    }

    @Test
    void seedsReplayInAnotherJvm() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:hashCode=3",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReplayMain.class.getName())
                .redirectErrorStream(true)
                .start();
        SortedMap<Long, Long> expectedHashes = computeTraceHashes();

        assertThat(expectedHashes.values()).doesNotHaveDuplicates();
        try (var output = process.inputReader()) {
            assertThat(output.lines()).contains(expectedHashes.toString());
        }
    }

    @Test
    void failingSeedFailsIdenticallyOnReplay() {
        LongFunction<SeedResult> runSeed =
                seed -> new SeedRun(seed, BrokenAssemblies::breakDeduplication).runToCompletion();
        SeedResult failedResult = LongStream.range(0, FIXED_SEEDS.seedCount())
                .mapToObj(runSeed)
                .filter(result -> result.failure().isPresent())
                .findFirst()
                .orElseThrow();

        SeedResult replayedResult = runSeed.apply(failedResult.seed());

        assertThat(replayedResult.traceHash()).isEqualTo(failedResult.traceHash());
        assertThat(replayedResult.failure()).isPresent();
    }

    private static SortedMap<Long, Long> computeTraceHashes() {
        var hashesBySeed = new TreeMap<Long, Long>();
        REPLAYED_SEEDS.runSeeds(1, result -> hashesBySeed.put(result.seed(), result.traceHash()));
        return hashesBySeed;
    }
}
