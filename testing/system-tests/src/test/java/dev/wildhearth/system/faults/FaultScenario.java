package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.cluster.ClusterOptions;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.report.Report;
import dev.wildhearth.bench.report.TextReport;
import dev.wildhearth.bench.run.BenchOptions;
import dev.wildhearth.bench.run.BenchRun;
import dev.wildhearth.bench.run.OutputDirectory;
import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.bench.scenario.Size;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Runs a file of {@code scenarios/faults} on real processes, with a tenth of its players. */
final class FaultScenario {
    private static final int PLAYER_DIVISOR = 10;

    /** The scenarios' other limits depend on the speed of the machine. */
    private static final Set<String> CHECKED_METRICS = Set.of("unplanned_process_exit_count");

    private static final String SLOW_GENERATOR_ERROR = "the load generator was too slow";

    /** The run does not know which nodes an operator has stopped. */
    private static final String EXIT_ERROR = "nodes exited without a fault";

    /** Faults that await a slow repair can miss the end of the last phase. */
    private static final String SKIPPED_FAULTS = "faults: requested=";

    private final Path directory;
    private final Map<String, String> settings = new LinkedHashMap<>(TestClusters.JVM_SETTINGS);
    private String text;
    private Optional<Path> runningCluster = Optional.empty();

    FaultScenario(String name, Path directory) throws IOException {
        text = Pattern.compile("(?<=player_count: )\\d+")
                .matcher(Files.readString(Path.of("../../scenarios", "faults", name + ".yaml")))
                .replaceAll(count -> String.valueOf(Integer.parseInt(count.group()) / PLAYER_DIVISOR));
        this.directory = directory;
    }

    FaultScenario withSetting(String path, String value) {
        settings.put(path, value);
        return this;
    }

    FaultScenario withReplacement(String original, String replacement) {
        assertThat(text).contains(original);
        text = text.replace(original, replacement);
        return this;
    }

    /** Uses the cluster in {@code root}, whatever its settings. */
    FaultScenario withRunningCluster(Path root) {
        runningCluster = Optional.of(root);
        return this;
    }

    Report runAndCheck() throws IOException {
        return runAndCheck(_ -> {}, List.of(SLOW_GENERATOR_ERROR));
    }

    /** {@code operator} gets the cluster's directory when the load starts, and the audit waits until it returns. */
    Report runAndCheck(Consumer<Path> operator) throws IOException {
        return runAndCheck(operator, List.of(SLOW_GENERATOR_ERROR, EXIT_ERROR));
    }

    private Report runAndCheck(Consumer<Path> operator, List<String> allowedErrors) throws IOException {
        BenchOptions options = new BenchOptions(
                new ScenarioSource(text, Size.ONE_MACHINE),
                new OutputDirectory(directory),
                ClusterOptions.createDefaults(TestClusters.BASE_PORT, settings),
                runningCluster,
                List.of(),
                0,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                false);
        var output = new StringJoiner("\n");
        Report report = new BenchRun(options, new RunLog(output::add))
                .runScenario(_ -> operator.accept(runningCluster.orElse(directory.resolve("bench-cluster"))))
                .report();
        TextReport.formatLines(report).forEach(output::add);

        assertThat(report.invariants()).as(output::toString).isNotEmpty().doesNotContainValue(false);
        assertThat(report.errors())
                .as(output::toString)
                .allMatch(error -> allowedErrors.stream().anyMatch(error::startsWith));
        assertThat(report.unsupported()).as(output::toString).allMatch(field -> field.startsWith(SKIPPED_FAULTS));
        assertThat(report.limits())
                .as(output::toString)
                .allMatch(limit -> limit.passed() || !CHECKED_METRICS.contains(limit.metric()));
        assertThat(report.summary().get("saved_edit_count"))
                .as(output::toString)
                .isPositive();
        return report;
    }
}
