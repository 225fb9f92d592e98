package dev.wildhearth.gateway.presence;

import dev.wildhearth.cluster.edit.PositionProtocol;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends the positions of this gateway's players to the workers that ask for them. Without any, it does nothing. */
final class PositionPublisher {
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private final EventLoop loop;
    private final PlacementView placement;
    private final LocationIndex players;
    private final LongConsumer worldTimeListener;
    private boolean isScheduled;

    PositionPublisher(
            NodeContext context, PlacementView placement, LocationIndex players, LongConsumer worldTimeListener) {
        this.worldTimeListener = worldTimeListener;
        loop = context.loop();
        this.placement = placement;
        this.players = players;
        context.network().listen(PositionProtocol.PROTOCOL, Subscriber::new);
    }

    private void scheduleRound() {
        if (!isScheduled && !subscribers.isEmpty()) {
            isScheduled = true;
            loop.schedule(PositionProtocol.SEND_INTERVAL, this::sendPositions);
        }
    }

    private void sendPositions() {
        var playersByWorker = new HashMap<NodeId, List<PositionProtocol.Player>>();
        var areaPlayers = new ArrayList<PositionProtocol.Player>();
        var areaWorkerIds = new ArrayList<NodeId>();
        for (long areaCode : players.listAreaCodes()) {
            areaPlayers.clear();
            IntArrayList slots = players.getSlotsInArea(areaCode);
            for (int index = 0; index < slots.size(); index++) {
                PlayerLocation location = players.getLocation(slots.getInt(index));
                areaPlayers.add(
                        new PositionProtocol.Player(location.playerId(), location.epoch(), location.position()));
            }
            areaWorkerIds.clear();
            for (AreaId areaId : new AreaId(areaCode).listNeighborhood()) {
                NodeId workerId = placement.findOwner(areaId).orElse(null);
                if (workerId != null && !areaWorkerIds.contains(workerId)) {
                    areaWorkerIds.add(workerId);
                    playersByWorker
                            .computeIfAbsent(workerId, _ -> new ArrayList<>())
                            .addAll(areaPlayers);
                }
            }
        }
        List.copyOf(subscribers)
                .forEach(subscriber ->
                        subscriber.sendPlayers(playersByWorker.getOrDefault(subscriber.workerId, List.of())));
        isScheduled = false;
        scheduleRound();
    }

    private final class Subscriber implements ConnectionHandler<PositionProtocol.Subscription> {
        final Connection<PositionProtocol.Positions> connection;

        @Nullable
        NodeId workerId;

        boolean hasPlayers;

        Subscriber(Connection<PositionProtocol.Positions> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(PositionProtocol.Subscription subscription) {
            workerId = subscription.workerId();
            worldTimeListener.accept(subscription.worldTimeMillis());
            subscribers.add(this);
            scheduleRound();
        }

        @Override
        public void onClose() {
            subscribers.remove(this);
        }

        /** A worker that does not read misses this list, and gets a later one. */
        void sendPlayers(List<PositionProtocol.Player> newPlayers) {
            if (connection.isWritable() && (hasPlayers || !newPlayers.isEmpty())) {
                hasPlayers = !newPlayers.isEmpty();
                connection.send(new PositionProtocol.Positions(newPlayers));
            }
        }
    }
}
