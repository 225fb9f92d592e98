package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.runtime.Variants;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;

/**
 * The measured time slices of one of the {@link Variants}.
 *
 * @param messagesPerSecond by the sender's role and the protocol
 */
public record VariantSummary(
        String name,
        Map<String, Double> cpuCoresByRole,
        Map<String, Double> messagesPerSecond,
        List<LatencyBreakdown> latencyBreakdown) {
    public static List<VariantSummary> summarizeVariants(Variants variants, Measurements measurements) {
        RunRecord.Setting setting = measurements.getRun().setting();
        if (setting == null) {
            return List.of();
        }
        return variants.variants().stream()
                .map(variant -> summarizeTimes(
                        variant.name(),
                        measurements,
                        seconds -> measurements.isMeasured(seconds)
                                && variants.isMeasured(variant, setting.startUnixMillis() + (long) (seconds * 1e3))))
                .toList();
    }

    private static VariantSummary summarizeTimes(String name, Measurements measurements, DoublePredicate isSelected) {
        var coresByRole = new TreeMap<String, Double>();
        var messageRates = new TreeMap<String, Double>();
        Map<String, List<ServerSample>> samplesByNode = measurements.getRun().serverSamples().stream()
                .filter(sample -> isSelected.test(sample.getEventSeconds()))
                .collect(Collectors.groupingBy(ServerSample::node));
        for (List<ServerSample> samples : samplesByNode.values()) {
            double seconds = samples.stream()
                    .mapToDouble(sample -> sample.endSeconds() - sample.startSeconds())
                    .sum();
            for (ServerSample sample : samples) {
                coresByRole.merge(
                        sample.role().toString(),
                        sample.getValue(ServerSample.Series.CPU_SECONDS) / seconds,
                        Double::sum);
                sample.sentMessagesByProtocol()
                        .forEach((protocol, count) ->
                                messageRates.merge(sample.formatLink(protocol), count / seconds, Double::sum));
            }
        }
        return new VariantSummary(name, coresByRole, messageRates, measurements.listBreakdowns(isSelected));
    }
}
