package dev.wildhearth.harness;

import dev.wildhearth.bench.bot.BotProcess;
import dev.wildhearth.bench.bot.BotShard;
import dev.wildhearth.bench.bot.DriverFactory;
import dev.wildhearth.bench.bot.FixedStartControl;
import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.bot.ShardId;
import dev.wildhearth.bench.coordination.CoordinatorAccess;
import dev.wildhearth.bench.coordination.CoordinatorClient;
import dev.wildhearth.bench.coordination.RunDefinition;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.run.ShardSizing;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.evidence.DigestCache;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bots} command. */
@Command(name = "bots", description = "Runs one shard of a scenario's bots, and records their history and latencies.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class BotsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ScenarioOptions scenario;

    @Option(
            names = "--digest-cache",
            paramLabel = "FILE",
            description = "A cache file that the shards of one machine share, to decode each terrain once.")
    private @Nullable Path digestCacheFile;

    @Option(
            names = "--shard-index",
            paramLabel = "I",
            required = true,
            split = ",",
            description = "This shard, from 0. Several shards run on one thread each, and write to DIR/shard-I.")
    private List<Integer> shardIndexes;

    @Option(names = "--shard-count", paramLabel = "N", required = true, description = "The number of shards.")
    private int shardCount;

    @Option(names = "--output", paramLabel = "DIR", required = true, description = "Receives this shard's results.")
    private Path outputDirectory;

    @Option(
            names = "--coordinator",
            paramLabel = "FILE",
            description =
                    "The access file of `bench --listen`, which supplies tokens and times and receives the results.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> accessFile = Optional.empty();

    @Option(
            names = "--dir",
            paramLabel = "CLUSTER",
            description = "Runs without a coordinator, and issues tokens with this cluster's key.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> clusterDirectory = Optional.empty();

    @Option(
            names = "--start-time",
            paramLabel = "UNIX_SECONDS",
            description = "With --dir, the start of the first phase.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Long> startUnixSeconds = Optional.empty();

    @Option(names = "--plugin", paramLabel = "JAR", description = "Loads plugin.bot_class from this jar. Repeatable.")
    private List<Path> pluginJars = new ArrayList<>();

    @Option(
            names = "--terrain",
            paramLabel = "JAR",
            description = "The world's terrain plug-in, for placement.on_ground.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> terrainJar = Optional.empty();

    /** Set by {@code bench} for its own shards, which write into its output directory and must end with it. */
    @Option(names = "--child-process", hidden = true)
    private boolean isChildProcess;

    /** Set by the start script, which then starts the shards with that many MiB of heap. */
    @Option(names = "--print-heap-size", hidden = true)
    private boolean printsHeapSize;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (accessFile.isPresent() == clusterDirectory.isPresent()) {
            throw new ParameterException(spec.commandLine(), "give either --coordinator or --dir");
        }
        if (accessFile.isPresent() ? startUnixSeconds.isPresent() : startUnixSeconds.isEmpty() && shardCount > 1) {
            throw new ParameterException(
                    spec.commandLine(), "several shards need either --coordinator or --start-time");
        }
        if (isChildProcess) {
            var _ = ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1));
        }
        List<ShardId> shards = shardIndexes.stream()
                .distinct()
                .map(index -> new ShardId(index, shardCount))
                .toList();
        ScenarioSource source = scenario.readSource();
        if (printsHeapSize) {
            spec.commandLine()
                    .getOut()
                    .println(ShardSizing.computeDedicatedHeapMib(source.parseScenario(), shards.size(), shardCount));
            return 0;
        }
        terrainJar.ifPresent(TerrainJar::loadPlugin);
        var process = new BotProcess(
                shards,
                digestCacheFile == null ? DigestCache.allocateShared() : DigestCache.mapFile(digestCacheFile),
                DriverFactory.loadClass(source.parseScenario(), pluginJars));
        process.runShards(shard -> accessFile.isPresent()
                        ? runCoordinated(source, shard, process, accessFile.get())
                        : runIndependently(source, shard, process, clusterDirectory.orElseThrow()))
                .forEach(summary -> summary.errors().forEach(spec.commandLine().getErr()::println));
        spec.commandLine().getOut().println("Wrote the results to " + outputDirectory);
        return 0;
    }

    private Path getShardDirectory(ShardId shard) {
        return shardIndexes.size() > 1 || isChildProcess
                ? ShardId.resolveDirectory(outputDirectory, shard.index())
                : outputDirectory;
    }

    private ShardSummary runCoordinated(ScenarioSource source, ShardId shard, BotProcess process, Path file)
            throws IOException {
        try (var coordinator = new CoordinatorClient(CoordinatorAccess.readFile(file), shard.index())) {
            coordinator.requireDefinition(new RunDefinition(source, shardCount));
            ShardSummary summary =
                    new BotShard(source, shard, coordinator, getShardDirectory(shard), process).runScenario();
            if (!isChildProcess) {
                coordinator.uploadResults(getShardDirectory(shard));
            }
            return summary;
        }
    }

    private ShardSummary runIndependently(ScenarioSource source, ShardId shard, BotProcess process, Path directory)
            throws IOException {
        try (var cluster = new Cluster(new ClusterDirectory(directory))) {
            Scenario parsedScenario = source.parseScenario();
            ShardCredentials credentials = ShardCredentials.issueCredentials(
                    cluster, new Population(parsedScenario, WorldLayout.computeForBots(parsedScenario)), shard);
            return new BotShard(
                            source,
                            shard,
                            new FixedStartControl(credentials, startUnixSeconds.map(Instant::ofEpochSecond)),
                            getShardDirectory(shard),
                            process)
                    .runScenario();
        }
    }
}
