package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.undo.Conflict;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines, entities and block updates that write in every tick, against budgets, slow stores, a stopped log and the audit trail. */
class StepLimitTest {
    private static final long AUDIT_BYTES = 1 << 20;
    private static final int MACHINE_RULE_ID = 7000;
    private static final int MOB = 1;
    private static final int CLOCK_BLOCK = 12_000;
    private static final int BURST_SECONDS = 20;
    private static final long OWNER_ID = ScriptedWorld.OWNER_ID;

    /** The kinds of steps. Those of players have the owner {@link #OWNER_ID}. */
    enum Kind {
        PLAYER_MACHINE,
        PLAYER_ENTITY,
        AREA_MACHINE,
        AREA_ENTITY,
        BLOCK_UPDATE
    }

    /** By the x coordinate of a machine, entity or block. */
    private final Map<Integer, Integer> stepCountsBySource = new HashMap<>();

    private BiConsumer<BlockPosition, Transaction> stepBody = (_, _) -> {};
    private int periodTicks = 1;
    private int phaseCount = 1;

    static Stream<Arguments> listKindsAndSizes() {
        return Arrays.stream(Kind.values())
                .flatMap(kind -> Stream.of(Arguments.of(kind, 250), Arguments.of(kind, 4000)));
    }

    @ParameterizedTest
    @MethodSource("listKindsAndSizes")
    void stepsShareTheirBudget(Kind kind, int valueBytes) {
        int costPerSecond = 16;
        int sourceCount = 8;
        int durationSeconds = 13;
        try (ScriptedWorld world = startWorld(createSettings(costPerSecond))) {
            startSources(world, kind, sourceCount);
            stepBody = createBlockDataWriter(valueBytes);
            long startBytes = countLogBytes(world);
            world.cluster.runMillis(5000);
            stepCountsBySource.clear();
            world.cluster.runMillis(1000L * durationSeconds - 5000);

            long budgetBytes = 1024L * costPerSecond * (BURST_SECONDS + durationSeconds);
            assertThat(countLogBytes(world) - startBytes).isBetween(budgetBytes * 3 / 4, budgetBytes * 5 / 4);
            assertThat(stepCountsBySource).as("no source starves").hasSize(sourceCount);
        }
    }

    /** No step is due in most ticks, and the budget suffices for a quarter of the due ones. */
    @ParameterizedTest
    @CsvSource({"PLAYER_MACHINE, 1", "PLAYER_MACHINE, 2", "PLAYER_ENTITY, 1"})
    void stepsWithAPeriodTakeTurns(Kind kind, int phaseCount) {
        int sourceCount = 32;
        periodTicks = 20;
        this.phaseCount = phaseCount;
        try (ScriptedWorld world = startWorld(createSettings(64))) {
            startSources(world, kind, sourceCount);
            stepBody = createBlockDataWriter(4000);
            world.cluster.runMillis(10_000);
            stepCountsBySource.clear();

            world.cluster.runMillis(15_000);

            assertThat(stepCountsBySource).as("no source starves").hasSize(sourceCount);
        }
    }

