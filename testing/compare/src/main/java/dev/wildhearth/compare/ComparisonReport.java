package dev.wildhearth.compare;

import dev.wildhearth.compare.load.LevelResult;
import dev.wildhearth.compare.trial.TrialResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The contents of {@code compare.json}.
 *
 * @param failures the trials that failed or gave a wrong answer, and so have no figures
 */
record ComparisonReport(
        List<VariantResult> results,
        List<String> failures,
        int coreCount,
        ComparisonPlan plan,
        List<TrialResult> trials) {
    private static final String ROW_FORMAT = "%-13s %-11s %-30s %12s %8s  %s";

    List<String> formatTable() {
        var lines = new ArrayList<String>();
        lines.add(ROW_FORMAT.formatted("WORKLOAD", "SYSTEM", "VARIANT", "MEDIAN OPS/S", "P99 MS", "ALL ROUNDS"));
        for (VariantResult result : results) {
            lines.add(ROW_FORMAT.formatted(
                    result.workload(),
                    result.system(),
                    result.variant(),
                    formatRate(result.operationsPerS(), result.meetsLatencyLimit()),
                    "%.1f".formatted(result.p99Ms()),
                    result.rounds().stream()
                            .map(round -> formatRate(round.operationsPerS(), round.meetsLatencyLimit()))
                            .collect(Collectors.joining(" / "))));
        }
        lines.add("Peak rates on %d cores at p99 <= %d ms; * means that no load level met this limit."
                .formatted(coreCount, LevelResult.P99_LIMIT_MS));
        failures.forEach(failure -> lines.add("FAILED " + failure));
        return lines;
    }

    private static String formatRate(long operationsPerS, boolean meetsLatencyLimit) {
        return "%,d%s".formatted(operationsPerS, meetsLatencyLimit ? "" : "*");
    }
}
