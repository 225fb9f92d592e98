package dev.wildhearth.lock.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.GatewayTable;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Players follow the plan at a limited rate, and report where they are. */
class GatewayPlannerTest {
    private static final int SLOT_COUNT = 600_000;
    private static final int MAX_MOVES_PER_SECOND = 60;
    private static final int TOWN_SLOT = 300_001;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<NodeId> listedGateways = new ArrayList<>();
    private final Set<NodeId> slowGateways = new HashSet<>();
    private final Set<NodeId> overloadedGateways = new HashSet<>();
    private final Set<NodeId> backloggedGateways = new HashSet<>();
    private final Set<NodeId> stoppedGateways = new HashSet<>();
    private final List<Integer> playerSlots = new ArrayList<>();
    private final List<NodeId> playerGateways = new ArrayList<>();
    private GatewayPlanner planner = new GatewayPlanner(GatewayPlan.EMPTY, slowGateways::contains, 0);
    private GatewayPlan plan = GatewayPlan.EMPTY;
    private WorkerTable workers;
    private Congestion congestion = Congestion.PERSISTENT;
    private int moveCount;
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"4, 60, 12000", "4, 3, 12000", "40, 240, 60000"})
    void balancesUnevenPlayersWithFewWorkersPerGatewayAndThenMovesNobody(
            int gatewayCount, int workerCount, int playerCount) {
        startCluster(gatewayCount, workerCount);
        addPlayers(playerCount * 3 / 4, () -> random.nextInt(SLOT_COUNT));
        addPlayers(playerCount / 4, () -> random.nextInt(SLOT_COUNT / 4));
        runSeconds(90);

        assertThat(listedGateways).allSatisfy(gateway -> {
            assertThat(countPlayers(gateway)).isCloseTo(playerCount / gatewayCount, withinPercentage(20));
            assertThat(IntStream.range(0, playerCount)
                            .filter(index -> playerGateways.get(index).equals(gateway))
                            .mapToLong(
                                    index -> workers.computeGatewayKey(playerSlots.get(index)) / AreaCurve.SLOT_COUNT)
                            .distinct()
                            .count())
                    .isLessThanOrEqualTo(2L * workerCount / gatewayCount + 2);
        });
        moveCount = 0;
        planner = new GatewayPlanner(plan, slowGateways::contains, nowNanos);
        runSeconds(20);
        assertThat(moveCount).as("also under a new leader").isZero();
    }

    @Test
    void keepsGatewaysNearMeanWhileAllPlayersAreInOneRegion() {
        startCluster(4, 60);
        addPlayers(12_000, () -> random.nextInt(SLOT_COUNT / 5));

        for (int second = 0; second < 90; second++) {
            runSeconds(1);
            assertThat(listedGateways).allMatch(gateway -> countPlayers(gateway) < 3300);
        }
        moveCount = 0;
        runSeconds(10);
        assertThat(moveCount).isZero();
    }

    @Test
    void spreadsCrowdOverSeveralGatewaysThatThenTakeFewerOthers() {
        startCluster(12, 60);
        addPlayers(800, () -> TOWN_SLOT);
        addPlayers(12_000, () -> random.nextInt(SLOT_COUNT));
        runSeconds(40);

        Map<NodeId, Long> crowdCounts = playerGateways.subList(0, 800).stream()
                .collect(Collectors.groupingBy(gateway -> gateway, Collectors.counting()));
        assertThat(crowdCounts).hasSizeBetween(4, 6).allSatisfy((gateway, count) -> {
            assertThat(count).isBetween(100L, 250L);
            assertThat(countPlayers(gateway)).isLessThan(12_800 / 12);
        });
    }

    @Test
    void fillsRestartedAndAddedGatewayGradually() {
        startBusyCluster();
        NodeId restarted = listedGateways.getFirst();
        stoppedGateways.add(restarted);
        planner.removeGateway(restarted);
        playerGateways.replaceAll(
                gateway -> gateway.equals(restarted) ? listedGateways.get(random.nextInt(1, 4)) : gateway);
        runSeconds(10);
        assertThat(moveCount).as("moves while it is down").isZero();

        stoppedGateways.clear();
        assertFillsGradually(restarted, 2700);
        listedGateways.add(new NodeId(Role.GATEWAY, 4));
        assertFillsGradually(listedGateways.getLast(), 1600);
    }

    @Test
    void emptiesSlowGatewayAtOnceAndRefillsItGradually() {
        startBusyCluster();
        NodeId gateway = listedGateways.get(2);

        slowGateways.add(gateway);
        runSeconds(20);
        assertThat(getShare(gateway)).isZero();
        assertThat(countPlayers(gateway)).isZero();

        slowGateways.clear();
        assertFillsGradually(gateway, 2700);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, false", "2, 1, true", "3, 3, false", "3, 2, false", "4, 2, true", "6, 3, false"})
    void shedsOnlyIfTwoThirdsOfOthersHaveCapacity(int gatewayCount, int overloadedCount, boolean isSheddingExpected) {
        startCluster(gatewayCount, 12);
        overloadedGateways.addAll(listedGateways.subList(0, overloadedCount));
        runSeconds(1);
        assertThat(getShare(listedGateways.getFirst())).isEqualTo(Shares.FULL);

        runSeconds(60);

        assertThat(getShare(listedGateways.getFirst())).isEqualTo(isSheddingExpected ? Shares.FULL / 4 : Shares.FULL);
    }

    /** One gateway sheds 6% of its players per second, and several share that rate. */
    @ParameterizedTest
    @CsvSource({"1, 20", "4, 5"})
    void shedsAtLimitedRateFromFifthSecondUntilCongestionEnds(int overloadedCount, int expectedStepCount) {
        startCluster(13, 26);
        NodeId gateway = listedGateways.getFirst();
        overloadedGateways.addAll(listedGateways.subList(0, overloadedCount));

        runSeconds(14);
        int share = getShare(gateway);
        congestion = Congestion.RECEDING;
        runSeconds(5);
        overloadedGateways.clear();
        runSeconds(10);

        assertThat(Shares.FULL - share).isBetween(expectedStepCount, expectedStepCount + 1);
        assertThat(getShare(gateway)).isEqualTo(share);
    }

    @Test
    void shedsNobodyToGatewayThatHasStoppedReporting() {
        startCluster(2, 12);
        stoppedGateways.add(listedGateways.getLast());
        runSeconds(1);
        overloadedGateways.add(listedGateways.getFirst());

        runSeconds(20);

        assertThat(getShare(listedGateways.getFirst())).isEqualTo(Shares.FULL);
    }

    @Test
    void keepsShareOfCongestedGatewayThatHasFewPlayers() {
        startCluster(4, 12);
        NodeId gateway = listedGateways.getFirst();
        addPlayers(1200, () -> random.nextInt(SLOT_COUNT));
        Collections.replaceAll(playerGateways, gateway, listedGateways.getLast());

        overloadedGateways.add(gateway);
        runSeconds(20);

        assertThat(getShare(gateway)).isEqualTo(Shares.FULL);
    }

    @Test
    void neitherShedsNorClosesGatewayThatLeadsLoginWave() {
        startCluster(4, 12);
        NodeId gateway = listedGateways.getFirst();
        overloadedGateways.add(gateway);

        for (int second = 0; second < 12; second++) {
            addPlayers(100, () -> random.nextInt(SLOT_COUNT / 4));
            Collections.fill(playerGateways, gateway);
            runSeconds(1);
        }

        assertThat(plan.shares())
                .contains(new GatewayPlan.Share(gateway, Shares.FULL, false, GatewayPlan.Capacity.CONGESTED));
    }

    @Test
    void sendsMovesButNoLoginsToGatewayWithHandshakeBacklog() {
        startBusyCluster();
        NodeId gateway = listedGateways.getFirst();
        Collections.replaceAll(playerGateways, gateway, listedGateways.getLast());
        backloggedGateways.add(gateway);

        runSeconds(5);

        assertThat(new GatewayTable(plan, workers).getCapacity(gateway).acceptsLogins())
                .isFalse();
        assertThat(countPlayers(gateway)).isPositive();
    }

    @Test
    void refillsRestartedGatewayThatSharesCongestionOfFullOne() {
        startCluster(2, 3);
        addPlayers(5000, () -> random.nextInt(SLOT_COUNT));
        runSeconds(60);
        NodeId restarted = listedGateways.getFirst();
        planner.removeGateway(restarted);
        Collections.fill(playerGateways, listedGateways.getLast());
        overloadedGateways.addAll(listedGateways);

        runSeconds(10);
        assertThat(new GatewayTable(plan, workers).isRelieving(restarted)).isTrue();
        runSeconds(40);

        assertThat(countPlayers(restarted)).isGreaterThan(1900);
        assertThat(new GatewayTable(plan, workers).isRelieving(restarted)).isFalse();
    }

    /** A scattered player costs more, so a congestion that no shedding relieves would otherwise never end. */
    @ParameterizedTest
    @CsvSource({"3", "4"})
    void sendsScatteredPlayersHomeWhileMostGatewaysAreCongested(int overloadedCount) {
        startBusyCluster();
        Collections.shuffle(playerGateways, random);
        overloadedGateways.addAll(listedGateways.subList(0, overloadedCount));

        runSeconds(120);

        var table = new GatewayTable(plan, workers);
        assertThat(IntStream.range(0, playerSlots.size())
                        .filter(index -> !playerGateways
                                .get(index)
                                .equals(table.findPreferredNode(playerSlots.get(index), index)
                                        .orElseThrow()))
                        .count())
                .isLessThan(playerSlots.size() / 20);
    }

    @Test
    void shedsNobodyForThirtySecondsAfterSharedCongestion() {
        startCluster(4, 12);
        NodeId gateway = listedGateways.getFirst();
        overloadedGateways.addAll(listedGateways);
        runSeconds(10);

        overloadedGateways.retainAll(List.of(gateway));
        runSeconds(29);
        assertThat(getShare(gateway)).isEqualTo(Shares.FULL);

        runSeconds(3);
        assertThat(getShare(gateway)).isLessThan(Shares.FULL);
    }

    @Test
    void sendsNoMovesToCongestedGatewaysWhileOneIsSlow() {
        startBusyCluster();
        overloadedGateways.addAll(listedGateways);
        slowGateways.add(listedGateways.getFirst());

        runSeconds(1);

        assertThat(plan.shares()).noneMatch(share -> share.capacity().acceptsMoves());
    }

    @Test
    void waitsLongerAfterEachRecurringOverload() {
        startCluster(4, 12);
        NodeId gateway = listedGateways.getFirst();
        var recoverySeconds = new ArrayList<Integer>();
        for (int round = 0; round < 3; round++) {
            overloadedGateways.add(gateway);
            runSeconds(6);
            overloadedGateways.clear();
            int seconds = 0;
            for (; getShare(gateway) < Shares.FULL; seconds++) {
                runSeconds(1);
            }
            recoverySeconds.add(seconds);
        }

        assertThat(recoverySeconds).isSorted();
        assertThat(recoverySeconds.getLast()).isGreaterThan(2 * recoverySeconds.getFirst());
    }

    private void assertFillsGradually(NodeId gateway, int minPlayerCount) {
        for (int second = 0; second < 50; second++) {
            int previousCount = countPlayers(gateway);
            runSeconds(1);
            assertThat(countPlayers(gateway) - previousCount).isLessThan(400);
        }
        assertThat(countPlayers(gateway)).isGreaterThan(minPlayerCount);
    }

    private void startBusyCluster() {
        startCluster(4, 60);
        addPlayers(12_000, () -> random.nextInt(SLOT_COUNT));
        runSeconds(60);
        moveCount = 0;
    }

    private void startCluster(int gatewayCount, int workerCount) {
        IntStream.range(0, gatewayCount).forEach(index -> listedGateways.add(new NodeId(Role.GATEWAY, index)));
        workers = new WorkerTable(
                List.of(),
                IntStream.range(0, workerCount)
                        .mapToObj(index -> new Region((long) index * SLOT_COUNT / workerCount, index))
                        .toList());
        runSeconds(1);
    }

    private void addPlayers(int playerCount, IntSupplier slots) {
        for (int index = 0; index < playerCount; index++) {
            playerSlots.add(slots.getAsInt());
            playerGateways.add(listedGateways.get(index % listedGateways.size()));
        }
    }

    private void runSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            Map<NodeId, IntArrayList> slotsByGateway = new TreeMap<>();
            listedGateways.forEach(gateway -> slotsByGateway.put(gateway, new IntArrayList()));
            for (int index = 0; index < playerSlots.size(); index++) {
                slotsByGateway.get(playerGateways.get(index)).add((int) playerSlots.get(index));
            }
            slotsByGateway.keySet().removeAll(stoppedGateways);
            slotsByGateway.forEach((gateway, slots) -> planner.recordReport(
                    gateway,
                    PlacementProtocol.GatewayReport.create(
                            overloadedGateways.contains(gateway) ? congestion : Congestion.NONE,
                            backloggedGateways.contains(gateway),
                            0,
                            slots.toIntArray()),
                    nowNanos));
            for (int planIndex = 0; planIndex < 4; planIndex++) {
                nowNanos += PlacementPlanner.PLAN_INTERVAL.toNanos();
                plan = planner.planGateways(workers, listedGateways, nowNanos);
            }
            movePlayers(new GatewayTable(plan, workers));
        }
    }

    private void movePlayers(GatewayTable table) {
        var moveCounts = new HashMap<NodeId, Integer>();
        for (int index = 0; index < playerSlots.size(); index++) {
            NodeId current = playerGateways.get(index);
            NodeId target = table.findPreferredNode(playerSlots.get(index), index)
                    .filter(home -> table.getCapacity(home).acceptsMoves())
                    .orElse(current);
            if (target.equals(current) && slowGateways.contains(current)) {
                target = table.findSubstitute(playerSlots.get(index), index, _ -> true)
                        .orElseThrow();
            }
            if (!target.equals(current)
                    && (slowGateways.contains(current)
                            || moveCounts.merge(current, 1, Integer::sum) <= MAX_MOVES_PER_SECOND)) {
                playerGateways.set(index, target);
                moveCount++;
            }
        }
    }

    private int countPlayers(NodeId gateway) {
        return Collections.frequency(playerGateways, gateway);
    }

    private int getShare(NodeId gateway) {
        return plan.shares().stream()
                .filter(share -> share.gateway().equals(gateway))
                .findFirst()
                .orElseThrow()
                .share();
    }
}
