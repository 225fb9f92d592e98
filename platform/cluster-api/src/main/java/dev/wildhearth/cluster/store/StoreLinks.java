package dev.wildhearth.cluster.store;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection open to every serving chunk store, so that a failover needs no handshake. A store must send a
 * message as soon as it accepts a connection.
 *
 * @param <S> the owner's state for one connection
 */
final class StoreLinks<Q, R, S> {
    /** Receives the events of established connections. */
    interface Listener<Q, R, S> {
        S onOpen(Connection<Q> connection);

        void onMessage(S state, R message);

        void onClose(S state);
    }

    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);

    private final NodeContext context;
    private final Protocol<Q, R> protocol;
    private final PartitionView partitionView;
    private final Listener<Q, R, S> listener;
    private final EventLoop.Timer reconnectTimer;
    private final Map<NodeId, Link> links = new TreeMap<>();

    /** Each partition's copies, in order of preference. */
    private final List<List<Link>> linksByPartition;

    private boolean isClosed;

    StoreLinks(
            NodeContext context,
            Protocol<Q, R> protocol,
            int partitionCount,
            PartitionView partitionView,
            Listener<Q, R, S> listener) {
        this.context = context;
        this.protocol = protocol;
        this.partitionView = partitionView;
        this.listener = listener;
        linksByPartition = new ArrayList<>(Collections.nCopies(partitionCount, List.of()));
        reconnectTimer = context.loop().scheduleRepeating(RECONNECT_INTERVAL, this::connectLinks);
        partitionView.addListener(this::applyAssignment);
        context.slowNodes().addListener(this::applyAssignment);
        context.loop().execute(this::applyAssignment);
    }

    /** Returns the most preferred connected copy of {@code partition} that matches {@code filter}. */
    @Nullable
    S findStore(int partition, Predicate<S> filter) {
        for (Link link : linksByPartition.get(partition)) {
            if (link.state != null && filter.test(link.state)) {
                return link.state;
            }
        }
        return null;
    }

    boolean hasConnectedStore() {
        return links.values().stream().anyMatch(link -> link.state != null);
    }

    /** A partition is reachable if enough connected copies match {@code isCurrent}, or if all its copies are connected. */
    StoreReachability computeReachability(Predicate<S> isCurrent) {
        int reachableCount = 0;
        for (List<Link> copies : linksByPartition) {
            int connectedCount = 0;
            int voterCount = 0;
            for (Link link : copies) {
                if (link.state != null) {
                    connectedCount++;
                    voterCount += isCurrent.test(link.state) ? 1 : 0;
                }
            }
            boolean areAllConnected = !copies.isEmpty() && connectedCount == copies.size();
            if (areAllConnected
                    || 2 * voterCount > copies.size()
                    || (voterCount > 0 && ReadQuorum.allowsFallback(copies.size()))) {
                reachableCount++;
            }
        }
        return new StoreReachability(
                reachableCount,
                linksByPartition.size() - reachableCount,
                listStores(link -> link.state != null),
                listStores(link -> link.state == null));
    }

    private List<NodeId> listStores(Predicate<Link> filter) {
        return links.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    void forEachStore(Consumer<S> action) {
        for (Link link : links.values()) {
            if (link.state != null) {
                action.accept(link.state);
            }
        }
    }

    void close() {
        isClosed = true;
        reconnectTimer.cancel();
        links.values().forEach(Link::disconnect);
    }

    private void applyAssignment() {
        if (isClosed) {
            return;
        }
        var unusedStores = new TreeSet<>(links.keySet());
        for (int partition = 0; partition < linksByPartition.size(); partition++) {
            var copies = new ArrayList<Link>();
            for (NodeId store : rankStores(partition)) {
                unusedStores.remove(store);
                copies.add(links.computeIfAbsent(store, _ -> new Link()));
            }
            linksByPartition.set(partition, copies);
        }
        unusedStores.forEach(store -> requireNonNull(links.remove(store)).disconnect());
        connectLinks();
    }

    /** Ranks slow stores last and this node's zone first, and rotates the other copies so that their load is even. */
    private List<NodeId> rankStores(int partition) {
        var stores = new ArrayList<>(partitionView.getServingStores(partition));
        Collections.sort(stores);
        Collections.rotate(stores, partition + context.nodeId().index());
        String ownZone = context.topology().getZone(context.nodeId());
        stores.sort(
                Comparator.comparing(store -> !context.topology().getZone(store).equals(ownZone)));
        stores.sort(Comparator.comparing(context.slowNodes()::contains));
        return stores;
    }

    private void connectLinks() {
        links.forEach((store, link) -> {
            if (link.connection == null) {
                link.connection = context.network().connect(store, protocol, link);
            }
        });
    }

    private final class Link implements ConnectionHandler<R> {
        private @Nullable Connection<Q> connection;

        /** Present from the connection's first message until it closes. */
        private @Nullable S state;

        @Override
        public void onMessage(R message) {
            if (state == null) {
                state = listener.onOpen(requireNonNull(connection));
            }
            listener.onMessage(state, message);
        }

        @Override
        public void onClose() {
            S closedState = state;
            connection = null;
            state = null;
            if (closedState != null && !isClosed) {
                listener.onClose(closedState);
            }
        }

        void disconnect() {
            if (connection != null) {
                connection.close();
                onClose();
            }
        }
    }
}
