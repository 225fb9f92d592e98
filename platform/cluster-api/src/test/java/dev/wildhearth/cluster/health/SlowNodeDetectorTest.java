package dev.wildhearth.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.health.HealthProtocols.Measurement;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes.Signal;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import dev.wildhearth.simulation.SimulatedTopology;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeDetectorTest {
    private static final int NO_ANSWER = -1;

    private final SimulatedTopology topology = new SimulatedTopology();
    private final SlowNodeDetector detector = new SlowNodeDetector(Role.WORKER, topology);
    private List<Verdict> verdicts = List.of();
    private int verdictCount;

    @Test
    void judgesLastingOutlierAndGivesItsEvidence() {
        listWorkers(4, 1);

        runRounds(2, index -> index == 1 ? 60 : 2);
        assertThat(verdicts).isEmpty();
        runRounds(1, index -> index == 1 ? 60 : 2);

        assertThat(verdicts).containsExactly(new Verdict(new NodeId(Role.WORKER, 1), Signal.ROUND_TRIP, 60_000, 2000));
    }

    /** The first workers have {@code highMillis}, and the rest {@code lowMillis}. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "below the threshold,         12, 1, 1,  11,  1, 0",
        "noise of a busy network,     60, 4, 1,  25,  4, 0",
        "below the multiple,          12, 1, 1,  80, 30, 0",
        "all are slow,                12, 1, 12, 80,  2, 0",
        "the only node,                1, 1, 1,  80,  2, 0",
        "one of two nodes,             2, 1, 1,  80,  2, 1",
        "one of three machines,       12, 4, 4,  80,  2, 4",
        "two of four machines,        16, 4, 5,  80,  2, 0",
        "three of fifteen machines,   60, 4, 12, 80,  2, 12",
        "four of fifteen machines,    60, 4, 13, 80,  2, 0",
        "most nodes of one machine,   12, 12, 7, 80,  2, 0",
    })
    void judgesOnlyFewClearOutliers(
            String name,
            int workerCount,
            int workersPerHost,
            int slowCount,
            int highMillis,
            int lowMillis,
            int expectedCount) {
        listWorkers(workerCount, workersPerHost);

        runRounds(60, index -> index < slowCount ? highMillis : lowMillis);

        assertThat(verdicts).hasSize(expectedCount);
        assertThat(verdictCount).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"7, 0", "9, 1"})
    void toleratesSlowStartOfRestartedNode(int slowSeconds, int expectedCount) {
        listWorkers(4, 1);
        runRounds(3, index -> index == 0 ? NO_ANSWER : 2);

        runRounds(slowSeconds, index -> index == 0 ? 400 : 2);
        runRounds(5, _ -> 2);

        assertThat(verdictCount).isEqualTo(expectedCount);
    }

    @Test
    void judgesMildOutlierOnNoisyNetworkOnlyIfItLasts() {
        listWorkers(4, 1);

        runRounds(14, index -> index == 0 ? 35 : 4);
        assertThat(verdictCount).isZero();
        runRounds(2, index -> index == 0 ? 35 : 4);

        assertThat(listSlowIndexes()).containsExactly(0);
    }

    @Test
    void waitsWhileTheOtherNodesAreCongested() {
        listWorkers(4, 1);
        runRounds(1, _ -> 2);

        runRounds(30, index -> index == 0 ? 300 : 25);
        assertThat(verdicts).isEmpty();
        runRounds(1, index -> index == 0 ? 300 : 3);

        assertThat(listSlowIndexes()).containsExactly(0);
    }

    @Test
    void judgesOutlierAmongNodesThatAreAlwaysDistant() {
        listWorkers(4, 1);

        runRounds(3, index -> index == 0 ? 300 : 25);

        assertThat(listSlowIndexes()).containsExactly(0);
    }

    @Test
    void ignoresPausesThatEachNodeHasInTurn() {
        listWorkers(4, 1);

        for (int second = 0; second < 600; second++) {
            int pausedIndex = second % 4;
            runRounds(1, index -> index == pausedIndex ? 400 : 2);
        }

        assertThat(verdictCount).isZero();
    }

    @Test
    void keepsVerdictOfNodeWhoseDelayVariesAroundTheThreshold() {
        listWorkers(4, 1);

        for (int cycle = 0; cycle < 20; cycle++) {
            runRounds(5, index -> index == 0 ? 23 : 2);
            runRounds(30, index -> index == 0 ? 18 : 2);
        }

        assertThat(verdictCount).isOne();
    }

    /** Without the growing recovery time, there would be a verdict every 13 s. */
    @Test
    void readmitsNodeThatIsSlowOnlyUnderLoadEverLessOften() {
        listWorkers(4, 1);

        runRounds(3600, index -> index == 0 && verdicts.isEmpty() ? 60 : 2);

        assertThat(verdictCount).isBetween(2, 10);
    }

    /** Without the cooldown, there would be a verdict every 3 s. */
    @Test
    void stopsMovingWorkThatMakesEveryNodeSlow() {
        listWorkers(12, 12);

        runRounds(3600, index -> index == verdictCount % 12 ? 60 : 2);

        assertThat(verdictCount).isBetween(2, 6);
    }

    @Test
    void earlierUselessVerdictsDoNotDelayOneOnUnrelatedSlowness() {
        listWorkers(12, 1);
        runRounds(100, index -> index == verdictCount ? 60 : 2);
        runRounds(20, _ -> 2);

        runRounds(3, index -> index == 11 ? 100 : 2);

        assertThat(listSlowIndexes()).containsExactly(11);
    }

    @Test
    void muchSlowerNodeReplacesMildOutlierOnce() {
        listWorkers(6, 1);
        runRounds(20, index -> index == 0 ? 25 : 2);
        IntUnaryOperator getRoundTripMillis = index -> index == 0 ? 25 : index == 1 ? 100 : 2;

        runRounds(3, getRoundTripMillis);
        assertThat(listSlowIndexes()).containsExactly(1);
        runRounds(600, getRoundTripMillis);

        assertThat(listSlowIndexes()).containsExactly(1);
        assertThat(verdictCount).isEqualTo(2);
    }

    @Test
    void replacesVerdictOfRecoveringNodeWhenAnotherBecomesSlow() {
        listWorkers(4, 1);
        runRounds(18, index -> index == 0 ? 60 : 2);

        runRounds(3, index -> index == 1 ? 60 : 2);

        assertThat(listSlowIndexes()).containsExactly(1);
        runRounds(11, _ -> 2);
        assertThat(verdicts).isEmpty();
    }

    @Test
    void readmitsSlowNodeAtOnceWhenTheOthersFail() {
        listWorkers(3, 1);
        runRounds(5, index -> index == 0 ? 60 : 2);
        assertThat(listSlowIndexes()).containsExactly(0);

        runRounds(1, index -> index == 0 ? 60 : NO_ANSWER);

        assertThat(verdicts).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5200, 90, 0", "3300, 90, 1", "3300, 26, 0", "3300, 41, 0"})
    void leavesOverfullOrMildlySlowGatewayToTheLoadBalancing(int playerCount, long delayMillis, int expectedCount) {
        var gatewayDetector = new SlowNodeDetector(Role.GATEWAY, topology);
        List<Measurement> measurements = IntStream.range(0, 4)
                .mapToObj(index -> new Measurement(
                        new NodeId(Role.GATEWAY, index),
                        index == 0 ? 1000 * delayMillis : 7000,
                        0,
                        0,
                        index == 0 ? playerCount : 3000))
                .toList();
        measurements.forEach(measurement -> topology.addNode(measurement.nodeId(), "zone"));

        IntStream.range(0, 20).forEach(_ -> gatewayDetector.recordRound(measurements, List.of()));

        assertThat(gatewayDetector.decideVerdicts()).hasSize(expectedCount);
    }

    @Test
    void doesNotJudgeSilentNode() {
        listWorkers(3, 1);

        runRounds(60, index -> index == 0 ? NO_ANSWER : 2);

        assertThat(verdictCount).isZero();
    }

    private void listWorkers(int workerCount, int workersPerHost) {
        for (int index = 0; index < workerCount; index++) {
            var worker = new NodeId(Role.WORKER, index);
            topology.addNode(worker, "zone");
            topology.setHost(worker, "host-" + index / workersPerHost);
        }
    }

    private void runRounds(int seconds, IntUnaryOperator getRoundTripMillis) {
        for (int round = 0; round < SlowNodeDetector.countRounds(Duration.ofSeconds(seconds)); round++) {
            List<Measurement> measurements = topology.getNodes(Role.WORKER).stream()
                    .map(worker ->
                            new Measurement(worker, 1000L * getRoundTripMillis.applyAsInt(worker.index()), 0, 0, 0))
                    .filter(measurement -> measurement.roundTripMicros() >= 0)
                    .toList();
            detector.recordRound(measurements, verdicts);
            List<Verdict> previousVerdicts = verdicts;
            verdicts = detector.decideVerdicts();
            verdictCount += (int) verdicts.stream()
                    .filter(verdict -> !previousVerdicts.contains(verdict))
                    .count();
        }
    }

    private List<Integer> listSlowIndexes() {
        return verdicts.stream().map(verdict -> verdict.nodeId().index()).toList();
    }
}
