package dev.wildhearth.bench.demo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.cluster.ClusterOptions;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.metrics.LimitResult;
import dev.wildhearth.bench.report.Report;
import dev.wildhearth.bench.report.TextReport;
import dev.wildhearth.bench.run.BenchOptions;
import dev.wildhearth.bench.run.BenchRun;
import dev.wildhearth.bench.run.Verification;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.bench.scenario.Size;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;

/** A short run with every kind of edit and three faults. Its result depends on correctness only, not on speed. */
public final class Demo {
    /** Without the optimizing compiler, a dozen JVMs start quickly even on two processors. */
    private static final Map<String, String> SETTINGS = Map.of(
            "jvm.collector",
            "serial",
            "jvm.memory_limit_bytes",
            "6144MiB",
            "jvm.options.all",
            "[-XX:TieredStopAtLevel=1]");

    private Demo() {}

    /** Returns whether every promise held. */
    public static boolean runDemo(Path outputDirectory, int basePort, Consumer<String> output) throws IOException {
        var log = new RunLog(output);
        var options = BenchOptions.createLocal(
                readScenario(), outputDirectory, ClusterOptions.createDefaults(basePort, SETTINGS));
        Verification verification =
                new BenchRun(options, log).runScenario(sessions -> new ScriptedPlayers(sessions, log).playScript());
        Report report = verification.report();
        output.accept("\nLatency from the scheduled send to the acknowledgement, during the faults:");
        TextReport.formatClasses(report).stream()
                .filter(line -> !line.contains(Action.MACHINE_STEP))
                .forEach(output);
        output.accept("\nPromises, checked against the players' histories and the restarted storage:");
        output.accept(verification.checkResult().toString());
        if (verification.checkResult().isPassed()) {
            output.accept(
                    "\nThe census balances: storage holds %,d items, and each type's total is what the saved edits imply."
                            .formatted(verification.checkResult().statistics().get("item_count")));
        }
        boolean isPassed = verification.checkResult().isPassed()
                && report.limits().stream().allMatch(LimitResult::passed)
                && report.unsupported().isEmpty()
                && log.listErrors().isEmpty();
        if (!isPassed) {
            TextReport.formatProblems(report).forEach(output);
        }
        output.accept(isPassed ? "\nPASSED" : "\nFAILED");
        return isPassed;
    }

    private static ScenarioSource readScenario() throws IOException {
        try (InputStream input = requireNonNull(Demo.class.getResourceAsStream("demo.yaml"))) {
            return new ScenarioSource(new String(input.readAllBytes(), StandardCharsets.UTF_8), Size.ONE_MACHINE);
        }
    }
}
