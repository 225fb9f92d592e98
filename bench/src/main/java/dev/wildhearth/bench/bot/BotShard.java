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
import dev.wildhearth.evidence.DigestCache;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.launcher.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs one shard's players through a scenario on one event loop, and writes its history, samples and summary. */
public final class BotShard {
    private static final Duration LOGIN_PROGRESS_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(40);

    /** The time that viewers get to receive the last edits of all shards. */
    private static final Duration CONVERGENCE_DELAY = Duration.ofSeconds(3);

    private final ScenarioSource source;
    private final ShardId shard;
    private final ShardControl control;
    private final Path outputDirectory;
    private final Optional<DigestCache> sharedDigests;

    private volatile long clockOffsetNanos;

    public BotShard(
            ScenarioSource source,
            ShardId shard,
            ShardControl control,
            Path outputDirectory,
            Optional<DigestCache> sharedDigests) {
        this.sharedDigests = sharedDigests;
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
        try (var history = new HistoryRecorder(
                        outputDirectory,
                        shard.index(),
                        shard.count() + 1,
                        credentials.tokensByPlayerId().size(),
                        this::getReferenceMillis,
                        sharedDigests);
                var samples = new SampleLog(outputDirectory);
                var runtime = new ClientRuntime(
                        ShardCredentials.resolveAddresses(credentials.gateways()), certificatesFile, 1)) {
            ClientLoop loop = runtime.selectLoop();
            BotFleet fleet = callOnLoop(
                    loop,
                    () -> new BotFleet(population, loop, credentials.tokensByPlayerId(), history, samples::addSample));
            logIn(loop, fleet);
            summary = runPhases(loop, fleet, scenario.getDurationSeconds());
        }
        Json.MAPPER.writeValue(summaryFile.toFile(), summary);
        return summary;
    }

    private static void logIn(ClientLoop loop, BotFleet fleet) {
        loop.execute(fleet::continueLogins);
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

    private ShardSummary runPhases(ClientLoop loop, BotFleet fleet, double durationSeconds) {
        clockOffsetNanos = control.measureClockOffsetNanos();
        long offsetMeasurementNanos = System.nanoTime();
        long startUnixMillis = control.awaitStartUnixMillis();
        loop.execute(() -> fleet.scheduleRun(TimeUnit.MILLISECONDS.toNanos(startUnixMillis) - clockOffsetNanos));
        sleepUntil(startUnixMillis);
        Duration initialCpuTime = getCpuTime();
        sleepUntil(startUnixMillis + (long) (durationSeconds * 1e3));
        double cpuCores = getCpuTime().minus(initialCpuTime).toMillis() / 1e3 / durationSeconds;
        control.awaitRepair();
        if (!Polling.pollUntil(() -> callOnLoop(loop, fleet::isSettled), DRAIN_TIMEOUT)) {
            loop.execute(() -> fleet.getRecorder()
                    .recordError("players were offline or had pending edits or incomplete views at the end: timeout_s="
                            + DRAIN_TIMEOUT.toSeconds()));
        }
        control.awaitDrain();
        double clockDriftRatio = (double) (control.measureClockOffsetNanos() - clockOffsetNanos)
                / (System.nanoTime() - offsetMeasurementNanos);
        ReferenceClock.sleepFor(CONVERGENCE_DELAY);
        String hostName = findHostName();
        return callOnLoop(loop, () -> {
            fleet.logOut();
            SampleRecorder recorder = fleet.getRecorder();
            return new ShardSummary(
                    source,
                    shard.index(),
                    shard.count(),
                    hostName,
                    startUnixMillis,
                    control.hasReferenceClock() ? clockDriftRatio : null,
                    cpuCores,
                    recorder.listUnsupported(),
                    recorder.listErrors(),
                    recorder.getRejectionCounts());
        });
    }

    private long getReferenceMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() + clockOffsetNanos);
    }

    private void sleepUntil(long unixMillis) {
        ReferenceClock.sleepFor(Duration.ofMillis(unixMillis - getReferenceMillis()));
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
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
}
