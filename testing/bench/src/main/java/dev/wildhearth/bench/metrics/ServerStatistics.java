package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.result.ServerSample.Series;
import dev.wildhearth.runtime.Role;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reduces scraped server samples over the times of a {@link Selection}. */
record ServerStatistics(List<ServerSample> samples, Selection selection) {
    /** Returns the increase of a counter of rare events, each of which belongs to exactly one time. */
    Optional<Double> countEvents(Series series) {
        return streamSelected().map(sample -> sample.getValue(series)).reduce(Double::sum);
    }

    /** Returns the mean rate of a counter, summed over the nodes. */
    Optional<Double> computeRate(Series series) {
        return samples.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        integrate(samples, sample -> sample.getRate(series)) / selection.computeDurationSeconds());
    }

    /** Returns the lowest mean rate of any node of {@code role}, over the time in which its process existed. */
    Optional<Double> computeLowestRate(Role role, Series series) {
        return samples.stream()
                .filter(sample -> sample.role() == role
                        && selection.computeOverlapSeconds(sample.startSeconds(), sample.endSeconds()) > 0)
                .collect(Collectors.groupingBy(ServerSample::node))
                .values()
                .stream()
                .map(nodeSamples ->
                        integrate(nodeSamples, sample -> sample.getRate(series)) / integrate(nodeSamples, _ -> 1))
                .min(Double::compare);
    }

    /** Returns the sum over the nodes for each second. */
    Collection<Double> sumBySecond(ToDoubleFunction<ServerSample> value) {
        var valuesBySecond = new HashMap<Long, Map<String, Double>>();
        streamSelected()
                .forEach(sample -> valuesBySecond
                        .computeIfAbsent((long) sample.getEventSeconds(), _ -> new HashMap<>())
                        .put(sample.node(), value.applyAsDouble(sample)));
        return valuesBySecond.values().stream()
                .map(valuesByNode -> valuesByNode.values().stream().reduce(0.0, Double::sum))
                .toList();
    }

    /** Returns the largest value of a gauge on any node in the last scrapes before {@code timeSeconds}. */
    Optional<Double> findGaugeBefore(Series series, double timeSeconds) {
        return samples.stream()
                .filter(sample -> sample.endSeconds() <= timeSeconds && sample.endSeconds() > timeSeconds - 1.5)
                .map(sample -> sample.getValue(series))
                .max(Double::compare);
    }

    private Stream<ServerSample> streamSelected() {
        return samples.stream().filter(sample -> selection.contains(sample.getEventSeconds()));
    }

    private double integrate(List<ServerSample> integratedSamples, ToDoubleFunction<ServerSample> rate) {
        return integratedSamples.stream()
                .mapToDouble(sample -> rate.applyAsDouble(sample)
                        * selection.computeOverlapSeconds(sample.startSeconds(), sample.endSeconds()))
                .sum();
    }
}
