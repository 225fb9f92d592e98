package dev.wildhearth.simulation;

import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The network interface of one process: its listeners and its outgoing connections. */
final class SimulatedProcess implements Network {
    private record Listener<Q, R>(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor) {}

    private final SimulatedNetwork network;
    private final NodeId nodeId;
    private final SimulatedEventLoop loop;
    private final ClusterVersion clusterVersion;
    private final Map<String, Listener<?, ?>> listenersByProtocol = new HashMap<>();
    private final List<SimulatedConnection<?, ?>> backlog = new ArrayList<>();

    SimulatedProcess(SimulatedNetwork network, NodeId nodeId, SimulatedEventLoop loop, ClusterVersion clusterVersion) {
        this.network = network;
        this.nodeId = nodeId;
        this.loop = loop;
        this.clusterVersion = clusterVersion;
    }

    @Override
    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    @Override
    public <Q, R> void listen(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor) {
        if (listenersByProtocol.putIfAbsent(protocol.name(), new Listener<>(protocol, acceptor)) != null) {
            throw new IllegalStateException("protocol already has a listener: protocol=" + protocol.name());
        }
    }

    @Override
    public <Q, R> Connection<Q> connect(NodeId peer, Protocol<Q, R> protocol, ConnectionHandler<R> handler) {
        var client = new SimulatedConnection<>(network, this, peer, protocol.requestCodec(), protocol.responseCodec());
        client.setHandler(handler);
        if (!loop.isTerminated()) {
            network.openConnection(client, protocol);
        }
        return client;
    }

    @Override
    public void probePort(NodeId peer, Consumer<Boolean> onResult) {
        boolean isRefused = network.isRefused(nodeId, peer);
        loop.scheduleInput(network.drawRoundTripNanos(getNodeId(), peer), () -> onResult.accept(isRefused));
    }

    /** Queues {@code client} until the process runs, as the kernel's listen backlog does. */
    void enqueueConnection(SimulatedConnection<?, ?> client, Protocol<?, ?> protocol) {
        backlog.add(client);
        loop.scheduleInput(0, () -> {
            backlog.remove(client);
            if (client.isConnecting()) {
                acceptConnection(client, protocol);
            }
        });
    }

    void refuseBacklog() {
        backlog.forEach(SimulatedConnection::receiveClose);
    }

    private void acceptConnection(SimulatedConnection<?, ?> client, Protocol<?, ?> protocol) {
        Listener<?, ?> listener = listenersByProtocol.get(protocol.name());
        if (!acceptVersion(client.getProcess())
                || listener == null
                || listener.protocol().version() != protocol.version()
                || !listener.protocol()
                        .clientRoles()
                        .contains(client.getProcess().getNodeId().role())) {
            client.receiveClose();
        } else {
            createServerSide(client, listener);
        }
    }

    /** Models the announcement that follows a handshake. A side that refuses it answers with its own. */
    private boolean acceptVersion(SimulatedProcess client) {
        boolean isAccepted = acceptAnnouncement(client.nodeId, client.clusterVersion.getAnnouncement());
        if (!isAccepted) {
            client.loop.scheduleInput(0, () -> client.acceptAnnouncement(nodeId, clusterVersion.getAnnouncement()));
        }
        return isAccepted;
    }

    boolean acceptAnnouncement(NodeId peer, ClusterVersion.Announcement announcement) {
        return clusterVersion.receiveAnnouncement(peer, announcement).isEmpty();
    }

    NodeId getNodeId() {
        return nodeId;
    }

    SimulatedEventLoop getLoop() {
        return loop;
    }

    private <Q, R> void createServerSide(SimulatedConnection<?, ?> client, Listener<Q, R> listener) {
        Protocol<Q, R> protocol = listener.protocol();
        var server = new SimulatedConnection<>(
                network, this, client.getProcess().getNodeId(), protocol.responseCodec(), protocol.requestCodec());
        server.markServerSide();
        network.registerConnection(server);
        server.attachRemote(client);
        client.attachRemote(server);
        server.setHandler(listener.acceptor().apply(server));
    }
}
