package dev.wildhearth.harness;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.compare.Comparison;
import dev.wildhearth.compare.ComparisonPlan;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.trial.ComparedSystem;
import dev.wildhearth.compare.trial.TrialSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures Wildhearth and its peers; see docs/other-systems.md. */
@Command(
        name = "compare",
        description = "Runs Wildhearth, PostgreSQL, ZooKeeper and etcd side by side, and checks their answers.")
public final class CompareCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec command;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Receives compare.json and logs.")
    private @Nullable Path outputDirectory;

    @Option(names = "--workloads", split = ",", paramLabel = "NAME", description = "The workloads to run.")
    private List<Workload> workloads = List.of(Workload.values());

    @Option(names = "--systems", split = ",", paramLabel = "NAME", description = "The systems to run.")
    private List<ComparedSystem> systems = List.of(ComparedSystem.values());

    @Option(names = "--rounds", paramLabel = "N", description = "Runs of each workload on each system.")
    private int roundCount = 3;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            defaultValue = "3s",
            description = "Measured time of each load level.")
    private Duration levelDuration = Duration.ZERO;

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            defaultValue = "16s",
            description = "Unmeasured load on a new cluster; a quarter of it for native servers.")
    private Duration warmUpDuration = Duration.ZERO;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "Limit on the processors of servers and load generator together.")
    private int coreLimit = 16;

    @Option(
            names = "--workers",
            split = ",",
            paramLabel = "N",
            description = "Wildhearth's workers. Each count after the first adds a variant.")
    private List<Integer> workerCounts = List.of(4);

    @Option(names = "--gateways", paramLabel = "N", description = "Wildhearth's gateways.")
    private int gatewayCount = 2;

    @Option(
            names = "--chunk-stores",
            paramLabel = "N",
            description = "Wildhearth's chunk stores, which together hold three copies.")
    private int storeCount = 3;

    @Option(names = "--players", paramLabel = "N", description = "Players, each with its own connection to Wildhearth.")
    private int playerCount = 6250;

    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description = "Sets a field of Wildhearth's cluster file. The variant is then named custom.")
    private Map<String, String> clusterFields = new LinkedHashMap<>();

    @Option(
            names = "--postgres",
            paramLabel = "FILE",
            description = "The postgres executable, beside initdb and pg_ctl.")
    private @Nullable Path postgresFile;

    @Option(names = "--etcd", paramLabel = "FILE", description = "The etcd executable.")
    private @Nullable Path etcdFile;

    @Option(names = "--data-directory", paramLabel = "DIR", description = "Holds the temporary data of all systems.")
    private Path dataDirectory = Path.of("/var/tmp");

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port; 0 for an unused range.")
    private int basePort;

    @Override
    public Integer call() throws IOException {
        var settings = new TrialSettings(
                warmUpDuration.toMillis(),
                levelDuration.toMillis(),
                gatewayCount,
                storeCount,
                playerCount,
                basePort,
                clusterFields);
        var plan = new ComparisonPlan(
                new LinkedHashSet<>(workloads), new LinkedHashSet<>(systems), roundCount, workerCounts, settings);
        var programs = new EnumMap<ComparedSystem, Path>(ComparedSystem.class);
        Optional.ofNullable(postgresFile).ifPresent(file -> programs.put(ComparedSystem.POSTGRESQL, file));
        Optional.ofNullable(etcdFile).ifPresent(file -> programs.put(ComparedSystem.ETCD, file));
        var comparison = new Comparison(
                plan,
                coreLimit,
                requireNonNull(outputDirectory),
                dataDirectory,
                programs,
                requireNonNull(command).commandLine().getOut()::println);
        return comparison.runTrials() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }
}
