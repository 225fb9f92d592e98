package dev.wildhearth.consensus.raft;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A replica's connections: one to each peer for its own requests, and one from each peer. They stay open while idle,
 * so an election needs no handshake.
 */
final class PeerConnections {
    /** Receives the events of all connections. */
    interface Listener {
        void onRequest(Connection<RaftResponse> connection, RaftRequest request);

        void onResponse(NodeId peer, RaftResponse response);

        /** A connection from {@code peer} closed, which suggests that its process has ended. */
        void onDisconnect(NodeId peer);
    }

    private static final int PROTOCOL_VERSION = 2;

    private final Network network;
    private final Protocol<RaftRequest, RaftResponse> protocol;
    private final Listener listener;
    private final Map<NodeId, Connection<RaftRequest>> connections = new TreeMap<>();

    PeerConnections(NodeContext context, Listener listener) {
        this.network = context.network();
        this.protocol = createProtocol(context.nodeId().role());
        this.listener = listener;
    }

    static Protocol<RaftRequest, RaftResponse> createProtocol(Role role) {
        return Protocol.of("raft", PROTOCOL_VERSION, RaftRequest.class, RaftResponse.class, role);
    }

    void acceptConnections() {
        network.listen(protocol, connection -> new ConnectionHandler<>() {
            @Override
            public void onMessage(RaftRequest request) {
                listener.onRequest(connection, request);
            }

            @Override
            public void onClose() {
                listener.onDisconnect(connection.getPeer());
            }
        });
    }

    /** Opens the missing connections to {@code peers}, and closes those to other nodes. */
    void updateConnections(List<NodeId> peers) {
        for (NodeId peer : List.copyOf(connections.keySet())) {
            if (!peers.contains(peer)) {
                requireNonNull(connections.remove(peer)).close();
            }
        }
        peers.forEach(peer -> connections.computeIfAbsent(peer, this::openConnection));
    }

    /** Sends {@code request}, or drops it between connections. */
    void sendRequest(NodeId peer, RaftRequest request) {
        Connection<RaftRequest> connection = connections.get(peer);
        if (connection != null) {
            connection.send(request);
        }
    }

    private Connection<RaftRequest> openConnection(NodeId peer) {
        return network.connect(peer, protocol, new ConnectionHandler<>() {
            @Override
            public void onMessage(RaftResponse response) {
                listener.onResponse(peer, response);
            }

            @Override
            public void onClose() {
                connections.remove(peer);
            }
        });
    }
}
