package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The connections of one protocol whose clients connect to every replica and send requests to the leader. */
abstract class LeaderService<Q> {
    final Leadership leadership;
    final LogStateMachine state;
    private final Set<Connection<LeaderMessage>> connections = new LinkedHashSet<>();

    LeaderService(Leadership leadership, LogStateMachine state) {
        this.leadership = leadership;
        this.state = state;
    }

    abstract void handleRequest(Connection<LeaderMessage> connection, Q request);

    /** Returns the state that a client receives at the start of each epoch. */
    List<LeaderMessage> listInitialMessages() {
        return List.of();
    }

    /** Returns whether clients are told of the current epoch. */
    boolean isAnnouncing() {
        return leadership.isAccepting();
    }

    void onConnect(Connection<LeaderMessage> connection) {}

    void onDisconnect(Connection<LeaderMessage> connection) {}

    final ConnectionHandler<Q> acceptConnection(Connection<LeaderMessage> connection) {
        onConnect(connection);
        connections.add(connection);
        if (isAnnouncing()) {
            announceEpoch(connection);
        }
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(Q request) {
                handleRequest(connection, request);
            }

            @Override
            public void onClose() {
                closeConnection(connection);
            }
        };
    }

    final void closeConnection(Connection<LeaderMessage> connection) {
        connection.close();
        connections.remove(connection);
        onDisconnect(connection);
    }

    final Stream<NodeId> streamPeers() {
        return connections.stream().map(Connection::getPeer);
    }

    final void broadcastEpoch() {
        if (isAnnouncing()) {
            connections.forEach(this::announceEpoch);
        }
    }

    final void broadcastMessage(LeaderMessage message) {
        connections.forEach(connection -> connection.send(message));
    }

    /** A new client knows no epoch, so without the confirmation a deposed leader could give it an old partition map. */
    private void announceEpoch(Connection<LeaderMessage> connection) {
        leadership.confirmLeadership(() -> {
            connection.send(new LeaderMessage.EpochStarted(state.getEpoch()));
            listInitialMessages().forEach(connection::send);
        });
    }
}
