package dev.wildhearth.launcher;

import dev.wildhearth.runtime.Degradation.Bottleneck;
import dev.wildhearth.runtime.Degradation.Step;
import dev.wildhearth.runtime.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The most severe step of degradation among a cluster's gateways.
 *
 * @param gatewayIds the gateways at that step
 * @param bottlenecks the known causes at all degraded gateways
 */
public record Overload(Step step, List<NodeId> gatewayIds, List<Bottleneck> bottlenecks) {
    public static Overload summarizeStatuses(List<NodeStatus> statuses) {
        Step step = statuses.stream()
                .map(status -> status.degradation().step())
                .max(Comparator.naturalOrder())
                .orElse(Step.NONE);
        return new Overload(
                step,
                statuses.stream()
                        .filter(status ->
                                step != Step.NONE && status.degradation().step() == step)
                        .map(NodeStatus::id)
                        .toList(),
                statuses.stream()
                        .map(status -> status.degradation().bottleneck())
                        .filter(bottleneck -> bottleneck != Bottleneck.UNKNOWN)
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** Returns a sentence with the step and its remedy, or "" if the service is not degraded. */
    public String describeOverload() {
        if (step == Step.NONE) {
            return "";
        }
        return "%s; %s: gateway_ids=%s"
                .formatted(
                        step == Step.EDITS_REFUSED ? "edits are refused" : "logins are queued",
                        (bottlenecks.isEmpty() ? List.of(Bottleneck.UNKNOWN) : bottlenecks)
                                .stream().map(Overload::describeRemedy).collect(Collectors.joining("; ")),
                        gatewayIds);
    }

    private static String describeRemedy(Bottleneck bottleneck) {
        return switch (bottleneck) {
            case UNKNOWN -> "no gateway or worker is saturated, see \"Overload\" in the runbook";
            case GATEWAY -> "add gateways";
            case WORKER -> "add workers";
            case AREA -> "an area saturates its worker, see `inspect hottest`";
        };
    }
}