    /** A worker learns a machine's owner only in its first step. */
    @Test
    void machinesThatAreSetAgainMeetTheirOwnersBudget() {
        int playerCostPerSecond = 16;
        int durationSeconds = 10;
        periodTicks = 10;
        WorkerLimits limits = SimulationSettings.DEFAULTS.worker().limits();
        try (ScriptedWorld world = startWorld(TestCluster.createSettings(
                1,
                new WorkerLimits(
                        limits.editBytes(),
                        limits.machineCount(),
                        playerCostPerSecond,
                        1 << 20,
                        1 << 20,
                        limits.quotas())))) {
            startSources(world, Kind.PLAYER_MACHINE, 4);
            stepBody = createBlockDataWriter(20_000);
            long startBytes = countLogBytes(world);

            for (int index = 1; index <= 2 * durationSeconds; index++) {
                int phaseTicks = index % periodTicks;
                world.saveEdit(
                        OWNER_ID,
                        transaction -> IntStream.range(0, 4)
                                .forEach(sourceIndex -> transaction.setMachine(
                                        ScriptedWorld.createPosition(3 * sourceIndex), createMachine(phaseTicks))));
                world.cluster.runMillis(500);
            }

            long budgetBytes = 1024L * playerCostPerSecond * (BURST_SECONDS + durationSeconds);
            assertThat(countLogBytes(world) - startBytes).isBetween(budgetBytes / 2, budgetBytes * 5 / 4);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"AREA_MACHINE", "AREA_ENTITY", "BLOCK_UPDATE"})
    void stepsYieldToSlowStores(Kind kind) {
        int sourceCount = 32;
        try (ScriptedWorld world = startWorld(createSettings(1 << 20))) {
            TestCluster cluster = world.cluster;
            startSources(world, kind, sourceCount);
            setStoreCosts(cluster, CpuCosts.MEASURED.scale(10));
            stepBody = createBlockDataWriter(8000);
            cluster.runMillis(8000);
            stepCountsBySource.clear();

            for (long playerId = 20; playerId < 26; playerId++) {
                long newPlayerId = playerId;
                assertThat(cluster.measureDuration(() -> cluster.logIn(newPlayerId)))
                        .isLessThan(Duration.ofSeconds(1));
                cluster.runMillis(700);
            }
            assertThat(stepCountsBySource).as("no source starves").hasSize(sourceCount);

            setStoreCosts(cluster, CpuCosts.FREE);
            cluster.runMillis(2000);
            stepCountsBySource.clear();
            cluster.runMillis(1000);
            assertThat(stepCountsBySource.values()).hasSize(sourceCount).allMatch(count -> count >= 19);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"AREA_MACHINE", "AREA_ENTITY", "BLOCK_UPDATE"})
    void stepsWaitWhileTheLogIsDown(Kind kind) {
        try (ScriptedWorld world = startWorld(SimulationSettings.DEFAULTS)) {
            TestCluster cluster = world.cluster;
            startSources(world, kind, 4);
            stepBody = createBlockDataWriter(2);
            cluster.runMillis(500);
            List<ClusterNode> stoppedReplicas =
                    cluster.servers.getNodes(Role.COMMITLOG).subList(0, 2);
            stoppedReplicas.forEach(ClusterNode::crashProcess);
            cluster.runMillis(1000);
            stepCountsBySource.clear();
            cluster.runMillis(3000);
            assertThat(stepCountsBySource).isEmpty();

            stoppedReplicas.forEach(ClusterNode::ensureRunning);
            cluster.waitUntil(() -> stepCountsBySource.size() == 4);
        }
    }

