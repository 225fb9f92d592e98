package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.bench.result.ReferenceClock;
import dev.wildhearth.bench.result.SampleLog;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.os.TimeSlice;
import dev.wildhearth.runtime.transport.StealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one shard's players through a scenario on one event loop, and writes its history, samples and summary. */
public final class BotShard {
    /** Limits the logins of all shards before the first phase, which are not measured. */
    private static final int CONCURRENT_LOGINS_PER_GATEWAY = 256;

    private static final Duration LOGIN_PROGRESS_TIMEOUT = Duration.ofSeconds(90);

    /** Shorter than the default, so that a due send does not wait for another thread's slice to end. */
    private static final Duration TIME_SLICE = Duration.ofNanos(500_000);

    private final ScenarioSource source;
    private final ShardId shard;
    private final ShardControl control;
    private final Path outputDirectory;
    private final BotProcess process;

    private volatile long clockOffsetNanos;

    public BotShard(
            ScenarioSource source, ShardId shard, ShardControl control, Path outputDirectory, BotProcess process) {
        this.process = process;
        this.source = source;
        this.shard = shard;
        this.control = control;
        this.outputDirectory = outputDirectory;
    }

    public ShardSummary runScenario() throws IOException {
        Scenario scenario = source.parseScenario();
        var population = new Population(scenario, WorldLayout.computeForBots(scenario));
        ShardCredentials credentials = control.fetchCredentials();
        Path certificatesFile = Files.writeString(
                Files.createDirectories(outputDirectory).resolve("ca.crt"), credentials.trustedCertificates());
        Path summaryFile = outputDirectory.resolve(ShardSummary.FILE_NAME);
        Files.deleteIfExists(summaryFile);
        clockOffsetNanos = control.measureClockOffsetNanos();
        ShardSummary summary;
        // The set-up edits are one more history, after those of the shards.
        try (ExecutorService historyThread =
                        Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("history-writer"));
                var history = new HistoryRecorder(
                        outputDirectory,
                        shard.index(),
                        shard.count() + 1,
                        credentials.tokensByPlayerId().size(),
                        this::getReferenceMillis,
                        Optional.of(process.terrainDigests()),
                        historyThread);
                var samples = new SampleLog(outputDirectory);
                var runtime = new ClientRuntime(
                        ShardCredentials.resolveAddresses(credentials.gateways()), certificatesFile, 1)) {
            ClientLoop loop = runtime.selectLoop();
            BotFleet fleet = callOnLoop(
                    loop,
                    () -> new BotFleet(
                            shard, population, loop, credentials, process.drivers(), history, samples::addSample));
            var _ = callOnLoop(loop, () -> TimeSlice.trySetDuration(TIME_SLICE));
            long loginStartMillis = getReferenceMillis();
            logIn(loop, fleet);
            summary = runPhases(loop, fleet, scenario.getDurationSeconds(), loginStartMillis);
        }
        Json.MAPPER.writeValue(summaryFile.toFile(), summary);
        return summary;
    }

    private void logIn(ClientLoop loop, BotFleet fleet) {
        loop.execute(() -> fleet.continueLogins(
                Math.ceilDiv(CONCURRENT_LOGINS_PER_GATEWAY * loop.getGatewayCount(), shard.count())));
        Supplier<Integer> incompleteCount = () -> callOnLoop(loop, fleet::countIncompleteLogins);
        for (int count = incompleteCount.get(); count > 0; count = incompleteCount.get()) {
            int previousCount = count;
            Polling.waitUntil(
                    () -> incompleteCount.get() < previousCount,
                    LOGIN_PROGRESS_TIMEOUT,
                    () -> "players have no session or an incomplete view: player_count=%d errors=%s"
                            .formatted(previousCount, callOnLoop(loop, fleet.getRecorder()::listErrors)));
        }
    }

    private ShardSummary runPhases(ClientLoop loop, BotFleet fleet, double durationSeconds, long loginStartMillis) {
        long loginEndMillis = getReferenceMillis();
        clockOffsetNanos = control.measureClockOffsetNanos();
        long offsetMeasurementNanos = System.nanoTime();
        long startUnixMillis = control.awaitStartUnixMillis();
        loop.execute(() -> fleet.scheduleRun(TimeUnit.MILLISECONDS.toNanos(startUnixMillis) - clockOffsetNanos));
        sleepUntil(startUnixMillis);
        Duration initialCpuTime = process.getCpuTimePerShard();
        double initialStealSeconds = StealTime.readSeconds();
        sleepUntil(startUnixMillis + (long) (durationSeconds * 1e3));
        double cpuCores = process.getCpuTimePerShard().minus(initialCpuTime).toMillis() / 1e3 / durationSeconds;
        double stealCores = (StealTime.readSeconds() - initialStealSeconds) / durationSeconds;
        control.awaitRepair();
        Consumer<String> onError =
                message -> loop.execute(() -> fleet.getRecorder().recordError(message));
        DrainWaiter.awaitDrain(
                timeout -> Polling.pollUntil(() -> callOnLoop(loop, fleet::isSettled), timeout),
                () -> callOnLoop(loop, fleet::countPendingEdits),
                onError);
        long drainEndMillis = getReferenceMillis();
        control.awaitDrain();
        double clockDriftRatio = (double) (control.measureClockOffsetNanos() - clockOffsetNanos)
                / (System.nanoTime() - offsetMeasurementNanos);
        double convergenceSeconds = ConvergenceWaiter.awaitConvergence(
                new FleetViewers(loop, fleet), this::getReferenceMillis, ReferenceClock::sleepFor, onError);
        var milestones = new ShardSummary.Milestones(
                (loginStartMillis - startUnixMillis) / 1e3,
                (loginEndMillis - startUnixMillis) / 1e3,
                (drainEndMillis - startUnixMillis) / 1e3,
                convergenceSeconds);
        String hostName = findHostName();
        return callOnLoop(loop, () -> {
            fleet.logOutBots(true);
            SampleRecorder recorder = fleet.getRecorder();
            return new ShardSummary(
                    source,
                    shard.index(),
                    shard.count(),
                    hostName,
                    startUnixMillis,
                    control.hasReferenceClock() ? clockDriftRatio : null,
                    cpuCores,
                    stealCores,
                    recorder.listUnsupported(),
                    recorder.listErrors(),
                    recorder.getRejectionCounts(),
                    milestones);
        });
    }

    private long getReferenceMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() + clockOffsetNanos);
    }

    private void sleepUntil(long unixMillis) {
        ReferenceClock.sleepFor(Duration.ofMillis(unixMillis - getReferenceMillis()));
    }

    private static String findHostName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException exception) {
            // The message starts with the name that could not be resolved.
            return String.valueOf(exception.getMessage());
        }
    }

    private static <T> T callOnLoop(ClientLoop loop, Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute).join();
    }

    private record FleetViewers(ClientLoop loop, BotFleet fleet) implements ConvergenceWaiter.Viewers {
        @Override
        public boolean pollBlockChanges() {
            return callOnLoop(loop, fleet::pollBlockChanges);
        }

        @Override
        public boolean logOutCurrentViewers() {
            return callOnLoop(loop, () -> fleet.logOutBots(false));
        }
    }
}
