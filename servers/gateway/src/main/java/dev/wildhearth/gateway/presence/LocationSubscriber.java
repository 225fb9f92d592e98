package dev.wildhearth.gateway.presence;

import dev.wildhearth.gateway.presence.PresenceProtocol.InterestChange;
import dev.wildhearth.gateway.presence.PresenceProtocol.LocationChanges;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Copies other gateways' players into an index, for the areas that this gateway's players see. */
final class LocationSubscriber {
    private static final Duration RECONNECT_PERIOD = Duration.ofSeconds(1);

    private final NodeContext context;
    private final LocationIndex index;
    private final Map<NodeId, Connection<InterestChange>> connections = new LinkedHashMap<>();
    private final Long2IntOpenHashMap viewerCountsByArea = new Long2IntOpenHashMap();

    /** The areas that every open connection has been told of. */
    private final LongSet subscribedAreas = new LongOpenHashSet();

    /** The areas that gained their first viewer or lost their last since the last flush. */
    private final LongArrayList changedAreas = new LongArrayList();

    LocationSubscriber(NodeContext context, LocationIndex index) {
        this.context = context;
        this.index = index;
        context.loop().scheduleRepeating(RECONNECT_PERIOD, this::connectToGateways);
    }

    void retainArea(long areaCode) {
        if (viewerCountsByArea.addTo(areaCode, 1) == 0) {
            changedAreas.add(areaCode);
        }
    }

    void releaseArea(long areaCode) {
        if (viewerCountsByArea.addTo(areaCode, -1) == 1) {
            viewerCountsByArea.remove(areaCode);
            changedAreas.add(areaCode);
        }
    }

    void flushInterest() {
        var addedAreas = new LongArrayList();
        var removedAreas = new LongArrayList();
        for (long areaCode : changedAreas.toLongArray()) {
            if (viewerCountsByArea.containsKey(areaCode)) {
                if (subscribedAreas.add(areaCode)) {
                    addedAreas.add(areaCode);
                }
            } else if (subscribedAreas.remove(areaCode)) {
                removedAreas.add(areaCode);
            }
        }
        changedAreas.clear();
        if (!addedAreas.isEmpty() || !removedAreas.isEmpty()) {
            var change = new InterestChange(addedAreas.toLongArray(), removedAreas.toLongArray());
            connections.values().forEach(connection -> connection.send(change));
        }
    }

    private void connectToGateways() {
        for (NodeId gatewayId : context.topology().getNodes(Role.GATEWAY)) {
            if (!subscribedAreas.isEmpty()
                    && !gatewayId.equals(context.nodeId())
                    && !connections.containsKey(gatewayId)) {
                Connection<InterestChange> connection =
                        context.network().connect(gatewayId, PresenceProtocol.PROTOCOL, createHandler(gatewayId));
                connection.send(new InterestChange(subscribedAreas.toLongArray(), new long[0]));
                connections.put(gatewayId, connection);
            }
        }
    }

    private ConnectionHandler<LocationChanges> createHandler(NodeId gatewayId) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(LocationChanges changes) {
                for (long playerId : changes.removedPlayerIds()) {
                    index.removePlayer(playerId, gatewayId);
                }
                changes.locations().forEach(location -> index.putLocation(location, gatewayId));
            }

            @Override
            public void onClose() {
                connections.remove(gatewayId);
                index.removeGateway(gatewayId);
            }
        };
    }
}
