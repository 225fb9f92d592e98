package dev.wildhearth.bench.run;

import dev.wildhearth.bench.audit.ClusterAudit;
import dev.wildhearth.bench.bot.DriverFactory;
import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.cluster.Installation;
import dev.wildhearth.bench.cluster.NodeRestarter;
import dev.wildhearth.bench.cluster.NodeStarter;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.cluster.ServerMonitor;
import dev.wildhearth.bench.cluster.TemporaryCluster;
import dev.wildhearth.bench.cluster.WorldGeneration;
import dev.wildhearth.bench.coordination.CoordinatorServer;
import dev.wildhearth.bench.coordination.RunDefinition;
import dev.wildhearth.bench.coordination.ShardProgress;
import dev.wildhearth.bench.fault.FaultRunner;
import dev.wildhearth.bench.fault.RandomFaults;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Ground;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.RunStart;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.setup.PlayerSessions;
import dev.wildhearth.bench.setup.WorldSetup;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.fault.TestingSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one scenario: prepares a cluster and its world, coordinates bots and faults, audits storage and reports. */
public final class BenchRun {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration RESULTS_TIMEOUT = Duration.ofMinutes(10);
    private static final int PROGRESS_PERIOD_SECONDS = 5;

    private interface ClusterTask {
        void run(Cluster cluster) throws IOException;
    }

    private final BenchOptions options;
    private final RunLog log;
    private final Scenario scenario;
    private final Population population;
    private final DriverFactory drivers;
    private final CpuAllocation cpus;
    private final RunDefinition definition;
    private final Path historyDirectory;
    private final List<Fault> timedFaults;
    private final List<Fault> randomFaults;
    private NodeStarter initialStarter = NodeStarter.CURRENT;

    public BenchRun(BenchOptions options, RunLog log) {
        this.options = options;
        this.log = log;
        scenario = options.source().parseScenario();
        population = new Population(scenario, WorldLayout.computeComplete(scenario));
        drivers = DriverFactory.loadClass(scenario, options.pluginJars());
        cpus = CpuAllocation.allocateCpus(
                CpuAllocation.listAvailableCpus(),
                scenario.deployment().totalCoreLimit(),
                options.cluster().findServerCoreLimit(scenario));
        int defaultShardCount = options.listenAddress().isPresent()
                ? scenario.deployment().botMachineCount()
                : ShardSizing.chooseShardCount(scenario, cpus) + (scenario.hasAbuse() ? 1 : 0);
        definition = new RunDefinition(
                options.source(), options.shardCount() > 0 ? options.shardCount() : defaultShardCount);
        historyDirectory = options.output().getHistoryDirectory();
        timedFaults = options.externalFaultsFile().isPresent() ? List.of() : scenario.faults();
        randomFaults = options.randomFaultSeed()
                .map(seed -> RandomFaults.drawFaults(seed, scenario))
                .orElse(List.of());
        boolean hasUpgrade = timedFaults.stream().anyMatch(fault -> fault.type() == Fault.Type.UPGRADE);
        if (options.runningCluster().isEmpty()
                && hasUpgrade != options.cluster().previousRelease().isPresent()) {
            throw new ConfigurationException("--previous-release and a fault of type upgrade require each other");
        }
    }

    /** Runs the scenario and writes its reports. {@code script} plays alongside the bots from the first phase. */
    public Verification runScenario(Consumer<PlayerSessions> script) throws IOException {
        runOnCluster(cluster -> measureAndAudit(cluster, script));
        log.printProgress("Checking the histories");
        Verification verification = Verification.verifyRun(List.of(historyDirectory), options.externalFaultsFile());
        verification.report().writeFiles(options.output().root());
        return verification;
    }

    /** Only stocks the world, for shards that run without a coordinator. */
    public void prepareWorld() throws IOException {
        runOnCluster(cluster -> {
            try (var sessions = new PlayerSessions(cluster, historyDirectory, definition.shardCount())) {
                stockWorld(cluster, sessions);
            }
            new FaultTimeline().writeTo(historyDirectory);
            writeRunRecord(new ServerMonitor(cluster), List.of(), null, null);
        });
    }

