package dev.wildhearth.gateway.presence;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PositionProtocol;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends the positions of this gateway's players to the workers that ask for them. Without any, it does nothing. */
final class PositionPublisher {
    /** Limits the rounds that answer new subscriptions, because each visits all players. */
    private static final Duration MIN_ANSWER_INTERVAL = Duration.ofMillis(50);

    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private final EventLoop loop;
    private final PlacementView placement;
    private final LocationIndex players;
    private final LongConsumer worldTimeListener;
    private final Pacer answerPacer;
    private boolean isScheduled;

    PositionPublisher(
            NodeContext context, PlacementView placement, LocationIndex players, LongConsumer worldTimeListener) {
        this.worldTimeListener = worldTimeListener;
        loop = context.loop();
        this.placement = placement;
        this.players = players;
        answerPacer = new Pacer(loop, MIN_ANSWER_INTERVAL, () -> sendPositions(Subscriber::awaitsAnswer));
        context.network().listen(PositionProtocol.PROTOCOL, Subscriber::new);
    }

    private void scheduleRound() {
        if (!isScheduled && !subscribers.isEmpty()) {
            isScheduled = true;
            loop.schedule(PositionProtocol.SEND_INTERVAL, () -> {
                sendPositions(_ -> true);
                isScheduled = false;
                scheduleRound();
            });
        }
    }

    private void sendPositions(Predicate<Subscriber> isRecipient) {
        var playersByWorker = new HashMap<NodeId, List<PositionProtocol.Player>>();
        var areaPlayers = new ArrayList<PositionProtocol.Player>();
        var areaWorkerIds = new ArrayList<NodeId>();
        for (long areaCode : players.listAreaCodes()) {
            areaPlayers.clear();
            addPlayersInArea(areaCode, areaPlayers);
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
        for (Subscriber subscriber : subscribers.stream().filter(isRecipient).toList()) {
            subscriber.sendPlayers(playersByWorker.getOrDefault(subscriber.getWorkerId(), List.of()));
        }
    }

    private void addPlayersInArea(long areaCode, List<PositionProtocol.Player> result) {
        IntArrayList slots = players.getSlotsInArea(areaCode);
        for (int index = 0; index < slots.size(); index++) {
            result.add(toPlayer(players.getLocation(slots.getInt(index))));
        }
    }

    private static PositionProtocol.Player toPlayer(PlayerLocation location) {
        return new PositionProtocol.Player(location.playerId(), location.epoch(), location.position());
    }

    private final class Subscriber implements ConnectionHandler<PositionProtocol.Subscription> {
        private final Connection<PositionProtocol.Positions> connection;
        private PositionProtocol.@Nullable Subscription subscription;
        private long answeredNumber;
        private boolean hasPlayers;

        Subscriber(Connection<PositionProtocol.Positions> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(PositionProtocol.Subscription newSubscription) {
            subscription = newSubscription;
            worldTimeListener.accept(newSubscription.worldTimeMillis());
            subscribers.add(this);
            scheduleRound();
            if (awaitsAnswer()) {
                answerPacer.requestRun();
            }
        }

        @Override
        public void onClose() {
            subscribers.remove(this);
        }

        NodeId getWorkerId() {
            return requireNonNull(subscription).workerId();
        }

        boolean awaitsAnswer() {
            return requireNonNull(subscription).number() != answeredNumber;
        }

        /** A worker that does not read misses this list, and gets a later one. It ignores a player's second entry. */
        void sendPlayers(List<PositionProtocol.Player> nearbyPlayers) {
            if (!connection.isWritable()) {
                return;
            }
            var newPlayers = new ArrayList<>(nearbyPlayers);
            for (long areaCode : requireNonNull(subscription).areaCodes()) {
                addPlayersInArea(areaCode, newPlayers);
            }
            for (long playerId : subscription.playerIds()) {
                PlayerLocation location = players.findLocation(playerId);
                if (location != null) {
                    newPlayers.add(toPlayer(location));
                }
            }
            if (hasPlayers || !newPlayers.isEmpty() || awaitsAnswer()) {
                hasPlayers = !newPlayers.isEmpty();
                answeredNumber = subscription.number();
                connection.send(new PositionProtocol.Positions(newPlayers, answeredNumber));
            }
        }
    }
}
