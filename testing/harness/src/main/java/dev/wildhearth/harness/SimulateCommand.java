package dev.wildhearth.harness;

import dev.wildhearth.node.Logging;
import dev.wildhearth.simulator.SeedRange;
import dev.wildhearth.simulator.SeedResult;
import dev.wildhearth.simulator.SeedRun;
import java.io.PrintWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a range of simulator seeds, or replays one. */
@Command(name = "simulate", description = "Tests a simulated cluster under seeded random faults.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SEEDS = 1000;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--first-seed", paramLabel = "SEED", description = "First seed of the range.")
    private long firstSeed;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "Number of consecutive seeds.")
    private long seedCount = 100;

    @Option(names = "--threads", paramLabel = "COUNT", description = "Seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--replay", paramLabel = "SEED", description = "Runs only this seed, and prints its trace.")
    private @Nullable Long replaySeed;

    private final SortedMap<String, Long> totals = new TreeMap<>();
    private long completedCount;
    private long failedCount;

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(),
                    "--seeds and --threads must be positive: seeds=%d threads=%d".formatted(seedCount, threadCount));
        }
        PrintWriter output = spec.commandLine().getOut();
        if (replaySeed != null) {
            replaySeed(replaySeed, output);
        } else {
            runRange(output);
        }
        output.printf("%s: seeds=%d failed=%d%n", failedCount == 0 ? "PASSED" : "FAILED", completedCount, failedCount);
        return failedCount == 0 ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    private void runRange(PrintWriter output) {
        Logging.disableLogging();
        new SeedRange(firstSeed, seedCount).runSeeds(threadCount, result -> recordResult(result, output));
        totals.forEach((name, count) -> output.printf("%-45s %d%n", name, count));
    }

    private void replaySeed(long seed, PrintWriter output) {
        Logging.redirectLogging(line -> output.println(" ".repeat(11) + line));
        var run = new SeedRun(seed);
        run.enableTrace(output::println);
        SeedResult result = run.runToCompletion();
        result.failure().ifPresent(failure -> failure.printStackTrace(output));
        output.printf("traceHash=%016x%n", result.traceHash());
        recordResult(result, output);
    }

    private void recordResult(SeedResult result, PrintWriter output) {
        result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
        result.failure().ifPresent(failure -> {
            failedCount++;
            output.printf(
                    "seed failed (wildhearth simulate --replay %d): %s%n",
                    result.seed(), failure.toString().lines().findFirst().orElse(""));
        });
        if (++completedCount % PROGRESS_INTERVAL_SEEDS == 0) {
            output.printf("progress: seeds=%d failed=%d%n", completedCount, failedCount);
        }
    }
}
