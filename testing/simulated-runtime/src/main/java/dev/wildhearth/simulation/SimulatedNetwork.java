package dev.wildhearth.simulation;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.transport.TransportLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The links between all nodes, and their faults. A blocked link holds its data as TCP would: the data arrives after
 * the link is unblocked, unless the keepalive has closed the connection.
 */
public final class SimulatedNetwork {
    private record Link(NodeId source, NodeId destination) {}

    private static final long CONNECT_RETRANSMISSION_NANOS = 200_000_000;
    private static final long CONNECT_TIMEOUT_NANOS =
            TransportLimits.KEEPALIVE_PERIOD.toNanos() * TransportLimits.MAX_SILENT_PERIODS;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<NodeId, SimulatedNode> nodes;
    private final SimulatedTopology topology;
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Link> rejectedLinks = new HashSet<>();
    private final Set<Link> closedPorts = new HashSet<>();
    private final Map<Link, Integer> maxMessageBytes = new HashMap<>();
    private final List<SimulatedConnection<?, ?>> connections = new ArrayList<>();
    private final Map<NodeId, Long> ingressDelayNanos = new HashMap<>();
    private final Map<NodeId, Uplink> uplinks = new HashMap<>();
    private long zoneDelayNanos;
    private long minDelayNanos = 100_000;
    private long maxDelayNanos = 1_000_000;
    private double delaySpikeProbability;
    private long maxDelaySpikeNanos;
    private double resetProbability;
    private double duplicationProbability;
    private long deliveredMessageCount;

    SimulatedNetwork(
            Scheduler scheduler, RandomGenerator random, Map<NodeId, SimulatedNode> nodes, SimulatedTopology topology) {
        this.scheduler = scheduler;
        this.random = random;
        this.nodes = nodes;
        this.topology = topology;
        checkKeepalives();
    }

    /** Sets the range of the uniform one-way delay. The default is 0.1 ms to 1 ms. */
    public void setDelay(Duration minDelay, Duration maxDelay) {
        minDelayNanos = minDelay.toNanos();
        maxDelayNanos = maxDelay.toNanos();
    }

    /** Adds half of {@code roundTrip} to every message between servers of different zones. */
    public void setZoneRoundTrip(Duration roundTrip) {
        zoneDelayNanos = roundTrip.toNanos() / 2;
    }

    /** Adds {@code delay} to every message that {@code destination} receives, like a standing queue on its machine. */
    public void setIngressDelay(NodeId destination, Duration delay) {
        ingressDelayNanos.put(destination, delay.toNanos());
    }

    /** Returns the link on which {@code source} sends. */
    public Uplink getUplink(NodeId source) {
        return uplinks.computeIfAbsent(source, _ -> new Uplink());
    }

    /** With {@code probability}, delays a message, and those behind it, by up to {@code maxDelay} more. */
    public void setDelaySpikes(double probability, Duration maxDelay) {
        delaySpikeProbability = probability;
        maxDelaySpikeNanos = maxDelay.toNanos();
    }

    /** Sets the probability, per message, that its connection breaks and loses messages in flight. */
    public void setResetProbability(double probability) {
        resetProbability = probability;
    }

    /** Sets the probability that an {@link dev.wildhearth.runtime.Idempotent} message is delivered twice. */
    public void setDuplicationProbability(double probability) {
        duplicationProbability = probability;
    }

    /** Holds what {@code source} sends to {@code destination}. New connections need both directions. */
    public void blockLink(NodeId source, NodeId destination) {
        if (!source.equals(destination)) {
            blockedLinks.add(new Link(source, destination));
        }
    }

    public void unblockLink(NodeId source, NodeId destination) {
        blockedLinks.remove(new Link(source, destination));
        connections.forEach(SimulatedConnection::scheduleDelivery);
    }

    /** Blocks both directions between the two sides. */
    public void partition(Collection<NodeId> firstSide, Collection<NodeId> secondSide) {
        partitionOneWay(firstSide, secondSide);
        partitionOneWay(secondSide, firstSide);
    }

    public void partitionOneWay(Collection<NodeId> sources, Collection<NodeId> destinations) {
        sources.forEach(source -> destinations.forEach(destination -> blockLink(source, destination)));
    }

    /** Blocks both directions between {@code nodeId} and every other existing node. */
    public void isolateNode(NodeId nodeId) {
        partition(List.of(nodeId), nodes.keySet());
    }

    /** Refuses new connections from {@code source} to {@code destination}, like a firewall's reject rule. */
    public void rejectConnections(NodeId source, NodeId destination) {
        rejectedLinks.add(new Link(source, destination));
    }

    /** Holds what {@code client} sends on its own connections to {@code server}, like a firewall's drop rule for a port. */
    public void closePort(NodeId client, NodeId server) {
        closedPorts.add(new Link(client, server));
    }

    /**
     * Holds each connection from {@code source} to {@code destination} at its first message above {@code maxBytes}, like
     * an MTU black hole. Below {@link TransportLimits#MIN_PADDING_BYTES}, that includes the transport's padding.
     */
    public void limitMessageSize(NodeId source, NodeId destination, int maxBytes) {
        maxMessageBytes.put(new Link(source, destination), maxBytes);
    }

    /** Undoes {@link #closePort} and {@link #limitMessageSize}. */
    public void removeFilters(NodeId source, NodeId destination) {
        closedPorts.remove(new Link(source, destination));
        maxMessageBytes.remove(new Link(source, destination));
        connections.forEach(SimulatedConnection::scheduleDelivery);
    }