    private void runOnCluster(ClusterTask task) throws IOException {
        var generation = WorldGeneration.ofScenario(scenario, population.getLayout());
        if (options.runningCluster().isPresent()) {
            try (var cluster =
                    new Cluster(new ClusterDirectory(options.runningCluster().get()))) {
                cluster.waitUntilServing(cluster.getConfig().getAllNodes(), NodeRestarter.SERVING_TIMEOUT);
                new DeploymentCheck(scenario, cluster, log).checkDeployment();
                options.output().prepareForRun();
                generation.generateWorld(cluster, log);
                task.run(cluster);
            }
            return;
        }
        ClusterSpec spec = options.cluster()
                .createSpec(scenario, cpus, listAllFaults().stream().anyMatch(FaultRunner::needsFaultInjection));
        Path releaseDirectory = options.output().getPreviousReleaseDirectory();
        options.cluster()
                .previousRelease()
                .ifPresent(release -> initialStarter =
                        NodeStarter.createForRelease(Installation.unpackRelease(release, releaseDirectory)));
        try (var temporary = new TemporaryCluster(
                options.output().getClusterDirectory(),
                options.output().getLogDirectory(),
                options.cluster(),
                initialStarter,
                log)) {
            options.output().prepareForRun();
            Cluster cluster = temporary.startWithWorld(
                    spec,
                    generation,
                    Stream.concat(options.pluginJars().stream(), options.cluster().landClaimsJar().stream())
                            .toList());
            new DeploymentCheck(scenario, cluster, log).checkDeployment();
            task.run(cluster);
        }
    }

    private void stockWorld(Cluster cluster, PlayerSessions sessions) {
        long storedChunkCount = ClusterAudit.recordInitialState(cluster, historyDirectory);
        long expectedChunkCount = Math.powExact((long) scenario.world().sideChunks(), 2);
        if (scenario.world().isStoredAsEdited() && storedChunkCount < expectedChunkCount) {
            log.addError("the stores lack loaded chunks: stored_chunk_count=%d expected_chunk_count=%d"
                    .formatted(storedChunkCount, expectedChunkCount));
        }
        var setup = new WorldSetup(population, sessions, log);
        if (options.cluster().landClaimsJar().isPresent()) {
            setup.claimChunks();
        }
        setup.stockWorld();
        sessions.recordRules(scenario.plugin());
        setup.runPluginSteps(drivers, new Ground(cluster.getWorldSettings()));
        if (scenario.world().isCacheCold()) {
            createRestarter(cluster).emptyCaches(initialStarter);
        }
    }

