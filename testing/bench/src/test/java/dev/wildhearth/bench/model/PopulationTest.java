package dev.wildhearth.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.Rectangle;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.Size;
import dev.wildhearth.bench.scenario.Skew;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PopulationTest {
    private static final Scenario SCENARIO = Scenarios.readScenario("all-fields", Size.ONE_MACHINE);

    private final Population population = createPopulation(SCENARIO);
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void separatesAMajorityOfLateLoginsFromTheOnlinePlayers() {
        Scenario scenario = Scenarios.createScenario(
                "groups: {early: {player_count: 10, placement: {region: town}}, late: {player_count: 90, placement: {region: town}, login: {phase: steady, window_s: 1}}}");
        var population = new Population(scenario, WorldLayout.computeForBots(scenario));

        assertThat(population.listShardPlayers(0, 1)).isEqualTo(population.getPlayers());
        assertThat(population.listShardPlayers(0, 4)).isEqualTo(population.getPlayers("early"));
        for (int shardIndex = 1; shardIndex < 4; shardIndex++) {
            assertThat(population.listShardPlayers(shardIndex, 4))
                    .hasSize(30)
                    .isSubsetOf(population.getPlayers("late"));
        }
    }

    @Test
    void computesTheSameTrajectoriesWheneverTheyAreEvaluated() {
        Population otherShard = createPopulation(SCENARIO);
        for (Player player : population.getPlayers()) {
            IntStream.range(0, 200).forEach(step -> population.locatePlayer(player, step * 0.23));

            assertThat(population.locatePlayer(player, 50).getPosition())
                    .isEqualTo(otherShard.locatePlayer(player, 50).getPosition());
        }
    }

    @Test
    void keepsWaypointsInTheInstanceAndFollowersNearTheLeader() {
        Rectangle town = population.getLayout().getInstances("town").getFirst().bounds();
        for (Player trader : population.getPlayers("traders")) {
            assertThat(population.locatePlayer(trader, 11).getChunk())
                    .matches(chunk -> town.contains(chunk.x(), chunk.z()));
            assertThat(population.locatePlayer(trader, 19).getChunk().computeDistance(new ChunkPoint(32 + 14, 32)))
                    .isLessThanOrEqualTo(4);
        }
    }

    @Test
    void keepsPlayersInTheirChunksUntilTheComputedExit() {
        for (Player player : population.getPlayers()) {
            for (double timeSeconds = 0; timeSeconds < 30; ) {
                Trajectory trajectory = population.locatePlayer(player, timeSeconds);
                ChunkPoint expectedChunk = trajectory.getChunk();
                double exitSeconds = trajectory.computeChunkExitSeconds();

                assertThat(population.locatePlayer(player, exitSeconds - 1e-6).getChunk())
                        .isEqualTo(expectedChunk);
                timeSeconds = exitSeconds + 1e-6;
            }
        }
    }

    @Test
    void teleportsAGroupWithinTheWindow() {
        for (Player builder : population.getPlayers("builders")) {
            assertThat(population.locatePlayer(builder, 11.9).getInstance().regionName())
                    .isEqualTo("homes");
            assertThat(population.locatePlayer(builder, 14).getInstance().regionName())
                    .isEqualTo("town");
        }
    }

    @Test
    void reflectsStraightLinesAtTheWorldEdges() {
        Population runners =
                createPopulation(createScenario("movement: {model: straight_line, speed_chunks_per_s: 20}"));
        List<ChunkPoint> path = IntStream.range(0, 600)
                .mapToObj(step -> runners.locatePlayer(runners.getPlayers().getFirst(), step * 0.05)
                        .getChunk())
                .toList();

        assertThat(path).allMatch(chunk -> chunk.x() < 64 && chunk.z() < 64);
        assertThat(new HashSet<>(path)).hasSizeGreaterThan(200);
        assertThat(IntStream.range(1, 600)
                        .map(step -> path.get(step).computeDistance(path.get(step - 1)))
                        .max())
                .hasValue(1);
    }

    @Test
    void choosesContainersAndPartnersAtTheAllowedDistance() {
        var targets = new TargetChooser(population);
        var selector = new Action.Selector(
                Optional.of("homes"), Optional.empty(), Skew.UNIFORM, 10, 25, Action.Selection.RANDOM);
        for (Player trader : population.getPlayers("traders")) {
            var chooser = new TargetChooser.Chooser(trader, 1, random);
            ChunkPoint origin = population.locatePlayer(trader, 1).getChunk();
            Player partner = targets.choosePartner(chooser, selector, _ -> true).orElseThrow();

            assertThat(targets.chooseContainer(chooser, selector, origin, _ -> true)
                            .orElseThrow()
                            .getChunk()
                            .computeDistance(origin))
                    .isBetween(10, 25);
            assertThat(population.locatePlayer(partner, 1).getChunk().computeDistance(origin))
                    .isBetween(10, 25);
            assertThat(partner.group().name()).isEqualTo("builders");
        }
    }

    @Test
    void choosesTheNearestContainer() {
        var targets = new TargetChooser(population);
        var selector = new Action.Selector(
                Optional.of("homes"),
                Optional.empty(),
                Skew.UNIFORM,
                0,
                Double.POSITIVE_INFINITY,
                Action.Selection.NEAREST);
        for (Player player : population.getPlayers()) {
            ChunkPoint origin = population.locatePlayer(player, 1).getChunk();
            int expectedDistance = population.getLayout().listContainers("homes").stream()
                    .mapToInt(container -> container.getChunk().computeDistance(origin))
                    .min()
                    .orElseThrow();

            assertThat(targets.chooseContainer(
                                    new TargetChooser.Chooser(player, 1, random), selector, origin, _ -> true)
                            .orElseThrow()
                            .getChunk()
                            .computeDistance(origin))
                    .isEqualTo(expectedDistance);
        }
    }

    @Test
    void schedulesArrivalsAtTheMeanRateOfEachProcess() {
        assertThat(listArrivals("{process: none}")).isEmpty();
        assertThat(listArrivals("{process: periodic, edits_per_s: 2, synchronized: true}"))
                .startsWith(0.0, 0.5, 1.0)
                .hasSizeBetween(7999, 8001);
        assertThat(listArrivals("{process: poisson, edits_per_s: 2}")).hasSizeBetween(7700, 8300);
        assertThat(listArrivals("{process: on_off, edits_per_s: 8, mean_on_s: 0.5, mean_off_s: 1.5}"))
                .hasSizeBetween(7000, 9000);
    }

    private List<Double> listArrivals(String arrivals) {
        Scenario scenario = createScenario("arrivals: " + arrivals);
        var schedule = new ArrivalSchedule(scenario.phases(), scenario.getGroup("only"), random);
        return DoubleStream.generate(schedule::drawNextSeconds)
                .takeWhile(Double::isFinite)
                .boxed()
                .toList();
    }

    private static Scenario createScenario(String groupField) {
        return Scenarios.createScenario(
                "groups: {only: {player_count: 1, placement: {region: town}, " + groupField + "}}",
                "phases: [{name: slow, duration_s: 1000}, {name: fast, duration_s: 1000, overrides: {only: {rate_multiplier: 3}}}]");
    }

    private static Population createPopulation(Scenario scenario) {
        return new Population(scenario, WorldLayout.computeForBots(scenario));
    }
}
