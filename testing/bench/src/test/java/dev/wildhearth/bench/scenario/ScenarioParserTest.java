package dev.wildhearth.bench.scenario;

import static dev.wildhearth.bench.Scenarios.createScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.cluster.WorldGeneration;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.ResourceId;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioParserTest {
    @ParameterizedTest
    @CsvSource({
        "standard,12000,12000",
        "crowd,12000,12000",
        "faults,12000,12000",
        "upgrade,12000,12000",
        "plugin,30,30",
        "chat,2000,120000",
        "sites,1500,1500",
        "survival,12000,12000",
        "survival-faults,12000,12000",
        "tenfold,24000,120000",
        "dense,24000,24000",
        "overload,2000,2000",
        "launch,20000,20000",
        "smoke,60,60",
        "repair,12000,12000",
        "degraded,12000,12000",
        "lean,12000,12000",
        "town-abuse,1180,1180",
        "all-fields,87,87"
    })
    void parsesBundledScenariosAtBothSizes(String name, int oneMachinePlayerCount, int fullPlayerCount) {
        assertThat(Scenarios.readScenario(name, Size.ONE_MACHINE).getPlayerCount())
                .isEqualTo(oneMachinePlayerCount);
        assertThat(Scenarios.readScenario(name, Size.FULL).getPlayerCount()).isEqualTo(fullPlayerCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            'plugin: {rules: {trade: {id: 1000}}}' | must not have the name of a built-in action
            'plugin: {rules: {pay: {id: 1000, creates: {gold: 1}}}}' | must have item types
            'plugin: {setup: []}' | requires plugin.bot_class
            colour: red | colour is an unknown field
            schema_version: 2 | schema_version must be 1: value=2
            world: {side_chunks: 64, height: 3} | world.height is an unknown field
            world: {side_chunks: -1} | world.side_chunks must be an integer of at least 1: value=-1
            world: {side_chunks: 64, stored_as: loaded} | world.stored_as must be one of [generated, edited]
            world: {side_chunks: 64, chunk_bytes: {distribution: uniform, min: 1, max: 9000000}} | world.chunk_bytes must be at most
            faults: [{phase: steady, type: cpu_throttle, running_ms: 0, stopped_ms: 5, target: {role: lock}}] | faults[0].running_ms must be positive
            world: {side_chunks: 4} | regions.town.size_chunks must be
            groups: {first: {player_count: 1, placement: {region: city}}} | groups.first.placement.region must be one of [town]
            phases: [{name: only, duration_s: 1, measured: false}] | phases must contain a measured phase
            faults: [{phase: steady, type: slow_disk, target: {role: lock}}] | faults[0].fsync_delay_ms must be a number
            faults: [{phase: steady, type: kill, step_ms: 1, target: {role: lock}}] | faults[0].step_ms is an unknown field
            pass_criteria: {limits: [{metric: ack_p98_ms, max: 1}]} | pass_criteria.limits[0].metric must be one of
            pass_criteria: {limits: [{metric: ack_p99_ms}]} | pass_criteria.limits[0] must have min or max
            seed: [1 | invalid YAML
            """)
    void namesTheInvalidField(String section, String expectedMessage) {
        assertThatThrownBy(() -> createScenario(section))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void dropsLimitWhoseBoundIsNullAtThisSize() {
        Scenario scenario = createScenario(
                "pass_criteria: {limits: [{metric: ack_p99_ms, max: {full: 50, one_machine: null}}, {metric: ticks_per_s, min: 19}]}");

        assertThat(scenario.limits()).extracting(Limit::metric).containsExactly(Metric.Scalar.TICKS_PER_S);
    }

    @Test
    void resolvesYamlAliasesAndMergeKeys() {
        Scenario scenario = createScenario(
                "groups: {first: &base {player_count: 3, placement: {region: town}}, second: {<<: *base, player_count: 4}}");

        assertThat(scenario.getPlayerCount()).isEqualTo(7);
    }

    @Test
    void expandsStorageToBothRoles() {
        Scenario scenario =
                createScenario("faults: [{phase: steady, offset_s: 2, type: kill, target: {role: storage}}]");

        assertThat(scenario.faults().getFirst().startSeconds()).isEqualTo(12);
        assertThat(scenario.faults().getFirst().target())
                .isEqualTo(new Fault.Target(List.of(Role.COMMITLOG, Role.CHUNKSTORE), 1, Fault.Selection.RANDOM));
    }

    @Test
    void drawsQuantitiesWithTheStatedMean() {
        var random = new SplittableRandom(1);
        for (Quantity quantity : List.of(
                new Quantity.Uniform(2, 40),
                new Quantity.Lognormal(21, 1, 1e9),
                new Quantity.Weighted(List.of(1.0, 81.0), new Weights(new double[] {3, 1})))) {
            assertThat(IntStream.generate(() -> quantity.drawCount(random))
                            .limit(200_000)
                            .average()
                            .orElseThrow())
                    .isCloseTo(21, within(0.3));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "30000",
                "{distribution: uniform, min: 0, max: 60000}",
                "{distribution: weighted, values: [10000, 90000, 5], weights: [3, 1, 0]}",
                "{distribution: lognormal, mean: 30000, sigma: 1, max: 900000}",
                "{distribution: lognormal, mean: 30000, sigma: 1}"
            })
    void drawsEachChunksSizeWithTheStatedMean(String chunkBytes) {
        Scenario scenario = createScenario("world: {side_chunks: 400, chunk_bytes: " + chunkBytes + "}");
        GenerationPlan plan = WorldGeneration.ofScenario(scenario, WorldLayout.computeComplete(scenario))
                .plan();

        IntSummaryStatistics sizes = IntStream.range(0, 400 * 400)
                .map(index -> plan.getChunkBytes(ResourceId.ofChunk(index % 400, index / 400)))
                .summaryStatistics();

        assertThat(sizes.getAverage()).isCloseTo(30_000, within(400.0));
        assertThat(sizes.getMin() == sizes.getMax()).isEqualTo(chunkBytes.equals("30000"));
    }
}