    private void measureAndAudit(Cluster cluster, Consumer<PlayerSessions> script) throws IOException {
        var monitor = new ServerMonitor(cluster);
        var faults = new FaultRunner(cluster, monitor, log, scenario);
        double roundTripMillis = monitor.measureRoundTripMillis()
                + cluster.getConfig()
                                .getSettings(TestingSettings.SECTION, TestingSettings.DEFAULTS)
                                .interZoneRoundTrip()
                                .toNanos()
                        / 1e6;
        RunRecord.Setting setting;
        InetSocketAddress address =
                options.listenAddress().orElseGet(() -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        try (var coordinator = new CoordinatorServer(
                        address,
                        options.output().getAccessFile(),
                        definition,
                        shard -> ShardCredentials.issueCredentials(cluster, population, shard),
                        options.output()::getShardDirectory);
                var shards = new ShardProcesses(options.output());
                var sessions = new PlayerSessions(cluster, historyDirectory, definition.shardCount())) {
            if (options.listenAddress().isEmpty()) {
                shards.startShards(definition, scenario, cpus, listPluginOptions(cluster));
            } else {
                log.printProgress("Start %d shards with a copy of %s"
                        .formatted(definition.shardCount(), options.output().getAccessFile()));
            }
            stockWorld(cluster, sessions);
            faults.saveDiskCopies(listAllFaults());
            log.printProgress("Logging in %d players: shard_count=%d"
                    .formatted(scenario.getPlayerCount(), definition.shardCount()));
            coordinator.admitShards();
            RunStart start = awaitStart(coordinator.getProgress(), shards);
            Parallel.awaitAll(List.of(
                    Parallel.startTask(
                            () -> monitor.monitorRun(start, scenario.getDurationSeconds(), this::mayStaggerScrapes)),
                    Parallel.startTask(() -> faults.runFaults(timedFaults, randomFaults, start)),
                    Parallel.startTask(() -> printProgress(cluster, monitor, start)),
                    Parallel.startTask(() -> {
                        start.sleepUntil(0);
                        script.accept(sessions);
                    })));
            coordinator.reportRepair();
            // Written now, so that an interrupted upload or audit keeps the servers' metrics.
            faults.getTimeline().writeTo(historyDirectory);
            writeRunRecord(monitor, faults.listEvents(), roundTripMillis, describeSetting(cluster, start, List.of()));
            setting = describeSetting(cluster, start, awaitResults(coordinator.getProgress(), shards));
        } finally {
            Files.deleteIfExists(options.output().getAccessFile());
        }
        for (int shardIndex : setting.lostShards()) {
            log.addError("a shard was lost before it delivered its results: shard_index=" + shardIndex);
            DurableFiles.deleteRecursively(options.output().getShardDirectory(shardIndex));
        }
        try {
            auditCluster(cluster);
        } finally {
            writeRunRecord(monitor, faults.listEvents(), roundTripMillis, setting);
        }
    }

    private List<String> listPluginOptions(Cluster cluster) {
        return Stream.concat(
                        options.pluginJars().stream().map(jar -> "--plugin=" + jar),
                        Stream.of("--terrain=" + TerrainJar.getFile(cluster.getDirectory()))
                                .filter(_ -> cluster.getWorldSettings().hasTerrainPlugin()))
                .toList();
    }

    private RunRecord.Setting describeSetting(Cluster cluster, RunStart start, List<Integer> lostShards) {
        var hostsByNode = new TreeMap<String, String>();
        cluster.getConfig()
                .getAllNodes()
                .forEach(nodeId -> hostsByNode.put(
                        nodeId.toString(),
                        cluster.getConfig().getNode(nodeId).host().name()));
        return new RunRecord.Setting(
                definition.scenario(), definition.shardCount(), start.unixMillis(), hostsByNode, lostShards);
    }

    /** In the run's own cluster, workers and gateways end first, so that no machine step competes with the audit. */
    private void auditCluster(Cluster cluster) {
        List<NodeId> downNodes = cluster.getLocalNodes().stream()
                .filter(nodeId -> cluster.findPid(nodeId).isEmpty())
                .toList();
        if (!downNodes.isEmpty()) {
            log.addError("nodes were down after all faults had been reverted: ids=" + downNodes);
            NodeRestarter.startAndAwait(cluster, downNodes);
        }
        if (options.runningCluster().isEmpty()) {
            cluster.killNodes(cluster.getLocalNodes().stream()
                    .filter(nodeId -> nodeId.role() == Role.WORKER || nodeId.role() == Role.GATEWAY)
                    .toList());
        }
        Verification.collectEvidence(createRestarter(cluster), historyDirectory);
    }

    private static RunStart awaitStart(ShardProgress progress, ShardProcesses shards) {
        Polling.waitUntil(
                () -> {
                    shards.checkExits();
                    return progress.findStart().isPresent();
                },
                READY_TIMEOUT,
                () -> "shards have not logged in: shard_indexes="
                        + progress.listMissingShards(ShardProgress.Stage.READY));
        return progress.findStart().orElseThrow();
    }

    /** Returns the shards on other machines that went silent, or did not finish in time. */
    private List<Integer> awaitResults(ShardProgress progress, ShardProcesses shards) {
        log.printProgress("Waiting for pending edits and final views");
        if (options.listenAddress().isPresent()) {
            Polling.pollUntil(() -> progress.isReachedByAll(ShardProgress.Stage.UPLOADED), RESULTS_TIMEOUT);
            return progress.listMissingShards(ShardProgress.Stage.UPLOADED);
        }
        Polling.waitUntil(
                shards::checkExits,
                RESULTS_TIMEOUT,
                () -> "shards have not finished: shard_indexes="
                        + progress.listMissingShards(ShardProgress.Stage.DRAINED));
        return List.of();
    }

    private void printProgress(Cluster cluster, ServerMonitor monitor, RunStart start) {
        List<NodeId> nodeIds = cluster.getConfig().getAllNodes();
        for (int second = PROGRESS_PERIOD_SECONDS;
                second < scenario.getDurationSeconds();
                second += PROGRESS_PERIOD_SECONDS) {
            start.sleepUntil(second + 0.5);
            log.printProgress(String.format(
                    Locale.ROOT,
                    "%s %d/%.0f s: %.0f player edits/s, servers use %.1f cores",
                    scenario.findPhaseAt(second - 0.5).orElseThrow().name(),
                    second,
                    scenario.getDurationSeconds(),
                    monitor.getLatestRate(nodeIds, ServerSample.Series.WORKER_EDITS),
                    monitor.getLatestRate(nodeIds, ServerSample.Series.CPU_SECONDS)));
        }
    }

    private void writeRunRecord(
            ServerMonitor monitor,
            List<FaultEvent> faults,
            @Nullable Double roundTripMillis,
            RunRecord.@Nullable Setting setting)
            throws IOException {
        Json.MAPPER.writeValue(
                historyDirectory.resolve(RunRecord.FILE_NAME).toFile(),
                new RunRecord(
                        monitor.listSamples(),
                        faults,
                        monitor.listExits(),
                        log.listUnsupported(),
                        log.listErrors(),
                        roundTripMillis,
                        setting));
    }

    /** A late scrape would count the start of a phase or of a fault for the time before it. */
    private boolean mayStaggerScrapes(double second) {
        return listAllFaults().isEmpty()
                && options.externalFaultsFile().isEmpty()
                && scenario.findPhaseAt(second - 1).equals(scenario.findPhaseAt(second + 1));
    }

    private List<Fault> listAllFaults() {
        return Stream.concat(timedFaults.stream(), randomFaults.stream()).toList();
    }

    private NodeRestarter createRestarter(Cluster cluster) {
        return new NodeRestarter(cluster, log, options.awaitsExternalRestarts());
    }
}
