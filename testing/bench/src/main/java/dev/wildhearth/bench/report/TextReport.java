package dev.wildhearth.bench.report;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The summary of a report that commands print. */
public final class TextReport {
    private static final List<String> HEADLINE_METRICS = List.of(
            "worst_class_ack_p99_ms",
            "visibility_p99_ms",
            "chunk_load_p99_ms",
            "saved_edits_per_s",
            "goodput_per_s",
            "failed_fraction",
            "missed_machine_step_count",
            "stale_writes_rejected",
            "generator_lag_p99_ms",
            "generator_read_lag_p99_ms",
            "server_cpu_cores",
            "server_memory_gib");
    private static final String CLASS_ROW = "%-64s %9s %9s %9s %9s %9s";
    private static final int MAX_PRINTED_VIOLATIONS = 20;

    private TextReport() {}

    public static List<String> formatLines(Report report) {
        var lines = new ArrayList<>(formatClasses(report));
        for (String metric : HEADLINE_METRICS) {
            lines.add("%-28s %s".formatted(metric, formatNumber(report.summary().get(metric))));
        }
        report.summary().forEach((metric, value) -> {
            if (metric.contains("entity_")) {
                lines.add("%-28s %s".formatted(metric, formatNumber(value)));
            }
        });
        var cpuCores = new StringJoiner(" ", "CPU cores: ", "");
        report.cpuCoresByRole().forEach((role, cores) -> cpuCores.add(role + "=" + formatNumber(cores)));
        lines.add(cpuCores.toString());
        report.stealCoresByMachine().entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .ifPresent(worst -> lines.add("Highest steal time: %s cores on %s"
                        .formatted(formatNumber(worst.getValue()), worst.getKey())));
        report.shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.milestones()))
                .flatMap(milestones -> Stream.ofNullable(milestones.convergenceSeconds()))
                .max(Double::compare)
                .ifPresent(seconds -> lines.add(
                        "Last block change in a view: %s s after the drain".formatted(formatNumber(seconds))));
        lines.add("Invariants that hold: %d of %d"
                .formatted(
                        Collections.frequency(report.invariants().values(), true),
                        report.invariants().size()));
        lines.addAll(formatProblems(report));
        lines.add(report.passed() ? "PASSED" : "FAILED");
        return lines;
    }

    public static List<String> formatClasses(Report report) {
        var lines = new ArrayList<>(
                List.of(CLASS_ROW.formatted("class", "saved/s", "p50 ms", "p99 ms", "max ms", "rejected")));
        report.classes()
                .forEach(summary -> lines.add(CLASS_ROW.formatted(
                        listCells(summary, Report.CLASS_METRICS).toArray())));
        return lines;
    }

    public static List<String> formatProblems(Report report) {
        var lines = new ArrayList<String>();
        report.violations().stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(violation -> lines.add("Violation: " + violation));
        report.limits().stream()
                .filter(limit -> !limit.passed())
                .forEach(limit -> lines.add("Limit missed: %s %s value=%s min=%s max=%s"
                        .formatted(
                                limit.metric(),
                                limit.className(),
                                formatNumber(limit.value()),
                                formatNumber(limit.min()),
                                formatNumber(limit.max()))));
        report.unsupported().forEach(field -> lines.add("Unsupported: " + field));
        report.unchecked().forEach(gap -> lines.add("Unchecked: " + gap));
        report.errors().forEach(error -> lines.add("Invalid run: " + error));
        return lines;
    }

    static List<String> listCells(Report.ClassSummary summary, List<String> metrics) {
        return Stream.concat(
                        Stream.of(summary.name()),
                        metrics.stream()
                                .map(metric -> formatNumber(summary.metrics().get(metric))))
                .toList();
    }

    static String formatNumber(@Nullable Double value) {
        if (value == null) {
            return "-";
        }
        if (value.isInfinite()) {
            return "infinite";
        }
        boolean isWhole = Math.abs(value) >= 1000 || value == Math.rint(value);
        return String.format(Locale.ROOT, isWhole ? "%.0f" : Math.abs(value) >= 0.1 ? "%.2f" : "%.2g", value);
    }
}
