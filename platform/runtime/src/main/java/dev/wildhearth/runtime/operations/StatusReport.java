package dev.wildhearth.runtime.operations;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node says about itself on its operations port.
 *
 * @param problems the reasons for which it cannot save edits
 * @param warnings what an operator should fix, although the node works
 * @param certificateExpiration the earliest expiration among the certificates that it uses
 * @param restarting whether `cluster restart` or `cluster down` has claimed its turn
 * @param voters of its replica group, or none
 * @param removed whether the cluster file omits it or lists it as retiring
 */
public record StatusReport(
        NodeId id,
        Server.State state,
        boolean leader,
        List<String> problems,
        List<String> warnings,
        VersionStatus versions,
        Instant certificateExpiration,
        boolean restarting,
        long unverifiedCopyCount,
        List<NodeId> voters,
        Degradation degradation,
        Reachability reachability,
        boolean removed) {
    public static final String SLOW_WARNING_PREFIX = "is slow, so work avoids it: ";

    boolean isReady() {
        return state == Server.State.SERVING && problems.isEmpty() && !removed;
    }

    /** Returns the state, followed by one line for each problem. */
    String formatReadiness() {
        return Stream.concat(Stream.of(removed ? "removed" : getStateName()), problems.stream())
                .collect(Collectors.joining("\n"));
    }

    /** Avoids Jackson's object mapper, whose loading would delay every start. */
    String toJson() {
        return """
{"id": "%s", "role": "%s", "pid": %s, "state": "%s", "leader": %s, "problems": %s, "warnings": %s, \
"version": %s, "min_cluster_version": %s, "max_cluster_version": %s, "library_directory": %s, \
"prepared_cluster_version": %s, "cluster_version": %s, \
"certificate_expiration": "%s", "restarting": %s, "unverified_copy_count": %s, "voters": %s, \
"degradation": "%s", "bottleneck": "%s", "connected_ids": %s, "unreachable_partition_count": %s, \
"store_indexes_by_partition": %s, "readable_partitions": %s}""".formatted(
                id,
                id.role(),
                ProcessHandle.current().pid(),
                getStateName(),
                leader,
                problems.stream().map(StatusReport::quoteText).toList(),
                warnings.stream().map(StatusReport::quoteText).toList(),
                quoteText(versions.release().name()),
                versions.release().minClusterVersion(),
                versions.release().maxClusterVersion(),
                quoteText(versions.libraryDirectory()),
                versions.preparedVersion(),
                versions.activeVersion(),
                certificateExpiration,
                restarting,
                unverifiedCopyCount,
                quoteIds(voters),
                degradation.step(),
                degradation.bottleneck(),
                quoteIds(reachability.connectedNodes()),
                reachability.unreachablePartitionCount(),
                reachability.servingStores().stream()
                        .map(stores -> stores.stream().map(NodeId::index).toList())
                        .toList(),
                reachability.readablePartitions());
    }

    private String getStateName() {
        return state == Server.State.SERVING && !problems.isEmpty()
                ? "failing"
                : state.name().toLowerCase(Locale.ROOT);
    }

    private static List<String> quoteIds(List<NodeId> nodeIds) {
        return nodeIds.stream().map(nodeId -> quoteText(nodeId.toString())).toList();
    }

    private static String quoteText(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }
}
