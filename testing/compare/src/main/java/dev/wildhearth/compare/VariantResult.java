package dev.wildhearth.compare;

import dev.wildhearth.compare.load.LevelResult;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.trial.ComparedSystem;
import dev.wildhearth.compare.trial.Trial;
import dev.wildhearth.compare.trial.TrialResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * One row of the report. The figures are those of the median round, or of the lower of the two middle rounds.
 *
 * @param rounds the peak of each round, in running order
 */
record VariantResult(
        Workload workload,
        ComparedSystem system,
        String variant,
        long operationsPerS,
        double p99Ms,
        boolean meetsLatencyLimit,
        List<LevelResult> rounds) {
    /** Ranks levels within the latency limit by rate, above all others, which are ranked by latency. */
    private static final Comparator<LevelResult> WORST_FIRST = Comparator.comparing(LevelResult::meetsLatencyLimit)
            .thenComparing(result -> result.operationsPerS() > 0)
            .thenComparingDouble(
                    result -> result.meetsLatencyLimit() ? (double) result.operationsPerS() : -result.p99Ms());

    private record Key(Workload workload, ComparedSystem system, String variant) {}

    static List<VariantResult> summarizeTrials(ComparisonPlan plan, List<TrialResult> trials) {
        var roundsByKey = new LinkedHashMap<Key, List<LevelResult>>();
        for (TrialResult result : trials) {
            Trial trial = result.trial();
            var peaks = new LinkedHashMap<Key, LevelResult>();
            for (LevelResult level : result.levels()) {
                for (String variant : listVariants(plan, trial, level.level())) {
                    peaks.merge(
                            new Key(trial.workload(), trial.system(), variant),
                            level,
                            BinaryOperator.maxBy(WORST_FIRST));
                }
            }
            peaks.forEach((key, peak) ->
                    roundsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(peak));
        }
        return roundsByKey.entrySet().stream()
                .map(entry -> summarizeRounds(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the variants that a level counts for. */
    private static List<String> listVariants(ComparisonPlan plan, Trial trial, LoadLevel level) {
        if (trial.system() != ComparedSystem.WILDHEARTH) {
            return List.of(level.variant());
        }
        String variant = plan.settings().clusterFields().isEmpty() ? level.variant() : "custom";
        if (trial.workerCount() != plan.workerCounts().getFirst()) {
            variant += "_workers_" + trial.workerCount();
        }
        return level.batchSize() == 1 ? List.of(variant, variant + "_unpipelined") : List.of(variant);
    }

    private static VariantResult summarizeRounds(Key key, List<LevelResult> rounds) {
        LevelResult median = rounds.stream().sorted(WORST_FIRST).toList().get((rounds.size() - 1) / 2);
        return new VariantResult(
                key.workload(),
                key.system(),
                key.variant(),
                median.operationsPerS(),
                median.p99Ms(),
                median.meetsLatencyLimit(),
                rounds);
    }
}
