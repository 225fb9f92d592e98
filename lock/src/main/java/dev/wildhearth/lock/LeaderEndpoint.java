package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaderMessage;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Listens for a protocol that only the leader serves. A follower keeps new connections open and tells them of each new
 * leader, so that clients wait for an election without repeating handshakes.
 */
final class LeaderEndpoint<Q, R> {
    private final NodeId nodeId;
    private final Replica replica;
    private final Set<Client> clients = new LinkedHashSet<>();

    /** Present while this replica leads. */
    private @Nullable Function<Connection<R>, ConnectionHandler<Q>> acceptor;

    LeaderEndpoint(
            NodeContext context, Replica replica, Protocol<Q, LeaderMessage<R>> protocol, Duration heartbeatInterval) {
        this.nodeId = context.nodeId();
        this.replica = replica;
        context.network().listen(protocol, this::addClient);
        context.loop().scheduleRepeating(heartbeatInterval, () -> clients.forEach(Client::sendHeartbeat));
    }

    void startServing(Function<Connection<R>, ConnectionHandler<Q>> leaderAcceptor) {
        acceptor = leaderAcceptor;
        clients.forEach(client -> client.startServing(leaderAcceptor));
    }

    /** Closes every connection. The handlers get no callback, because they are discarded with the leadership term. */
    void stopServing() {
        acceptor = null;
        List.copyOf(clients).forEach(Client::close);
    }

    /** Tells waiting clients of a leader that they have not been told of. */
    void redirectClients() {
        if (acceptor == null) {
            replica.getLeaderHint()
                    .filter(leader -> !leader.equals(nodeId))
                    .ifPresent(leader -> clients.forEach(client -> client.sendRedirect(leader)));
        }
    }

    private ConnectionHandler<Q> addClient(Connection<LeaderMessage<R>> connection) {
        var client = new Client(connection);
        clients.add(client);
        if (acceptor != null) {
            client.startServing(acceptor);
        }
        redirectClients();
        return client;
    }

    private final class Client implements Connection<R>, ConnectionHandler<Q> {
        private final Connection<LeaderMessage<R>> connection;
        private @Nullable ConnectionHandler<Q> handler;
        private @Nullable NodeId announcedLeader;

        Client(Connection<LeaderMessage<R>> connection) {
            this.connection = connection;
        }

        void startServing(Function<Connection<R>, ConnectionHandler<Q>> leaderAcceptor) {
            handler = leaderAcceptor.apply(this);
            sendHeartbeat();
        }

        void sendHeartbeat() {
            if (handler != null) {
                connection.send(new LeaderMessage.Heartbeat<>());
            }
        }

        void sendRedirect(NodeId leader) {
            if (!leader.equals(announcedLeader)) {
                announcedLeader = leader;
                connection.send(new LeaderMessage.Redirect<>(leader));
            }
        }

        @Override
        public NodeId getPeer() {
            return connection.getPeer();
        }

        @Override
        public void send(R response) {
            connection.send(new LeaderMessage.Payload<>(response));
        }

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }

        @Override
        public void close() {
            clients.remove(this);
            connection.close();
        }

        @Override
        public void onMessage(Q request) {
            if (handler != null) {
                handler.onMessage(request);
            }
        }

        @Override
        public void onWritable() {
            if (handler != null) {
                handler.onWritable();
            }
        }

        @Override
        public void onClose() {
            clients.remove(this);
            if (handler != null) {
                handler.onClose();
            }
        }
    }
}
