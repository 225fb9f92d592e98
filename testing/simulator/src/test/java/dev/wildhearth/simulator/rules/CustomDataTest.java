package dev.wildhearth.simulator.rules;

import static dev.wildhearth.simulator.CounterRule.BLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.CounterRule;
import dev.wildhearth.simulator.CounterRule.Command;
import dev.wildhearth.simulator.CounterRule.Counter;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers load a chunk's large custom data only when a rule uses it. All durations are simulated. */
class CustomDataTest {
    private static final int SMALL_BYTES = 4000;
    private static final int LARGE_BYTES = 50_000;

    private final List<ReadProtocol.Image> chunkReads = new ArrayList<>();
    private final List<List<Integer>> observedCounts = new ArrayList<>();
    private Duration chunkReadDelay = Duration.ZERO;
    private boolean skipsProbes;
    private CompletableFuture<Void> readBarrier = CompletableFuture.completedFuture(null);
    private TestCluster cluster;

    /** The scripted tests send each player's edits to the worker with the same index. */
    private List<PlayerClient> players;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64 << 20})
    void keepsEveryUpdateAcrossHandoversAndSizeChanges(int cacheBytes) {
        startCluster(cacheBytes);
        List<Integer> sizes = List.of(SMALL_BYTES, LARGE_BYTES, LARGE_BYTES, SMALL_BYTES, LARGE_BYTES);

        for (int index = 0; index < 15; index++) {
            incrementCounter(index % 3, 0, BLOCK);
            incrementCounter(index % 3, 0, sizes.get(index % sizes.size()));
        }
        cluster.restartAfterPowerLoss();

        assertThat(queryCounts(0, 0)).isEqualTo("[15, 15]");
        cluster.assertInvariantsHold();
    }

    @Test
    void neitherReadsNorAccountsForUnusedData() {
        startCluster();
        incrementCounter(0, 0, 1 << 20);
        chunkReads.clear();

        incrementCounter(1, 0, BLOCK);
        cluster.runMillis(200);

        assertThat(chunkReads).isNotEmpty().allMatch(read -> read.image().getByteCount() < LARGE_BYTES);
        assertThat(cluster.servers.sumMetric("worker_cache_bytes")).isBetween(1L, 1L << 19);
    }

    @Test
    void readsSmallDataWithItsChunk() {
        startCluster();
        incrementCounter(0, 0, SMALL_BYTES);
        cluster.runMillis(200);
        chunkReads.clear();

        incrementCounter(1, 0, SMALL_BYTES);

        assertThat(chunkReads).hasSize(1);
    }

    @Test
    void countsOmittedDataOnceTowardsContentLimit() {
        startCluster();
        int dataBytes = Resource.MAX_CONTENT_BYTES - 400;
        incrementCounter(0, 0, dataBytes);

        assertThat(installChest(1, 240).isSaved()).isTrue();
        assertThat(installChest(1, 241).reason()).contains("resource is full");
        incrementCounter(1, 0, dataBytes - 300);
        assertThat(installChest(1, 241).isSaved()).isTrue();
        assertThat(installChest(1, 242).reason()).contains("resource is full");
    }

    @Test
    void loadsDataOnceDuringContinuousBlockEdits() {
        startCluster();
        incrementCounter(0, 0, LARGE_BYTES);
        incrementCounter(1, 0, BLOCK);
        chunkReads.clear();
        chunkReadDelay = Duration.ofMillis(200);

        var query = players.get(0)
                .getSdk()
                .submitAsync(cluster.routeToWorker(1, createQuery(0).toAction()));
        for (int index = 0; index < 60; index++) {
            var _ = submitCommand(1, createIncrement(0, BLOCK));
            cluster.runMillis(10);
        }

        assertThat(query).isCompletedWithValueMatching(result -> result.reason().endsWith(", 1]"));
        assertThat(queryCounts(1, 0)).isEqualTo("[61, 1]");
        assertThat(chunkReads).hasSize(1);
    }

    @Test
    void keepsDataThatChangesDuringTerrainRead() {
        startCluster();
        incrementCounter(0, 0, SMALL_BYTES);
        chunkReadDelay = Duration.ofSeconds(1);
        CompletableFuture<EditResult> blockEdit = submitCommand(0, createIncrement(0, BLOCK));
        cluster.runMillis(600);

        cluster.saveEdit(
                players.get(1),
                cluster.routeToWorker(0, createIncrement(0, SMALL_BYTES).toAction()));

        assertThat(blockEdit).isNotDone();
        assertThat(queryCounts(0, 0)).isEqualTo("[1, 2]");
    }

    @Test
    void takesNoDataFromReadOfBlocks() {
        startCluster();
        incrementCounter(0, 0, LARGE_BYTES);
        assertThat(installChest(0, 240).isSaved()).isTrue();
        Action withdrawal = Actions.exchangeItems(Actions.createPosition(0, 240, 0), null, TestCluster.createStone(1));
        cluster.saveEdit(players.get(1), cluster.routeToWorker(1, withdrawal));
        chunkReads.clear();

        incrementCounter(1, 0, BLOCK);

        assertThat(chunkReads)
                .singleElement()
                .matches(read -> read.toResource().getContainers().isEmpty());
        incrementCounter(1, 0, LARGE_BYTES);
        assertThat(queryCounts(1, 0)).isEqualTo("[1, 2]");
    }

    @Test
    void usesContendedChunkWhoseTwoReadsExceedPinTimeout() {
        startCluster();
        incrementCounter(2, 0, LARGE_BYTES);
        cluster.runMillis(200);
        chunkReadDelay = Duration.ofMillis(1300);

        var results = List.of(
                submitCommand(0, createIncrement(0, LARGE_BYTES)), submitCommand(1, createIncrement(0, LARGE_BYTES)));
        cluster.runMillis(3000);

        assertThat(results).anyMatch(CompletableFuture::isDone);
        results.forEach(cluster::waitUntilSaved);
    }

    @Test
    void contendedDataThatNeverLoadsEndsNoSession() {
        startCluster();
        incrementCounter(2, 0, LARGE_BYTES);
        incrementCounter(0, 0, BLOCK);
        readBarrier = new CompletableFuture<>();

        var results = new ArrayList<CompletableFuture<EditResult>>();
        for (int index = 0; index < 12; index++) {
            Action action = cluster.routeToWorker(
                    index % 3 / 2, createIncrement(0, LARGE_BYTES).toAction());
            results.add(players.get(index % 3).getSdk().submitAsync(action));
            cluster.runMillis(1500);
        }

        assertThat(results).allMatch(result -> cluster.waitForResult(result).status() == EditResult.Status.EXPIRED);
        assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
    }

    @Test
    void readsNoOutdatedDataFromLaggingStore() {
        startCluster();
        int expectedCount = 0;
        for (NodeId storeId : cluster.servers.getNodeIds(Role.CHUNKSTORE)) {
            Fault lag = cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.COMMITLOG), List.of(storeId));
            incrementCounter(0, 0, LARGE_BYTES);
            incrementCounter(1, 0, BLOCK);
            expectedCount++;
            // After this time, the worker no longer avoids the store.
            cluster.runMillis(2100);

            assertThat(queryCounts(1, 0))
                    .isEqualTo(List.of(expectedCount, expectedCount).toString());
            lag.reversal().run();
            cluster.runMillis(3000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredHolderNeitherSavesNorRevealsSuccessorsData(boolean isQuery) {
        skipsProbes = true;
        startCluster(64 << 20);
        incrementCounter(1, 0, LARGE_BYTES);
        incrementCounter(0, 0, BLOCK);
        List<Counter> counters = createQuery(0).counters();
        PlayerClient successor = cluster.startClient(4, 1);
        cluster.waitUntil(successor.getSdk()::isConnected);
        var successorSave = new CompletableFuture<Void>();
        readBarrier = successorSave;
        CompletableFuture<EditResult> result = submitCommand(0, new Command(counters, isQuery));
        cluster.runMillis(30);
        readBarrier = CompletableFuture.completedFuture(null);

        // With a slow clock, no probes and an outdated gateway, only the successor's fence stops the first worker.
        cluster.getWorker(0).getMachine().getClock().setRate(0.1);
        Fault partition = cluster.links.blockBothWays(
                List.of(TestCluster.getWorkerId(0), new NodeId(Role.GATEWAY, 0)),
                cluster.servers.getNodeIds(Role.LOCK));
        cluster.saveEdit(successor, cluster.routeToWorker(1, new Command(counters, false).toAction()));
        successorSave.complete(null);
        cluster.waitUntil(() -> cluster.servers.sumMetric("worker_refused_batches_total") > 0);

        assertThat(observedCounts).contains(List.of(1, 2));
        assertThat(result).isNotDone();
        cluster.getWorker(0).getMachine().getClock().setRate(1);
        partition.reversal().run();
        assertThat(cluster.waitForResult(result).reason()).isEqualTo(isQuery ? "[2, 2]" : "");
        assertThat(queryCounts(1, 0)).isEqualTo(isQuery ? "[2, 2]" : "[3, 3]");
    }

    @Test
    void keepsTerrainInCacheThatCustomDataFills() {
        startCluster(8 * LARGE_BYTES);
        // The logins have read the terrain of the spawn.
        chunkReads.clear();

        for (int chunkIndex = 1; chunkIndex < 40; chunkIndex++) {
            incrementCounter(0, 0, BLOCK);
            incrementCounter(0, chunkIndex, LARGE_BYTES);
            cluster.runMillis(100);
        }

        assertThat(chunkReads.stream()
                        .filter(read -> read.image().terrain().length > 0)
                        .count())
                .isOne();
        assertThat(cluster.getWorker(0).getMachine().getMetrics().getValue("worker_cache_bytes"))
                .isLessThanOrEqualTo(8 * LARGE_BYTES);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void countsEverySavedUpdateUnderRandomFaults(long seed) {
        var simulation = new Simulation(seed);
        var choices = new Choices(simulation.getRandom());
        startCluster(simulation, SimulationSettings.drawSettings(choices));
        List<Position> anchors = cluster.servers.getNodeIds(Role.WORKER).stream()
                .flatMap(workerId -> cluster.findOwnedPosition(workerId).stream())
                .toList();
        var history = new ArrayList<Submission>();
        var faults = new FaultSchedule(cluster.servers);

        faults.startFaults();
        for (int index = 0; index < 200; index++) {
            int chunkIndex = choices.random().nextInt(4);
            List<Counter> counters = IntStream.range(0, choices.random().nextInt(1, 3))
                    .mapToObj(offset -> new Counter(
                            (chunkIndex + offset) % 4, choices.drawElement(List.of(BLOCK, BLOCK, 4, 5000, 9000))))
                    .toList();
            submitRecorded(
                    history,
                    choices.drawElement(players),
                    new Command(counters, choices.drawEvent(0.3)),
                    choices.drawElement(anchors));
            simulation.runFor(choices.drawDuration(1, 100));
        }
        faults.stopFaults();
        history.forEach(submission -> cluster.waitForResult(submission.result));
        cluster.servers.waitUntilServing();
        for (int chunkIndex = 0; chunkIndex < 4; chunkIndex++) {
            submitRecorded(history, players.getFirst(), createQuery(chunkIndex), anchors.getFirst());
            cluster.waitForResult(history.getLast().result);
        }

        assertThat(history).noneMatch(submission -> submission.hasStatus(EditResult.Status.UNKNOWN));
        assertThat(history)
                .filteredOn(submission -> submission.hasStatus(EditResult.Status.REJECTED))
                .isNotEmpty()
                .allSatisfy(query -> checkQuery(query, history));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("simulator.seedCount", 8));
    }

    /** Each count includes the updates that were saved before the query, and none that was submitted after it. */
    private static void checkQuery(Submission query, List<Submission> history) {
        String reason = query.result.join().reason();
        assertThat(reason).matches("\\[[\\d, ]+]");
        String[] counts = reason.substring(1, reason.length() - 1).split(", ", -1);
        for (int index = 0; index < counts.length; index++) {
            Counter counter = query.command.counters().get(index);
            List<Submission> updates = history.stream()
                    .filter(update -> update.hasIncremented(counter))
                    .toList();
            assertThat(Long.parseLong(counts[index]))
                    .as("%s", counter)
                    .isBetween(
                            updates.stream()
                                    .filter(update -> update.endNanos < query.startNanos)
                                    .count(),
                            updates.stream()
                                    .filter(update -> update.startNanos < query.endNanos)
                                    .count());
        }
    }

    private void submitRecorded(List<Submission> history, PlayerClient player, Command command, Position anchor) {
        var action = new Action(CounterRule.ACTION_ID, command.toAction().payload(), anchor);
        history.add(new Submission(command, player.getSdk().submitAsync(action), cluster.simulation));
    }

    private static Command createIncrement(int chunkIndex, int dataBytes) {
        return new Command(List.of(new Counter(chunkIndex, dataBytes)), false);
    }

    private static Command createQuery(int chunkIndex) {
        return new Command(List.of(new Counter(chunkIndex, BLOCK), new Counter(chunkIndex, LARGE_BYTES)), true);
    }

    private CompletableFuture<EditResult> submitCommand(int workerIndex, Command command) {
        return players.get(workerIndex).getSdk().submitAsync(cluster.routeToWorker(workerIndex, command.toAction()));
    }

    private void incrementCounter(int workerIndex, int chunkIndex, int dataBytes) {
        cluster.waitUntilSaved(submitCommand(workerIndex, createIncrement(chunkIndex, dataBytes)));
    }

    /** Returns the count in the block, then that in the custom data. */
    private String queryCounts(int workerIndex, int chunkIndex) {
        return cluster.waitForResult(submitCommand(workerIndex, createQuery(chunkIndex)))
                .reason();
    }

    private EditResult installChest(int workerIndex, int y) {
        Action action = cluster.routeToWorker(workerIndex, Town.installChest(Actions.createPosition(0, y, 0), 1, 0));
        return cluster.waitForResult(players.get(workerIndex).getSdk().submitAsync(action));
    }

    private void startCluster() {
        startCluster(new Simulation(1), SimulationSettings.DEFAULTS);
    }

    private void startCluster(long cacheBytes) {
        WorkerSettings defaults = SimulationSettings.DEFAULTS.worker();
        var worker = new WorkerSettings(
                defaults.partitionCheck(),
                defaults.execution(),
                defaults.batchInterval(),
                defaults.editDeadline(),
                defaults.idleLeaseTimeout(),
                defaults.maxQueuedRequests(),
                cacheBytes,
                SimulationSettings.DEFAULTS.worker().limits());
        startCluster(new Simulation(1), SimulationSettings.DEFAULTS.withWorker(worker));
    }

    private void startCluster(Simulation simulation, SimulationSettings settings) {
        cluster = new TestCluster(simulation, settings, CounterAssembly::new);
        players = LongStream.rangeClosed(1, 3).mapToObj(cluster::logIn).toList();
    }

    private static final class Submission {
        final Command command;
        final CompletableFuture<EditResult> result;
        final long startNanos;
        long endNanos;

        Submission(Command command, CompletableFuture<EditResult> result, Simulation simulation) {
            this.command = command;
            this.result = result.whenComplete((_, _) -> endNanos = simulation.getNowNanos());
            startNanos = simulation.getNowNanos();
        }

        boolean hasStatus(EditResult.Status status) {
            return result.join().status() == status;
        }

        boolean hasIncremented(Counter counter) {
            return hasStatus(EditResult.Status.SAVED)
                    && command.counters().stream()
                            .anyMatch(other -> other.chunkIndex() == counter.chunkIndex()
                                    && (other.dataBytes() == BLOCK) == (counter.dataBytes() == BLOCK));
        }
    }

    /** Adds {@link CounterRule} and a {@link RecordingReader} to each worker. */
    private final class CounterAssembly extends ServerAssembly {
        CounterAssembly(NodeContext context, WorldSettings world) {
            super(context, world);
        }

        @Override
        public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
            var rule = new CounterRule(observedCounts::add);
            return super.createWorker(
                    settings,
                    lock,
                    new RuleRegistry(List.<GamePlugin>of(
                            new WildhearthPlugin(), registry -> registry.addAction(CounterRule.ACTION_ID, rule))));
        }

        @Override
        protected WorkerClients createWorkerClients() {
            WorkerClients clients = super.createWorkerClients();
            return new WorkerClients(
                    clients.lockSessionFactory()
                            .andThen(session -> skipsProbes
                                    ? Proxies.replaceMethod(LockSession.class, session, "sendProbe", _ -> 0L)
                                    : session),
                    clients.commitStreamFactory(),
                    new RecordingReader(context, clients.resourceReader()),
                    clients.machineIndex(),
                    clients.placement());
        }
    }

    /** Records the reads of chunks. Each waits for {@link #readBarrier}, and takes {@link #chunkReadDelay} longer. */
    private final class RecordingReader implements ResourceReader {
        private final NodeContext context;
        private final ResourceReader reader;

        RecordingReader(NodeContext context, ResourceReader reader) {
            this.context = context;
            this.reader = reader;
        }

        @Override
        public Runnable readImage(
                ReadProtocol.ReadResource query, long minPosition, Consumer<ReadProtocol.Image> callback) {
            if (!query.resourceId().isChunk()) {
                return reader.readImage(query, minPosition, callback);
            }
            Duration delay = chunkReadDelay.dividedBy(2);
            Runnable read = () -> reader.readImage(query, minPosition, image -> {
                chunkReads.add(image);
                context.loop().schedule(delay, () -> callback.accept(image));
            });
            var _ = readBarrier.thenRun(() -> context.loop().schedule(delay, read));
            return () -> {};
        }

        @Override
        public boolean isConnected() {
            return reader.isConnected();
        }
    }
}
