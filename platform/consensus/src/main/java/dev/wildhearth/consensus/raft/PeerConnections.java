package dev.wildhearth.consensus.raft;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A replica's connections: two to each peer for its own requests, and two from each peer. One carries all requests in
 * order. The other, the bypass, carries the heartbeats that would otherwise wait behind large appends. They stay open
 * while idle, so an election needs no handshake.
 */
final class PeerConnections {
    /** Receives the events of all connections. */
    interface Listener {
        void onRequest(Connection<RaftResponse> connection, RaftRequest request);

        void onResponse(NodeId peer, RaftResponse response);

        void onBypassResponse(NodeId peer, RaftResponse response);

        /** The ordered connection to {@code peer} has closed, or could not be opened. */
        void onOrderedClose(NodeId peer);

        /** A connection from {@code peer} closed, which suggests that its process has ended. */
        void onDisconnect(NodeId peer);
    }

    private static final int PROTOCOL_VERSION = 5;

    private final Network network;
    private final Protocol<RaftRequest, RaftResponse> protocol;
    private final Listener listener;
    private final ConnectionSet ordered;
    private final ConnectionSet bypass;

    /** One element for each accepted connection that is open. */
    private final List<NodeId> acceptedPeers = new ArrayList<>();

    PeerConnections(NodeContext context, Listener listener) {
        this.network = context.network();
        this.protocol = createProtocol(context.nodeId().role());
        this.listener = listener;
        ordered = new ConnectionSet(listener::onResponse, listener::onOrderedClose);
        bypass = new ConnectionSet(listener::onBypassResponse, _ -> {});
    }

    static Protocol<RaftRequest, RaftResponse> createProtocol(Role role) {
        return Protocol.of("raft", PROTOCOL_VERSION, RaftRequest.class, RaftResponse.class, role);
    }

    void acceptConnections() {
        network.listen(protocol, this::acceptConnection);
    }

    /** Returns the peers that have an open connection to this replica. The transport closes one whose link has failed. */
    List<NodeId> listConnectedPeers() {
        return acceptedPeers.stream().distinct().toList();
    }

    private ConnectionHandler<RaftRequest> acceptConnection(Connection<RaftResponse> connection) {
        acceptedPeers.add(connection.getPeer());
        return new ConnectionHandler<>() {
            private boolean hasCarriedRequest;

            @Override
            public void onMessage(RaftRequest request) {
                hasCarriedRequest = true;
                listener.onRequest(connection, request);
            }

            @Override
            public void onClose() {
                acceptedPeers.remove(connection.getPeer());
                if (hasCarriedRequest) {
                    listener.onDisconnect(connection.getPeer());
                }
            }
        };
    }

    /** Opens the missing connections to {@code peers}, and closes those to other nodes. */
    void updateConnections(List<NodeId> peers) {
        ordered.updateConnections(peers);
        bypass.updateConnections(peers);
    }

    /** Sends {@code request}, or drops it between connections. */
    void sendRequest(NodeId peer, RaftRequest request) {
        ordered.sendRequest(peer, request);
    }

    /** Like {@link #sendRequest}, but the request may overtake earlier ones. */
    void sendBypassRequest(NodeId peer, RaftRequest request) {
        bypass.sendRequest(peer, request);
    }

    /** One outgoing connection to each peer. */
    private final class ConnectionSet {
        private final BiConsumer<NodeId, RaftResponse> onResponse;
        private final Consumer<NodeId> onClose;
        private final Map<NodeId, Connection<RaftRequest>> connections = new TreeMap<>();

        ConnectionSet(BiConsumer<NodeId, RaftResponse> onResponse, Consumer<NodeId> onClose) {
            this.onResponse = onResponse;
            this.onClose = onClose;
        }

        void updateConnections(List<NodeId> peers) {
            for (NodeId peer : List.copyOf(connections.keySet())) {
                if (!peers.contains(peer)) {
                    requireNonNull(connections.remove(peer)).close();
                }
            }
            peers.forEach(peer -> connections.computeIfAbsent(peer, this::openConnection));
        }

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
                    onResponse.accept(peer, response);
                }

                @Override
                public void onClose() {
                    connections.remove(peer);
                    onClose.accept(peer);
                }
            });
        }
    }
}
