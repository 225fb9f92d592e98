package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the clients whose connections to this replica keep failing. Such a client is connected to another set of replicas every
 * few seconds, so a {@link ClientRank} that counted it would move the leadership as often.
 */
final class FlapDetector {
    /** A client flaps from its second disconnection within this time, until it has had none for this time. */
    private static final long WINDOW_NANOS = Duration.ofMinutes(2).toNanos();

    private record Disconnection(long timeNanos, boolean isRepeated) {}

    private final Map<NodeId, Disconnection> lastDisconnections = new HashMap<>();
    private Set<NodeId> previousClients = Set.of();

    /** Must be called regularly with the connected {@code clients}. Returns those that do not flap. */
    List<NodeId> listStableClients(Collection<NodeId> clients, long nowNanos) {
        lastDisconnections.values().removeIf(last -> nowNanos - last.timeNanos() > WINDOW_NANOS);
        Set<NodeId> currentClients = Set.copyOf(clients);
        for (NodeId client : previousClients) {
            if (!currentClients.contains(client)) {
                lastDisconnections.put(client, new Disconnection(nowNanos, lastDisconnections.containsKey(client)));
            }
        }
        previousClients = currentClients;
        return clients.stream().filter(client -> !isFlapping(client)).toList();
    }

    private boolean isFlapping(NodeId client) {
        Disconnection last = lastDisconnections.get(client);
        return last != null && last.isRepeated();
    }
}
