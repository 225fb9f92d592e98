package dev.wildhearth.gateway.presence;

import dev.wildhearth.cluster.presence.PlayerListProtocol;
import dev.wildhearth.gateway.presence.PresenceProtocol.InterestChange;
import dev.wildhearth.gateway.presence.PresenceProtocol.LocationChanges;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves the locations of this gateway's own players to other gateways and to administrators. */
final class LocationPublisher {
    private final NodeId nodeId;
    private final LocationIndex localPlayers = new LocationIndex();
    private final List<Subscriber> subscribers = new ArrayList<>();

    /** The inverse of the subscribers' {@code areas}, so that the cost of a move does not grow with the cluster. */
    private final Long2ObjectMap<List<Subscriber>> subscribersByArea = new Long2ObjectOpenHashMap<>();

    LocationPublisher(NodeContext context) {
        nodeId = context.nodeId();
        context.network().listen(PresenceProtocol.PROTOCOL, connection -> {
            var subscriber = new Subscriber(connection);
            subscribers.add(subscriber);
            return subscriber;
        });
        context.network().listen(PlayerListProtocol.PROTOCOL, connection -> new ConnectionHandler<>() {
            @Override
            public void onMessage(PlayerListProtocol.Query query) {
                connection.send(listPlayers(query));
            }

            @Override
            public void onClose() {}
        });
    }

    LocationIndex getLocalPlayers() {
        return localPlayers;
    }

    /** Adds a move or, with {@code null}, a logout to the next batches. Each batch may name a player only once. */
    void publishLocation(long playerId, @Nullable PlayerLocation location) {
        long previousArea = localPlayers.findAreaCode(playerId);
        long area = location == null ? -1 : location.computeAreaCode();
        if (previousArea != area) {
            for (Subscriber subscriber : getSubscribers(previousArea)) {
                if (location == null || !subscriber.areas.contains(area)) {
                    subscriber.removedPlayerIds.add(playerId);
                }
            }
        }
        if (location == null) {
            localPlayers.removePlayer(playerId, nodeId);
        } else {
            for (Subscriber subscriber : getSubscribers(area)) {
                subscriber.locations.add(location);
            }
            localPlayers.putLocation(location, nodeId);
        }
    }

    /** Sends the batches. A subscriber that does not read is disconnected, and starts again when it can. */
    void flushBatches() {
        for (Subscriber subscriber : List.copyOf(subscribers)) {
            if (subscriber.connection.isWritable()) {
                subscriber.flushBatch();
            } else {
                subscriber.connection.close();
                subscriber.onClose();
            }
        }
    }

    private List<Subscriber> getSubscribers(long areaCode) {
        return subscribersByArea.getOrDefault(areaCode, List.of());
    }

    private PlayerListProtocol.Result listPlayers(PlayerListProtocol.Query query) {
        List<PlayerListProtocol.OnlinePlayer> players = localPlayers
                .streamLocations()
                .filter(location -> query.contains(location.position()))
                .limit(Math.max(0, query.maxCount()))
                .map(location -> new PlayerListProtocol.OnlinePlayer(location.playerId(), location.position()))
                .toList();
        return new PlayerListProtocol.Result(query.requestId(), localPlayers.getPlayerCount(), players);
    }

    private final class Subscriber implements ConnectionHandler<InterestChange> {
        final Connection<LocationChanges> connection;
        final LongSet areas = new LongOpenHashSet();
        final List<PlayerLocation> locations = new ArrayList<>();
        final LongArrayList removedPlayerIds = new LongArrayList();

        Subscriber(Connection<LocationChanges> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(InterestChange change) {
            // A round may be in progress, and its moves must precede the removals below.
            flushBatch();
            for (long areaCode : change.removedAreas()) {
                if (areas.remove(areaCode)) {
                    removeFromArea(areaCode);
                }
                localPlayers
                        .getSlotsInArea(areaCode)
                        .forEach(slot -> removedPlayerIds.add(localPlayers.getPlayerId(slot)));
            }
            for (long areaCode : change.addedAreas()) {
                if (areas.add(areaCode)) {
                    subscribersByArea
                            .computeIfAbsent(areaCode, (long _) -> new ArrayList<>(1))
                            .add(this);
                }
                localPlayers.getSlotsInArea(areaCode).forEach(slot -> locations.add(localPlayers.getLocation(slot)));
            }
            flushBatch();
        }

        @Override
        public void onClose() {
            subscribers.remove(this);
            areas.forEach(this::removeFromArea);
            areas.clear();
        }

        private void removeFromArea(long areaCode) {
            List<Subscriber> areaSubscribers = subscribersByArea.get(areaCode);
            areaSubscribers.remove(this);
            if (areaSubscribers.isEmpty()) {
                subscribersByArea.remove(areaCode);
            }
        }

        void flushBatch() {
            if (!locations.isEmpty() || !removedPlayerIds.isEmpty()) {
                connection.send(new LocationChanges(List.copyOf(locations), removedPlayerIds.toLongArray()));
                locations.clear();
                removedPlayerIds.clear();
            }
        }
    }
}
