package dev.wildhearth.bench.result;

import dev.wildhearth.bench.result.ServerSample.Series;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds in the scrapes of each second when the cluster had all its copies again. */
final class RedundancyHistory {
    private static final Set<Role> STATEFUL_ROLES = EnumSet.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE);

    private final NavigableMap<Long, List<ServerSample>> samplesBySecond = new TreeMap<>();
    private final Set<String> statefulNodes = new HashSet<>();

    RedundancyHistory(List<ServerSample> samples) {
        for (ServerSample sample : samples) {
            if (STATEFUL_ROLES.contains(sample.role())) {
                statefulNodes.add(sample.node());
                samplesBySecond
                        .computeIfAbsent((long) sample.endSeconds(), _ -> new ArrayList<>())
                        .add(sample);
            }
        }
    }

    /** Returns {@code fault} with its repair time, if it stopped a node with data. That is infinite if the run ends first. */
    FaultEvent timeRepair(FaultEvent fault) {
        if (!fault.mayEndProcess() || Collections.disjoint(fault.nodes(), statefulNodes)) {
            return fault;
        }
        Collection<List<ServerSample>> laterSeconds = samplesBySecond
                .tailMap((long) Math.ceil(fault.endSeconds()), true)
                .values();
        // A destroyed node never returns, and other stores rebuild its copies.
        Set<String> returningNodes = laterSeconds.stream()
                .flatMap(List::stream)
                .map(ServerSample::node)
                .filter(fault.nodes()::contains)
                .collect(Collectors.toSet());
        double restoredSeconds = laterSeconds.stream()
                .filter(samples -> isRestored(samples, returningNodes))
                .findFirst()
                .flatMap(samples ->
                        samples.stream().map(ServerSample::endSeconds).max(Double::compare))
                .orElse(Double.POSITIVE_INFINITY);
        return new FaultEvent(
                fault.type(),
                fault.nodes(),
                fault.startSeconds(),
                fault.endSeconds(),
                restoredSeconds - fault.endSeconds());
    }

    private static boolean isRestored(List<ServerSample> samples, Set<String> requiredNodes) {
        return samples.stream().map(ServerSample::node).toList().containsAll(requiredNodes)
                && samples.stream()
                        .anyMatch(sample -> sample.role() == Role.COMMITLOG && sample.getValue(Series.RAFT_LEADER) > 0)
                && samples.stream()
                        .allMatch(sample -> sample.getValue(Series.UNSERVED_PARTITIONS) == 0
                                && sample.getValue(Series.UNDER_REPLICATED_PARTITIONS) == 0
                                && sample.getValue(Series.RAFT_RECOVERING) == 0);
    }
}
