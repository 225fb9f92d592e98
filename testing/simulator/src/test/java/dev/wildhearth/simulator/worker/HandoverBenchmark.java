package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.createStone;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Measures lease handovers between 60 production workers in simulated time. Callbacks take no time and the network has no
 * queues, so the results count round trips, fsyncs and timers only. See journal/design/handover.md.
 *
 * <p>Arguments: the seed; the mean delay from an offer to its acceptance in milliseconds; the number of gateways in
 * use, 1 or 2. With one, every worker gets its edits from one gateway, as with regions.
 */
public final class HandoverBenchmark {
    private static final int WORKER_COUNT = 60;
    private static final int SIDE_AREAS = 32;
    private static final int TRADER_COUNT = 2000;
    private static final double PLAYER_EDITS_PER_SECOND = 2;

    /** Gives the 400 offers per second of scenarios/standard.yaml. */
    private static final double OFFER_FRACTION = 0.1;

    /** These players never trade. They keep each worker's batch timer running. */
    private static final int BACKGROUND_PLAYER_COUNT = 1024;

    private static final double BACKGROUND_EDITS_PER_SECOND = 16;

    /** These players walk in straight lines, and edit the chunk in which they are. */
    private static final int EXPLORER_COUNT = 300;

    private static final double EXPLORER_BLOCKS_PER_SECOND = 5.6;
    private static final Duration MEASURED_DURATION = Duration.ofSeconds(6);

    private enum EditClass {
        OFFER,
        ACCEPTANCE,
        TRADER_BLOCK_EDIT,
        EXPLORER_BLOCK_EDIT,
        BACKGROUND_BLOCK_EDIT
    }

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Duration acceptanceDelay;
    private final int gatewayCount;
    private final List<Player> players = new ArrayList<>();
    private final Map<EditClass, LongArrayList> latenciesByClass = new EnumMap<>(EditClass.class);
    private boolean isMeasuring;
    private long unsavedCount;

    private HandoverBenchmark(long seed, Duration acceptanceDelay, int gatewayCount) {
        this.gatewayCount = gatewayCount;
        this.acceptanceDelay = acceptanceDelay;
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        cluster = new SimulatedCluster(simulation, createSettings(), ServerAssembly::new);
    }

    public static void main(String[] arguments) {
        new HandoverBenchmark(
                        Long.parseLong(arguments[0]),
                        Duration.ofMillis(Long.parseLong(arguments[1])),
                        Integer.parseInt(arguments[2]))
                .runBenchmark();
    }

    private static SimulationSettings createSettings() {
        SimulationSettings defaults = SimulationSettings.DEFAULTS;
        return new SimulationSettings(
                defaults.replicaCount(),
                defaults.storeCount(),
                WORKER_COUNT,
                new WorldSettings(1, 1, SIDE_AREAS * AreaId.SIDE_CHUNKS, 16, 0, 1),
                defaults.consensus(),
                defaults.lock().withJournalBytes(0),
                defaults.commitLog(),
                defaults.chunkStore(),
                defaults.worker(),
                defaults.gateway());
    }

    private void runBenchmark() {
        simulation.getNetwork().setDelay(Duration.ofNanos(700_000), Duration.ofNanos(1_300_000));
        cluster.getNodes().forEach(node -> node.getMachine().getDisk().setSyncDelay(Duration.ofMillis(1)));
        try (var evidence = new RunEvidence(cluster)) {
            cluster.startNodes();
            simulation.runFor(Duration.ofSeconds(2));
            logInPlayers(evidence);
            players.forEach(Player::scheduleEdit);
            simulation.runFor(Duration.ofSeconds(2).plus(acceptanceDelay));
            long messageCount = simulation.getNetwork().getDeliveredMessageCount();
            isMeasuring = true;
            simulation.runFor(MEASURED_DURATION);
            isMeasuring = false;
            printResults(simulation.getNetwork().getDeliveredMessageCount() - messageCount);
        }
    }

