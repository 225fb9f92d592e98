package dev.wildhearth.lock;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.lock.LeaderMessage;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Listens for a protocol that only the leader serves. Clients stay connected to followers too, so a new leader reaches
 * all of them with one message each.
 */
final class LeaderEndpoint<Q, R> {
    private final Replica replica;
    private final Set<Client> clients = new LinkedHashSet<>();

    /** Present while this replica leads. */
    private @Nullable Function<Connection<R>, ConnectionHandler<Q>> acceptor;

    LeaderEndpoint(NodeContext context, Replica replica, Protocol<Q, LeaderMessage<R>> protocol) {
        this.replica = replica;
        context.network().listen(protocol, this::addClient);
        context.loop()
                .scheduleRepeating(LeaderConnection.HEARTBEAT_INTERVAL, () -> clients.forEach(Client::sendHeartbeat));
    }

    void startServing(Function<Connection<R>, ConnectionHandler<Q>> leaderAcceptor) {
        acceptor = leaderAcceptor;
        clients.forEach(client -> client.startServing(leaderAcceptor));
    }

    /** The handlers get no callback, because they are discarded with the leadership term. */
    void stopServing() {
        acceptor = null;
        clients.forEach(Client::stopServing);
    }

    Set<NodeId> getConnectedPeers() {
        return clients.stream().map(Client::getPeer).collect(Collectors.toSet());
    }

    private ConnectionHandler<Q> addClient(Connection<LeaderMessage<R>> connection) {
        var client = new Client(connection);
        clients.add(client);
        if (acceptor != null) {
            client.startServing(acceptor);
        }
        return client;
    }

    private final class Client implements Connection<R>, ConnectionHandler<Q> {
        private final Connection<LeaderMessage<R>> connection;
        private @Nullable ConnectionHandler<Q> handler;

        Client(Connection<LeaderMessage<R>> connection) {
            this.connection = connection;
        }

        void startServing(Function<Connection<R>, ConnectionHandler<Q>> leaderAcceptor) {
            replica.confirmLeadership(() -> {
                if (clients.contains(this)) {
                    handler = leaderAcceptor.apply(this);
                    connection.send(new LeaderMessage.TermStarted<>(replica.getTerm()));
                }
            });
        }

        void stopServing() {
            handler = null;
            connection.send(new LeaderMessage.TermEnded<>());
        }

        void sendHeartbeat() {
            connection.send(new LeaderMessage.Heartbeat<>());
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
