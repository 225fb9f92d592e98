package dev.wildhearth.bench.report;

import static dev.wildhearth.bench.report.TextReport.formatNumber;

import dev.wildhearth.bench.metrics.LatencyBreakdown;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a report as one self-contained page. */
final class HtmlReport {
    private static final String STYLE = """
            body { font: 14px system-ui, sans-serif; margin: 2em auto; max-width: 1100px; color: #1f2933 }
            table { border-collapse: collapse } meter { width: 200px }
            td, th { padding: 3px 12px; border-bottom: 1px solid #e4e7eb; text-align: left }
            svg text { font-size: 11px; fill: #52606d } polyline { fill: none; stroke-width: 1.5; stroke: currentColor }
            .grid { stroke: #e4e7eb } .fault { fill: #e12d39; opacity: 0.15 } .failed { color: #cf1124; font-weight: 600 }
            .p50 { color: #2186eb } .p99 { color: #de911d } .max { color: #9aa5b1 }
            """;
    private static final String FAILED = "FAILED";

    private HtmlReport() {}

    static String formatPage(Report report) {
        String title =
                escapeText("%s (%s): %s".formatted(report.scenario(), report.size(), formatResult(report.passed())));
        return String.join(
                "\n",
                "<!doctype html><html lang='en'><meta charset='utf-8'><title>" + title + "</title><style>" + STYLE
                        + "</style>",
                "<h1>" + title + "</h1>",
                formatTable(
                        "Problems",
                        List.of("description"),
                        TextReport.formatProblems(report).stream().map(List::of)),
                "<h2>Acknowledgement latency of player edits</h2>",
                "<p><b class='p50'>p50</b>, <b class='p99'>p99</b> and <b class='max'>maximum</b> by scheduled second. Faults are shaded.</p>",
                LatencyChart.drawChart(report),
                formatClasses("Classes", Report.CLASS_METRICS, report.classes()),
                formatClasses("Clients that limits omit", Report.OMITTED_CLIENT_METRICS, report.omittedClients()),
                formatBreakdowns("Latency breakdown", report.latencyBreakdown()),
                report.variants().stream()
                        .map(variant -> formatBreakdowns("Variant " + variant.name(), variant.latencyBreakdown()))
                        .collect(Collectors.joining("\n")),
                formatTable(
                        "Invariants",
                        List.of("invariant", "result"),
                        report.invariants().entrySet().stream()
                                .map(entry -> List.of(entry.getKey(), formatResult(entry.getValue())))),
                formatTable(
                        "Limits",
                        List.of("metric", "class", "value", "min", "max", "result"),
                        report.limits().stream()
                                .map(limit -> List.of(
                                        limit.metric(),
                                        limit.className(),
                                        formatNumber(limit.value()),
                                        formatNumber(limit.min()),
                                        formatNumber(limit.max()),
                                        formatResult(limit.passed())))),
                formatTable(
                        "Faults",
                        List.of("type", "nodes", "start (s)", "end (s)"),
                        report.faults().stream()
                                .map(fault -> List.of(
                                        fault.type(),
                                        String.join(" ", fault.nodes()),
                                        formatNumber(fault.startSeconds()),
                                        formatNumber(fault.endSeconds())))),
                formatValues("Messages per edit", report.messagesPerEdit()),
                formatValues("CPU cores", report.cpuCoresByRole()),
                formatValues("Steal time, in cores", report.stealCoresByMachine()),
                formatValues("Metrics", report.summary()),
                "</html>");
    }

    static String escapeText(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }

    private static String formatClasses(String heading, List<String> metrics, List<Report.ClassSummary> classes) {
        return formatTable(
                heading,
                Stream.concat(Stream.of("class"), metrics.stream()).toList(),
                classes.stream().map(summary -> TextReport.listCells(summary, metrics)));
    }

    private static String formatBreakdowns(String heading, List<LatencyBreakdown> breakdowns) {
        var columns = new ArrayList<>(List.of("class", "samples", "share waiting for a lease"));
        breakdowns.stream()
                .findFirst()
                .ifPresent(breakdown -> columns.addAll(breakdown.medianMs().keySet()));
        return formatTable(
                heading + " in ms: median, slowest 1%",
                columns,
                breakdowns.stream().map(breakdown -> {
                    var cells = new ArrayList<>(List.of(
                            breakdown.name(),
                            String.valueOf(breakdown.sampleCount()),
                            formatNumber(breakdown.leaseWaitFraction())));
                    breakdown
                            .medianMs()
                            .forEach((stage, millis) -> cells.add(formatNumber(millis) + ", "
                                    + formatNumber(breakdown.slowestMs().get(stage))));
                    return cells;
                }));
    }

    private static String formatValues(String heading, Map<String, Double> values) {
        return formatTable(
                heading,
                List.of("name", "value"),
                values.entrySet().stream().map(entry -> List.of(entry.getKey(), formatNumber(entry.getValue()))));
    }

    private static String formatTable(String heading, List<String> columns, Stream<List<String>> rows) {
        String body = rows.map(cells -> formatRow("td", cells)).collect(Collectors.joining("\n"));
        return body.isEmpty() ? "" : "<h2>" + heading + "</h2><table>" + formatRow("th", columns) + body + "</table>";
    }

    private static String formatRow(String tag, List<String> cells) {
        return cells.stream()
                .map(cell -> "<%s>%s</%s>".formatted(tag, escapeText(cell), tag))
                .collect(Collectors.joining("", cells.contains(FAILED) ? "<tr class='failed'>" : "<tr>", "</tr>"));
    }

    private static String formatResult(boolean passed) {
        return passed ? "passed" : FAILED;
    }
}
