package dev.wildhearth.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.wildhearth.bench.result.Json;
import dev.wildhearth.compare.load.LevelResult;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.trial.ComparedSystem;
import dev.wildhearth.compare.trial.Trial;
import dev.wildhearth.compare.trial.TrialResult;
import dev.wildhearth.compare.trial.TrialSettings;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ComparisonTest {
    @Test
    void alternatesSystemsThatSupportTheWorkload() {
        assertThat(createPlan(List.of(4), Map.of()).listTrials())
                .extracting(Trial::getName)
                .containsExactly(
                        "round-1-town-wildhearth-workers-4",
                        "round-1-town-postgresql",
                        "round-2-town-postgresql",
                        "round-2-town-wildhearth-workers-4");
    }

    @Test
    void rejectsInvalidWorkerCount() {
        assertThatThrownBy(() -> createPlan(List.of(0), Map.of()))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("workers=[0]");
    }

    @Test
    void reportsMedianOfPeaksWithinLatencyLimit() {
        List<TrialResult> trials = List.of(
                createTrial(4, createLevel(16, 300, 100), createLevel(16, 900, 101), createLevel(16, 50, 1)),
                createTrial(4, createLevel(16, 800, 500), createLevel(16, 700, 200)),
                createTrial(4, createLevel(16, 200, 20)));

        VariantResult result = VariantResult.summarizeTrials(createPlan(List.of(4), Map.of()), trials)
                .getFirst();

        assertThat(result.rounds()).extracting(LevelResult::operationsPerS).containsExactly(300L, 700L, 200L);
        assertThat(Json.MAPPER.valueToTree(result).toString()).startsWith("""
                {"workload":"town","system":"wildhearth","variant":"default","operations_per_s":200,"p99_ms":20.0,""");
    }

    @Test
    void separatesWorkerCountsPipeliningAndChangedSettings() {
        List<TrialResult> trials = List.of(
                createTrial(4, createLevel(1, 100, 5), createLevel(16, 300, 5)),
                createTrial(1, createLevel(16, 500, 5)));

        assertThat(VariantResult.summarizeTrials(createPlan(List.of(4, 1), Map.of("jvm.collector", "zgc")), trials))
                .extracting(VariantResult::variant, VariantResult::operationsPerS)
                .containsExactly(
                        tuple("custom", 300L), tuple("custom_unpipelined", 100L), tuple("custom_workers_1", 500L));
    }

    private static ComparisonPlan createPlan(List<Integer> workerCounts, Map<String, String> clusterFields) {
        return new ComparisonPlan(
                Set.of(Workload.TOWN),
                EnumSet.allOf(ComparedSystem.class),
                2,
                workerCounts,
                new TrialSettings(1, 1, 1, 3, 1, 0, clusterFields));
    }

    private static TrialResult createTrial(int workerCount, LevelResult... levels) {
        return new TrialResult(
                new Trial(1, Workload.TOWN, ComparedSystem.WILDHEARTH, workerCount), "", List.of(levels));
    }

    private static LevelResult createLevel(int batchSize, long operationsPerS, double p99Ms) {
        return new LevelResult(
                new LoadLevel(LoadLevel.DEFAULT_VARIANT, 1, batchSize), operationsPerS, 1, p99Ms, p99Ms, 1);
    }
}