    /** Unblocks every link, and removes all reject rules and filters. */
    public void heal() {
        closedPorts.clear();
        maxMessageBytes.clear();
        rejectedLinks.clear();
        blockedLinks.clear();
        connections.forEach(SimulatedConnection::scheduleDelivery);
    }

    /** Breaks every connection of {@code nodeId}, losing messages in flight. */
    public void resetConnections(NodeId nodeId) {
        for (var connection : connections) {
            if (!connection.isClosed() && connection.getProcess().getNodeId().equals(nodeId)) {
                connection.reset();
            }
        }
    }

    public long getDeliveredMessageCount() {
        return deliveredMessageCount;
    }

    void registerConnection(SimulatedConnection<?, ?> connection) {
        connections.add(connection);
    }

    void openConnection(SimulatedConnection<?, ?> client, Protocol<?, ?> protocol) {
        registerConnection(client);
        long deadlineNanos = getNowNanos() + CONNECT_TIMEOUT_NANOS;
        scheduler.schedule(
                drawRoundTripNanos(client.getProcess().getNodeId(), client.getPeer()),
                () -> attemptHandshake(client, protocol, deadlineNanos));
    }

    void abortConnections(SimulatedProcess process, boolean notifiesPeers) {
        if (notifiesPeers) {
            process.refuseBacklog();
        }
        for (var connection : connections) {
            if (connection.getProcess().equals(process) && !connection.isClosed()) {
                connection.abort(notifiesPeers);
            }
        }
    }

    boolean isBlocked(NodeId source, NodeId destination) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, destination));
    }

    boolean isPortClosed(NodeId client, NodeId server) {
        return !closedPorts.isEmpty() && closedPorts.contains(new Link(client, server));
    }

    boolean isTooLarge(NodeId source, NodeId destination, int byteCount) {
        return !maxMessageBytes.isEmpty()
                && byteCount > maxMessageBytes.getOrDefault(new Link(source, destination), Integer.MAX_VALUE);
    }

    boolean dropsPadding(NodeId source, NodeId destination) {
        return isTooLarge(source, destination, TransportLimits.MIN_PADDING_BYTES);
    }

    boolean isRefused(NodeId source, NodeId destination) {
        if (rejectedLinks.contains(new Link(source, destination))) {
            return true;
        }
        SimulatedNode node = nodes.get(destination);
        return isReachable(source, destination) && (node == null || node.getProcess() == null);
    }

    private boolean isReachable(NodeId source, NodeId destination) {
        return !isBlocked(source, destination)
                && !isBlocked(destination, source)
                && !isPortClosed(source, destination)
                && hasPower(destination);
    }

    boolean hasPower(NodeId nodeId) {
        SimulatedNode node = nodes.get(nodeId);
        return node == null || node.hasPower();
    }

    long getNowNanos() {
        return scheduler.getNowNanos();
    }

    long drawRoundTripNanos(NodeId source, NodeId destination) {
        return drawDelayNanos(source, destination) + drawDelayNanos(destination, source);
    }

    long drawDelayNanos(NodeId source, NodeId destination) {
        long spikeNanos = drawEvent(delaySpikeProbability) ? random.nextLong(maxDelaySpikeNanos + 1) : 0;
        return spikeNanos + random.nextLong(minDelayNanos, maxDelayNanos + 1) + getZoneDelayNanos(source, destination);
    }

    private long getZoneDelayNanos(NodeId source, NodeId destination) {
        boolean isDelayed = zoneDelayNanos > 0
                && source.role() != Role.ADMIN
                && destination.role() != Role.ADMIN
                && !topology.getZone(source).equals(topology.getZone(destination));
        return isDelayed ? zoneDelayNanos : 0;
    }

    long getIngressDelayNanos(NodeId destination) {
        return ingressDelayNanos.getOrDefault(destination, 0L);
    }

    boolean drawReset() {
        return drawEvent(resetProbability);
    }

    boolean drawDuplication() {
        return drawEvent(duplicationProbability);
    }

    int drawLossCount(int messageCount) {
        return random.nextInt(messageCount + 1);
    }

    void recordDelivery(byte[] message) {
        deliveredMessageCount++;
        scheduler.recordTrace(Arrays.hashCode(message));
    }

    private boolean drawEvent(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private void attemptHandshake(SimulatedConnection<?, ?> client, Protocol<?, ?> protocol, long deadlineNanos) {
        if (!client.isConnecting() || getNowNanos() > deadlineNanos) {
            return;
        }
        NodeId clientId = client.getProcess().getNodeId();
        NodeId serverId = client.getPeer();
        SimulatedNode node = nodes.get(serverId);
        SimulatedProcess server = node == null ? null : node.getProcess();
        if (isRefused(clientId, serverId)) {
            client.receiveClose();
        } else if (server == null
                || !isReachable(clientId, serverId)
                || dropsPadding(clientId, serverId)
                || dropsPadding(serverId, clientId)) {
            scheduler.schedule(CONNECT_RETRANSMISSION_NANOS, () -> attemptHandshake(client, protocol, deadlineNanos));
        } else {
            server.enqueueConnection(client, protocol);
        }
    }

    private void checkKeepalives() {
        connections.removeIf(SimulatedConnection::isClosed);
        connections.forEach(SimulatedConnection::checkKeepalive);
        scheduler.schedule(TransportLimits.KEEPALIVE_PERIOD.toNanos(), this::checkKeepalives);
    }
}
