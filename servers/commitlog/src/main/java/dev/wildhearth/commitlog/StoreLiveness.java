package dev.wildhearth.commitlog;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * How long each store has been silent. A new leader starts from zero, except for the replacement timeout. Time is the sum of timer
 * periods, so that a pause of the leader does not count against the stores.
 */
final class StoreLiveness {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    private final Topology topology;
    private final Duration replacementTimeout;
    private final Map<NodeId, Long> silenceStartNanos = new HashMap<>();
    private final Set<NodeId> reportedStores = new HashSet<>();
    /** How long the replicated state has had no report of each store. Followers count this too. */
    private final Map<NodeId, Long> withdrawnNanos = new HashMap<>();

    private long elapsedNanos;

    StoreLiveness(Topology topology, Duration replacementTimeout) {
        this.topology = topology;
        this.replacementTimeout = replacementTimeout;
    }

    void clearHistory() {
        silenceStartNanos.clear();
        reportedStores.clear();
    }

    void advanceTime(Duration period) {
        elapsedNanos += period.toNanos();
    }

    void advanceWithdrawnTime(Duration period, PartitionTable partitions) {
        var withdrawnStores = new HashSet<NodeId>();
        var confirmedStores = new HashSet<NodeId>();
        partitions
                .streamPartitions()
                .flatMap(partition -> partition.getCopies().stream())
                .forEach(copy -> (copy.state() == Partition.CopyState.UNCONFIRMED ? withdrawnStores : confirmedStores)
                        .add(copy.store()));
        withdrawnStores.removeAll(confirmedStores);
        withdrawnNanos.keySet().retainAll(withdrawnStores);
        withdrawnStores.forEach(store -> withdrawnNanos.merge(store, period.toNanos(), Long::sum));
    }

    void recordReport(NodeId store) {
        reportedStores.add(store);
        silenceStartNanos.put(store, elapsedNanos);
    }

    /** A store is neither live nor silent while a new leader waits for its first report. */
    boolean isLive(NodeId store) {
        return reportedStores.contains(store) && !isSilent(store);
    }

    boolean isSilent(NodeId store) {
        return getSilenceNanos(store) > SILENCE_TIMEOUT.toNanos();
    }

    /** Returns the stores that keep their copies: those not retiring whose replacement timeout has not passed. */
    SortedSet<NodeId> listMemberStores() {
        SortedSet<NodeId> stores = new TreeSet<>(topology.getTargetNodes(Role.CHUNKSTORE));
        stores.removeIf(
                store -> Math.max(getSilenceNanos(store), isSilent(store) ? withdrawnNanos.getOrDefault(store, 0L) : 0)
                        > replacementTimeout.toNanos());
        return stores;
    }

    private long getSilenceNanos(NodeId store) {
        return elapsedNanos - silenceStartNanos.computeIfAbsent(store, _ -> elapsedNanos);
    }
}
