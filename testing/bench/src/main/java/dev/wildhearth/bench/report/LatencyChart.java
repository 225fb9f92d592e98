package dev.wildhearth.bench.report;

import dev.wildhearth.bench.metrics.Timeline;
import dev.wildhearth.bench.result.FaultEvent;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Draws acknowledgement latency over time as SVG, on a logarithmic axis, with phases and faults marked. */
final class LatencyChart {
    private static final double LEFT = 70;
    private static final double TOP = 40;
    private static final double WIDTH = 1000;
    private static final double HEIGHT = 280;
    private static final int MAX_EXPONENT = 4;

    private final StringBuilder svg =
            new StringBuilder("<svg viewBox='0 0 1100 345' role='img' aria-label='Latency over time'>");
    private final List<Timeline.Point> points;

    private LatencyChart(List<Timeline.Point> points) {
        this.points = points;
    }

    static String drawChart(Report report) {
        var chart = new LatencyChart(report.timeline());
        for (int index = 0; index < report.faults().size(); index++) {
            chart.drawFault(report.faults().get(index), index);
        }
        chart.drawAxes();
        chart.drawSeries("max", Timeline.Point::ackMaxMs);
        chart.drawSeries("p99", Timeline.Point::ackP99Ms);
        chart.drawSeries("p50", Timeline.Point::ackP50Ms);
        return chart.svg + "</svg>";
    }

    private void drawFault(FaultEvent fault, int index) {
        double startX = computeX(fault.startSeconds());
        String type = HtmlReport.escapeText(fault.type());
        svg.append(String.format(
                Locale.ROOT,
                "<rect class='fault' x='%.1f' y='%.1f' width='%.1f' height='%.1f'><title>%s %s</title></rect><text x='%.1f' y='%.1f'>%s</text>",
                startX,
                TOP,
                Math.max(2, computeX(fault.endSeconds()) - startX),
                HEIGHT,
                type,
                HtmlReport.escapeText(String.join(" ", fault.nodes())),
                startX,
                TOP - 4 - index % 3 * 12,
                type));
    }

    private void drawAxes() {
        for (int exponent = 0; exponent <= MAX_EXPONENT; exponent++) {
            double millis = Math.pow(10, exponent);
            svg.append(String.format(
                    Locale.ROOT,
                    "<path class='grid' d='M%.1f %.1fh%.1f'/><text x='%.1f' y='%.1f' text-anchor='end'>%.0f ms</text>",
                    LEFT,
                    computeY(millis),
                    WIDTH,
                    LEFT - 6,
                    computeY(millis) + 4,
                    millis));
        }
        for (int second = 0; second <= points.size(); second += 5 * Math.ceilDiv(points.size(), 60)) {
            svg.append(String.format(
                    Locale.ROOT,
                    "<text x='%.1f' y='%.1f' text-anchor='middle'>%d s</text>",
                    computeX(second),
                    TOP + HEIGHT + 18,
                    second));
        }
    }

    private void drawSeries(String name, Function<Timeline.Point, @Nullable Double> statistic) {
        svg.append("<polyline class='").append(name).append("' points='");
        for (Timeline.Point point : points) {
            Double millis = statistic.apply(point);
            if (millis != null) {
                svg.append(String.format(Locale.ROOT, "%.1f,%.1f ", computeX(point.second() + 0.5), computeY(millis)));
            }
        }
        svg.append("'/>");
    }

    private double computeX(double seconds) {
        return LEFT + WIDTH * Math.clamp(seconds / points.size(), 0, 1);
    }

    private static double computeY(double millis) {
        return TOP + HEIGHT * (1 - Math.clamp(Math.log10(millis) / MAX_EXPONENT, 0, 1));
    }
}
