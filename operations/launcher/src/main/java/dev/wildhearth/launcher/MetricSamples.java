package dev.wildhearth.launcher;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One scrape of a node's metrics. */
public record MetricSamples(List<Sample> samples) {
    /** One line of the Prometheus text format. */
    public record Sample(String name, Map<String, String> labels, double value) {}

    private static final Pattern LINE = Pattern.compile("([\\w:]+)(?:\\{(.*)})? (\\S+)");
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"((?:[^\"\\\\]|\\\\.)*+)\"");

    public static MetricSamples parse(String text) {
        return new MetricSamples(text.lines()
                .map(LINE::matcher)
                .filter(Matcher::matches)
                .map(MetricSamples::parseSample)
                .toList());
    }

    /** Sums the samples of {@code name} that have all {@code labels}, which alternates names and values. */
    public double getSum(String name, String... labels) {
        return samples.stream()
                .filter(sample -> sample.name().equals(name))
                .filter(sample -> IntStream.range(0, labels.length / 2)
                        .allMatch(index ->
                                labels[2 * index + 1].equals(sample.labels().get(labels[2 * index]))))
                .mapToDouble(Sample::value)
                .sum();
    }

    private static Sample parseSample(Matcher line) {
        Map<String, String> labels = LABEL.matcher(Objects.requireNonNullElse(line.group(2), ""))
                .results()
                .collect(Collectors.toMap(
                        label -> label.group(1), label -> label.group(2).translateEscapes()));
        return new Sample(
                line.group(1), labels, Double.parseDouble(line.group(3).replace("Inf", "Infinity")));
    }
}
