package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.Collection;
import java.util.Comparator;

/**
 * How well a replica could serve as the leader, judged by the clients that are connected to it. Each replica computes its own,
 * so all agree on the order, and transfers to a higher rank form no cycle.
 */
record ClientRank(
        boolean hasUsableWorker,
        boolean hasMostWorkers,
        boolean hasMostStores,
        int workerCount,
        int storeCount,
        int gatewayCount) {
    static final ClientRank LOWEST = new ClientRank(false, false, false, 0, 0, 0);

    /** What any edit needs comes first. */
    private static final Comparator<ClientRank> ORDER = Comparator.comparing(ClientRank::hasUsableWorker)
            .thenComparing(ClientRank::hasMostWorkers)
            .thenComparing(ClientRank::hasMostStores)
            .thenComparing(rank -> rank.gatewayCount() > 0)
            .thenComparingInt(ClientRank::workerCount)
            .thenComparingInt(ClientRank::storeCount)
            .thenComparingInt(ClientRank::gatewayCount);

    /** All {@code clients} count for the majorities, but only {@code stableClients} for the numbers. */
    static ClientRank of(
            Collection<NodeId> clients, Collection<NodeId> stableClients, boolean hasUsableWorker, Topology topology) {
        return new ClientRank(
                hasUsableWorker,
                2 * countNodes(clients, Role.WORKER)
                        > topology.getNodes(Role.WORKER).size(),
                2 * countNodes(clients, Role.CHUNKSTORE)
                        > topology.getNodes(Role.CHUNKSTORE).size(),
                countNodes(stableClients, Role.WORKER),
                countNodes(stableClients, Role.CHUNKSTORE),
                countNodes(stableClients, Role.GATEWAY));
    }

    boolean isHigherThan(ClientRank other) {
        return ORDER.compare(this, other) > 0;
    }

    private static int countNodes(Collection<NodeId> nodeIds, Role role) {
        return (int) nodeIds.stream().filter(nodeId -> nodeId.role() == role).count();
    }
}
