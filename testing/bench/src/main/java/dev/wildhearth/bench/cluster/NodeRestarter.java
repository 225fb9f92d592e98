package dev.wildhearth.bench.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Restarts nodes outside the measured phases: to empty the caches, and before the audit.
 *
 * @param awaitsOperator whether to wait for an operator to restart the nodes of other machines
 */
public record NodeRestarter(Cluster cluster, RunLog log, boolean awaitsOperator) {
    public static final Duration SERVING_TIMEOUT = Duration.ofMinutes(3);

    private static final Duration OPERATOR_TIMEOUT = Duration.ofMinutes(30);
    private static final Set<Role> CACHING_ROLES = EnumSet.of(Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY);

    public static void startAndAwait(Cluster cluster, List<NodeId> nodeIds) {
        cluster.startNodes(nodeIds);
        cluster.waitUntilServing(nodeIds, SERVING_TIMEOUT);
    }

    /** Restarts every node that caches chunks, and evicts the local ones' files from the page cache. */
    public void emptyCaches(NodeStarter starter) {
        log.printProgress("Restarting chunk stores, workers and gateways to empty their caches");
        restartNodes("world.initial_cache_state", CACHING_ROLES, starter, localNodes -> {
            cluster.stopNodes(localNodes);
            Parallel.runForEach(localNodes, nodeId -> {
                if (!DataFiles.evictFromPageCache(cluster.getDirectory().getDataDirectory(nodeId))) {
                    log.addUnsupported("world.initial_cache_state: evicting the page cache needs GNU dd");
                }
            });
        });
    }

    /** Kills and restarts the nodes of {@code roles}, so that the audit reads only what reached the disks. */
    public void crashAndRestart(Set<Role> roles) {
        log.printProgress("Killing and restarting storage for the audit");
        restartNodes("pass_criteria.invariants", roles, NodeStarter.CURRENT, cluster::killNodes);
    }

    private void restartNodes(
            String field, Set<Role> roles, NodeStarter starter, Consumer<List<NodeId>> stopLocalNodes) {
        List<NodeId> nodeIds = roles.stream()
                .flatMap(role -> cluster.getConfig().getNodes(role).stream())
                .toList();
        List<NodeId> localNodes =
                nodeIds.stream().filter(cluster.getLocalNodes()::contains).toList();
        List<NodeId> remoteNodes =
                nodeIds.stream().filter(nodeId -> !localNodes.contains(nodeId)).toList();
        if (awaitsOperator && !remoteNodes.isEmpty()) {
            awaitRestart(roles, remoteNodes);
        } else if (!remoteNodes.isEmpty()) {
            log.addUnsupported(field + ": nodes of other machines were not restarted; see --external-restarts");
            return;
        }
        stopLocalNodes.accept(localNodes);
        starter.startNodes(cluster, localNodes);
        cluster.waitUntilServing(nodeIds, SERVING_TIMEOUT);
    }

    private void awaitRestart(Set<Role> roles, List<NodeId> nodeIds) {
        var startTimes = new ConcurrentHashMap<NodeId, Optional<Double>>();
        Parallel.runForEach(nodeIds, nodeId -> startTimes.put(nodeId, findStartTime(nodeId)));
        log.printProgress("Waiting for an external restart: roles=" + roles);
        Parallel.runForEach(
                nodeIds,
                nodeId -> Polling.waitUntil(
                        () -> findStartTime(nodeId)
                                .filter(time -> !Optional.of(time).equals(startTimes.get(nodeId)))
                                .isPresent(),
                        OPERATOR_TIMEOUT,
                        () -> "node was not restarted: id=" + nodeId));
    }

    private Optional<Double> findStartTime(NodeId nodeId) {
        return cluster.scrapeMetrics(nodeId).map(samples -> samples.getSum(Scrape.START_TIME_METRIC));
    }
}
