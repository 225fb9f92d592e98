package dev.wildhearth.gateway.presence;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Batches;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Actor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.OptionalInt;
import java.util.function.LongConsumer;

/** Lets players see each other, also across gateways. It works in rounds, two per update interval. */
public final class PresenceService {
    private final NodeId nodeId;
    private final EventLoop loop;
    private final PresenceSettings settings;

    /** This gateway's players, and other gateways' players in subscribed areas. */
    private final LocationIndex visiblePlayers = new LocationIndex();

    private final PresenceSchedule schedule = new PresenceSchedule();
    private final LocationPublisher publisher;
    private final LocationSubscriber subscriber;
    private final Long2ObjectMap<PlayerPresence> playersById = new Long2ObjectOpenHashMap<>();

    /** Players who left or were hidden in this round. */
    private final LongSet departedPlayerIds = new LongOpenHashSet();

    private boolean isRoundRunning;

    public PresenceService(NodeContext context, PresenceSettings settings) {
        this.nodeId = context.nodeId();
        this.loop = context.loop();
        this.settings = settings;
        publisher = new LocationPublisher(context);
        subscriber = new LocationSubscriber(context, visiblePlayers);
        loop.scheduleRepeating(settings.updateInterval().dividedBy(2), this::runRound);
    }

    /** Lets workers subscribe to the positions of this gateway's players, for their rules. They report the world time. */
    public void startServingWorkers(NodeContext context, PlacementView placement, LongConsumer worldTimeListener) {
        var _ = new PositionPublisher(context, placement, publisher.getLocalPlayers(), worldTimeListener);
    }

    /**
     * Adds a player, replacing any earlier connection of that player.
     *
     * @param viewRadiusChunks empty if the client is shown nobody
     */
    public PlayerPresence addPlayer(Actor actor, long epoch, OptionalInt viewRadiusChunks, Runnable flushRequester) {
        NearbyPlayerView view = viewRadiusChunks.isPresent() && settings.maxNearbyPlayers() > 0
                ? new NearbyPlayerView(
                        visiblePlayers, subscriber, viewRadiusChunks.getAsInt(), settings.maxNearbyPlayers())
                : null;
        var player = new PlayerPresence(
                schedule, new PlayerLocation(actor.playerId(), epoch, actor.position()), view, flushRequester);
        playersById.put(actor.playerId(), player);
        departedPlayerIds.remove(actor.playerId());
        return player;
    }

    public void removePlayer(PlayerPresence player) {
        player.close();
        if (playersById.remove(player.getPlayerId(), player)) {
            departedPlayerIds.add(player.getPlayerId());
        }
    }

    /** Hides a connected player from others, or shows the player again. */
    public void setVisible(PlayerPresence player, boolean isVisible) {
        if (player.setVisible(isVisible) && !isVisible && player.equals(playersById.get(player.getPlayerId()))) {
            departedPlayerIds.add(player.getPlayerId());
        }
    }

    private void runRound() {
        if (isRoundRunning) {
            return;
        }
        isRoundRunning = true;
        for (long playerId : departedPlayerIds.toLongArray()) {
            visiblePlayers.removePlayer(playerId, nodeId);
            publisher.publishLocation(playerId, null);
        }
        departedPlayerIds.clear();
        Batches.scanItems(loop, schedule.takeMovedPlayers(), this::publishMove, this::finishRound);
    }

    /** Skips a player who has left or has logged in again. */
    private void publishMove(PlayerPresence player) {
        PlayerLocation location = player.findLocation();
        if (location != null && player.equals(playersById.get(player.getPlayerId()))) {
            visiblePlayers.putLocation(location, nodeId);
            publisher.publishLocation(location.playerId(), location);
        }
    }

    private void finishRound() {
        isRoundRunning = false;
        publisher.flushBatches();
        subscriber.flushInterest();
        Batches.scanItems(loop, schedule.startRound(), PlayerPresence::requestUpdate, () -> {});
    }
}
