package dev.wildhearth.harness;

import dev.wildhearth.bench.cluster.ClusterOptions;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.report.Report;
import dev.wildhearth.bench.report.TextReport;
import dev.wildhearth.bench.run.BenchOptions;
import dev.wildhearth.bench.run.BenchRun;
import dev.wildhearth.bench.run.OutputDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(name = "bench", description = "Runs a scenario, checks it and writes reports. Exits with 0 only if it passes.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class BenchCommand implements Callable<Integer> {
    static final class AddressConverter implements CommandLine.ITypeConverter<InetSocketAddress> {
        @Override
        public InetSocketAddress convert(String text) {
            URI uri = URI.create("https://" + text);
            return new InetSocketAddress(uri.getHost(), uri.getPort());
        }
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private ScenarioOptions scenario;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "Receives the reports, histories and logs.")
    private Path outputDirectory;

    @Option(
            names = "--dir",
            paramLabel = "CLUSTER",
            description = "Uses this running cluster and changes its world.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> clusterDirectory = Optional.empty();

    @Option(
            names = "--plugin",
            paramLabel = "JAR",
            description =
                    "Installs this plug-in on the run's own cluster, and loads plugin.bot_class from it. Repeatable.")
    private List<Path> pluginJars = new ArrayList<>();

    @Mixin
    private TemporaryClusterOptions temporaryCluster;

    @Option(
            names = "--random-faults",
            paramLabel = "SEED",
            description = "Adds a random fault about every 12 s.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Long> randomFaultSeed = Optional.empty();

    @Option(names = "--shard-count", paramLabel = "N", description = "Bot processes; 0 to derive it from the scenario.")
    private int shardCount;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Starts no bots, and coordinates `bots` processes that connect to this address.",
            showDefaultValue = Visibility.NEVER)
    private Optional<InetSocketAddress> listenAddress = Optional.empty();

    @Option(
            names = "--external-faults",
            paramLabel = "FILE",
            description =
                    "Injects none of the scenario's faults, and reads those of another tool from FILE afterwards.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> externalFaultsFile = Optional.empty();

    @Option(
            names = "--external-restarts",
            description = "Waits for an operator to restart other machines' nodes, for cold caches and for the audit.")
    private boolean awaitsExternalRestarts;

    @Option(names = "--prepare-only", description = "Only prepares the world of --dir, for `bots --dir` and `verify`.")
    private boolean preparesOnly;

    @Override
    public Integer call() throws IOException {
        ClusterOptions cluster = temporaryCluster.toClusterOptions();
        if (clusterDirectory.isPresent() && !cluster.equals(ClusterOptions.createDefaults(0, Map.of()))) {
            throw new ParameterException(spec.commandLine(), "--dir excludes the options that configure a new cluster");
        }
        if (preparesOnly && (clusterDirectory.isEmpty() || shardCount < 1)) {
            throw new ParameterException(spec.commandLine(), "--prepare-only requires --dir and --shard-count");
        }
        Consumer<String> output = spec.commandLine().getOut()::println;
        var run = new BenchRun(
                new BenchOptions(
                        scenario.readSource(),
                        new OutputDirectory(outputDirectory),
                        cluster,
                        clusterDirectory,
                        pluginJars,
                        shardCount,
                        listenAddress,
                        randomFaultSeed,
                        externalFaultsFile,
                        awaitsExternalRestarts),
                new RunLog(output));
        if (preparesOnly) {
            run.prepareWorld();
            return 0;
        }
        Report report = run.runScenario(_ -> {}).report();
        TextReport.formatLines(report).forEach(output);
        return report.passed() ? 0 : 1;
    }
}