    private void logInPlayers(RunEvidence evidence) {
        for (int index = 0; index < TRADER_COUNT + BACKGROUND_PLAYER_COUNT + EXPLORER_COUNT; index++) {
            ClientSettings settings =
                    ClientSettings.DEFAULTS.withoutViews().withInitialGatewayIndex(random.nextInt(gatewayCount));
            players.add(
                    new Player(index, new PlayerClient(cluster, evidence.getHistory(), index + 1, settings, false)));
            simulation.runFor(Duration.ofMillis(1));
        }
        cluster.waitUntil(() -> players.stream().allMatch(player -> player.sdk.isConnected()), () -> "logins failed");
        for (Player player : players) {
            player.sdk.moveTo(player.position);
            player.sdk.submit(Actions.grantItems(List.of(createStone(500)), 0, 0), _ -> {});
            player.editBlock();
        }
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void printResults(long messageCount) {
        latenciesByClass.forEach((editClass, latencies) -> {
            latencies.sort(null);
            System.out.printf(
                    "class=%s count=%d p50_ms=%.1f p90_ms=%.1f p99_ms=%.1f%n",
                    editClass,
                    latencies.size(),
                    latencies.getLong(latencies.size() / 2) / 1e6,
                    latencies.getLong(latencies.size() * 9 / 10) / 1e6,
                    latencies.getLong(latencies.size() * 99 / 100) / 1e6);
        });
        long editCount =
                latenciesByClass.values().stream().mapToLong(List::size).sum();
        System.out.printf(
                "messages_per_edit=%.3f unsaved_count=%d refused_batch_count=%d%n",
                (double) messageCount / editCount, unsavedCount, cluster.sumMetric("worker_refused_batches_total"));
    }

    /** Edits one block of a chunk that no other player uses, and trades with distant players. */
    private final class Player {
        private final WildhearthClient sdk;
        private final Position position;
        private final boolean isTrader;
        private final boolean isExplorer;
        private final double headingRadians = random.nextDouble(2 * Math.PI);
        private boolean isBlockPlaced;

        Player(int index, PlayerClient client) {
            sdk = client.getSdk();
            isTrader = index < TRADER_COUNT;
            isExplorer = index >= TRADER_COUNT + BACKGROUND_PLAYER_COUNT;
            int areaIndex = index % (SIDE_AREAS * SIDE_AREAS);
            int chunkX = areaIndex % SIDE_AREAS * AreaId.SIDE_CHUNKS + 1 + index / (SIDE_AREAS * SIDE_AREAS);
            int chunkZ = areaIndex / SIDE_AREAS * AreaId.SIDE_CHUNKS + 1;
            if (isExplorer) {
                chunkX = random.nextInt(AreaId.SIDE_CHUNKS * 2, AreaId.SIDE_CHUNKS * (SIDE_AREAS - 2));
                chunkZ = random.nextInt(AreaId.SIDE_CHUNKS * 2, AreaId.SIDE_CHUNKS * (SIDE_AREAS - 2));
            }
            position = Actions.createPosition(
                    chunkX * BlockPosition.CHUNK_SIDE + 8, Town.BUILDING_HEIGHT, chunkZ * BlockPosition.CHUNK_SIDE + 8);
        }

        void scheduleEdit() {
            double editsPerSecond = isTrader || isExplorer ? PLAYER_EDITS_PER_SECOND : BACKGROUND_EDITS_PER_SECOND;
            simulation.schedule(Duration.ofNanos((long) (random.nextExponential() * 1e9 / editsPerSecond)), () -> {
                if (isTrader && random.nextDouble() < OFFER_FRACTION) {
                    offerTrade();
                } else {
                    editBlock();
                }
                scheduleEdit();
            });
        }

        void editBlock() {
            if (isExplorer) {
                exploreChunk();
                return;
            }
            Action action =
                    isBlockPlaced ? Actions.breakBlock(position) : Actions.placeBlock(position, NaturalBlocks.STONE);
            isBlockPlaced = !isBlockPlaced;
            submitEdit(isTrader ? EditClass.TRADER_BLOCK_EDIT : EditClass.BACKGROUND_BLOCK_EDIT, action, _ -> {});
        }

        private void exploreChunk() {
            double distanceBlocks = EXPLORER_BLOCKS_PER_SECOND * simulation.getNowNanos() / 1e9;
            Position target = Actions.createPosition(
                    position.getX() + (int) (distanceBlocks * Math.cos(headingRadians)),
                    Town.BUILDING_HEIGHT + 1,
                    position.getZ() + (int) (distanceBlocks * Math.sin(headingRadians)));
            sdk.moveTo(target);
            submitEdit(EditClass.EXPLORER_BLOCK_EDIT, Actions.triggerExplosion(List.of(target), 1), _ -> {});
        }

        private void offerTrade() {
            int ownIndex = (int) sdk.getPlayerId() - 1;
            Player recipient = players.get((ownIndex + random.nextInt(1, TRADER_COUNT)) % TRADER_COUNT);
            var items = List.of(createStone(1));
            submitEdit(
                    EditClass.OFFER,
                    Actions.offerTrade(recipient.sdk.getPlayerId(), items, items),
                    offer -> simulation.schedule(
                            Duration.ofNanos((long) (acceptanceDelay.toNanos() * random.nextDouble(0.5, 1.5))),
                            () -> recipient.submitEdit(
                                    EditClass.ACCEPTANCE,
                                    Actions.acceptTrade(sdk.getPlayerId(), offer.sequenceNumber()),
                                    _ -> {})));
        }

        private void submitEdit(EditClass editClass, Action action, Consumer<EditResult> onResult) {
            long startNanos = simulation.getNowNanos();
            sdk.submit(action, result -> {
                if (isMeasuring) {
                    unsavedCount += result.isSaved() ? 0 : 1;
                    latenciesByClass
                            .computeIfAbsent(editClass, _ -> new LongArrayList())
                            .add(simulation.getNowNanos() - startNanos);
                }
                onResult.accept(result);
            });
        }
    }
}