    /** Steps change "overwritten" and restore its value, so only their write versions protect it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredStepsBlockOnlyTheUndoOfKeysThatTheyWrote(boolean isNamedRecord) {
        Function<Transaction, CustomData> getData = transaction -> isNamedRecord
                ? transaction.getOrCreateRecord("bank").getData()
                : transaction.getPlayerData(ScriptedWorld.HOLDER_ID);
        BiFunction<String, Integer, Consumer<Transaction>> createWriter =
                (key, value) -> transaction -> getData.apply(transaction).setValue(key, new byte[] {value.byteValue()});
        List<String> keys = List.of("untouched", "writtenBefore", "overwritten");
        try (ScriptedWorld world = startWorld(createSmallAuditSettings())) {
            startSources(world, Kind.AREA_MACHINE, 4);
            // This exhausts the credit for steps in the players' chain.
            runSteps(
                    world,
                    AUDIT_BYTES / 2,
                    (_, transaction) ->
                            getData.apply(transaction).setValue("writtenBefore", createValue(transaction, 4000)));
            keys.forEach(key -> world.saveEdit(ScriptedWorld.ADMIN_ID, createWriter.apply(key, 100)::accept));
            world.startSelection();
            keys.forEach(key -> world.saveEdit(ScriptedWorld.THIEF_ID, createWriter.apply(key, 1)::accept));
            runSteps(
                    world,
                    AUDIT_BYTES / 8,
                    (_, transaction) -> getData.apply(transaction).setValue("other", createValue(transaction, 4000)));
            for (int value : List.of(2, 1)) {
                runSteps(
                        world,
                        1,
                        (_, transaction) ->
                                createWriter.apply("overwritten", value).accept(transaction));
            }
            runSteps(world, 2 * AUDIT_BYTES, createBlockDataWriter(4000));

            UndoReport report = world.revertThief();

            assertThat(world.<List<Integer>>runQuery(transaction -> keys.stream()
                            .map(key -> (int) getData.apply(transaction).getValue(key)[0])
                            .toList()))
                    .containsExactly(100, 100, 1);
            assertThat(report.conflicts())
                    .extracting(UndoReport.ConflictTotal::kind)
                    .containsExactly(Conflict.Kind.NOT_RECORDED);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"chunk", "player", "record"})
    void stepsEvictNoPlayersEdit(String target) {
        try (ScriptedWorld world = startWorld(createSmallAuditSettings())) {
            BlockPosition chest = world.createChest(200, ScriptedWorld.GOLD, 20);
            world.startSelection();
            world.withdrawItems(ScriptedWorld.THIEF_ID, chest, ScriptedWorld.GOLD, 20);
            startSources(world, Kind.AREA_MACHINE, 4);
            stepBody = (position, transaction) -> (switch (target) {
                        case "chunk" -> transaction.getChunkData(position);
                        case "player" -> transaction.getPlayerData(100 + position.x());
                        default ->
                            transaction
                                    .findRecord("scores" + position.x())
                                    .orElseGet(() -> transaction.createRecord("scores" + position.x()))
                                    .getData();
                    })
                    .setValue("key", createValue(transaction, 4000));
            long startBytes = countLogBytes(world);
            world.cluster.waitUntil(() -> countLogBytes(world) - startBytes > 4 * AUDIT_BYTES);
            stepBody = (_, _) -> {};
            world.cluster.runMillis(2000);

            world.revertThief();

            assertThat(world.countItems(chest, ScriptedWorld.GOLD)).isEqualTo(20);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMITLOG", "CHUNKSTORE"})
    void oneNodesPauseSkipsNoStepOnceCommitsResume(Role role) {
        int sourceCount = 40;
        try (ScriptedWorld world = startWorld(SimulationSettings.DEFAULTS)) {
            TestCluster cluster = world.cluster;
            startSources(world, Kind.AREA_MACHINE, sourceCount);
            stepBody = createBlockDataWriter(2);
            for (ClusterNode node : cluster.servers.getNodes(role)) {
                cluster.runMillis(1023);
                node.pauseProcess();
                cluster.runMillis(100);
                stepCountsBySource.clear();
                cluster.waitUntil(() -> !stepCountsBySource.isEmpty());
                cluster.runMillis(1000);

                assertThat(stepCountsBySource.values()).hasSize(sourceCount).allMatch(count -> count >= 20);
                node.ensureRunning();
            }
        }
    }

    @Test
    void smallStepsInLargeChunksFormSeveralBatches() {
        int chunkCount = 8;
        try (ScriptedWorld world = startWorld(createSettings(1 << 20))) {
            for (int index = 0; index < chunkCount; index++) {
                BlockPosition position = ScriptedWorld.createPosition(16 * index);
                world.saveEdit(ScriptedWorld.ADMIN_ID, transaction -> {
                    transaction.getBlockData(position).setValue("large", new byte[7 << 19]);
                    transaction.setMachine(position, createMachine(0));
                });
            }
            world.cluster.waitUntil(() -> stepCountsBySource.size() == chunkCount);
            long startPosition = world.fetchLogPosition();
            stepBody = createBlockDataWriter(2);
            world.cluster.runMillis(300);

            var deltaCountsByPosition = new HashMap<Long, Integer>();
            NodeContext admin = world.cluster.servers.startClientHost();
            var stores =
                    new StoreAdminClient(admin, SimulationSettings.DEFAULTS.world(), new PartitionViewClient(admin));
            world.cluster.waitUntil(stores.scanAuditTrail(
                    AuditQuery.ofPositions(startPosition, world.fetchLogPosition()),
                    (_, record) -> deltaCountsByPosition.merge(
                            record.position(), record.decodeDeltas().size(), Integer::sum))::isDone);
            assertThat(deltaCountsByPosition.values()).isNotEmpty().allMatch(count -> count <= 5);
        }
    }

    @Test
    void onlyTheAreasOwnerKeepsRunningBlockUpdates() {
        try (ScriptedWorld world = startWorld(SimulationSettings.DEFAULTS)) {
            TestCluster cluster = world.cluster;
            // A handover then takes longer than a tick, so each worker finds due updates.
            cluster.simulation.getNetwork().setZoneRoundTrip(Duration.ofMillis(40));
            for (int index = 0; index < SimulationSettings.DEFAULTS.workerCount(); index++) {
                BlockPosition position = ScriptedWorld.createPosition(2 * index);
                assertThat(world.runOnWorker(
                                index,
                                world.getClient(OWNER_ID),
                                transaction -> transaction.setBlock(position, CLOCK_BLOCK)))
                        .matches(EditResult::isSaved);
                cluster.runMillis(250);
            }
            cluster.runMillis(7000);
            stepCountsBySource.clear();
            long grantCount = cluster.servers.sumMetric("worker_lease_grants_total");
            cluster.runMillis(2000);

            assertThat(cluster.servers.sumMetric("worker_lease_grants_total")).isEqualTo(grantCount);
            assertThat(stepCountsBySource.values())
                    .hasSize(SimulationSettings.DEFAULTS.workerCount())
                    .allMatch(count -> count >= 39);
        }
    }

    private void runSteps(ScriptedWorld world, long logBytes, BiConsumer<BlockPosition, Transaction> body) {
        long startBytes = countLogBytes(world);
        stepBody = body;
        world.cluster.runMillis(200);
        world.cluster.waitUntil(() -> countLogBytes(world) - startBytes > logBytes);
        stepBody = (_, _) -> {};
        world.cluster.runMillis(2000);
    }

    private static SimulationSettings createSmallAuditSettings() {
        ChunkStoreSettings defaults = SimulationSettings.DEFAULTS.chunkStore();
        return SimulationSettings.DEFAULTS.withChunkStore(new ChunkStoreSettings(
                defaults.cacheBytes(),
                defaults.databaseMemoryBytes(),
                Duration.ofMillis(500),
                defaults.compactionBlockCount(),
                AUDIT_BYTES,
                defaults.auditRetention(),
                defaults.copyBytesPerSecond(),
                defaults.threadCount()));
    }

    private static SimulationSettings createSettings(int costPerSecond) {
        WorkerLimits limits = SimulationSettings.DEFAULTS.worker().limits();
        return TestCluster.createSettings(
                1,
                new WorkerLimits(
                        limits.editBytes(),
                        limits.machineCount(),
                        costPerSecond,
                        costPerSecond,
                        costPerSecond,
                        limits.quotas()));
    }

    private ScriptedWorld startWorld(SimulationSettings settings) {
        return new ScriptedWorld(settings, registry -> {
            registry.addMachine(
                    MACHINE_RULE_ID,
                    PluginAssembly.createRule(
                            (_, _) -> {}, (_, transaction) -> runStep(transaction.getMachinePosition(), transaction)));
            registry.addEntityRule(
                    MACHINE_RULE_ID + 1,
                    MOB,
                    periodTicks,
                    128,
                    (mob, transaction) -> runStep(mob.getBlockPosition(), transaction));
            registry.addBlockRule(MACHINE_RULE_ID + 2, Set.of(CLOCK_BLOCK), (position, transaction) -> {
                runStep(position, transaction);
                transaction.scheduleBlockUpdate(position, 1);
            });
        });
    }

    private void runStep(BlockPosition position, Transaction transaction) {
        stepBody.accept(position, transaction);
        stepCountsBySource.merge(position.x(), 1, Integer::sum);
    }

    /** The sources are in the first area, and the owner is near them. */
    private void startSources(ScriptedWorld world, Kind kind, int sourceCount) {
        world.getClient(OWNER_ID).getSdk().moveTo(Actions.createPosition(0, 240, 0));
        boolean hasOwner = kind == Kind.PLAYER_MACHINE || kind == Kind.PLAYER_ENTITY;
        world.saveEdit(hasOwner ? OWNER_ID : ScriptedWorld.ADMIN_ID, transaction -> {
            for (int index = 0; index < sourceCount; index++) {
                BlockPosition position = ScriptedWorld.createPosition(3 * index);
                switch (kind) {
                    case PLAYER_MACHINE, AREA_MACHINE ->
                        transaction.setMachine(position, createMachine(index % phaseCount));
                    case PLAYER_ENTITY, AREA_ENTITY -> transaction.spawnEntity(MOB, EntityPosition.ofBlock(position));
                    case BLOCK_UPDATE -> transaction.setBlock(position, CLOCK_BLOCK);
                }
            }
        });
        world.cluster.waitUntil(() -> stepCountsBySource.size() == sourceCount);
    }

    private Machine createMachine(int phaseTicks) {
        return new Machine(
                MACHINE_RULE_ID,
                "writer",
                new Machine.Schedule(periodTicks, phaseTicks),
                PluginAssembly.encodePayload(0));
    }

    private static BiConsumer<BlockPosition, Transaction> createBlockDataWriter(int valueBytes) {
        return (position, transaction) ->
                transaction.getBlockData(position).setValue("key", createValue(transaction, valueBytes));
    }

    private static byte[] createValue(Transaction transaction, int valueBytes) {
        byte[] value = new byte[valueBytes];
        new SplittableRandom(transaction.getCurrentTick()).nextBytes(value);
        return value;
    }

    private static void setStoreCosts(TestCluster cluster, CpuCosts costs) {
        cluster.servers
                .getNodes(Role.CHUNKSTORE)
                .forEach(node -> node.getMachine().setCpuCosts(costs));
    }

    private static long countLogBytes(ScriptedWorld world) {
        return world.cluster
                .findLeader(Role.COMMITLOG)
                .getMachine()
                .getMetrics()
                .getValue("log_accepted_bytes_total");
    }
}
