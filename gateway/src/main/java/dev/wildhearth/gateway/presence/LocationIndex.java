package dev.wildhearth.gateway.presence;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Players' locations by id and by area. */
final class LocationIndex {
    /** A player in the index. Viewers keep references to it, and so follow the player without look-ups. */
    static final class IndexedPlayer {
        final long playerId;
        PlayerLocation location;
        /** Copies of the location's coordinates, which viewers read with one memory access instead of three. */
        int x;

        int y;
        int z;
        NodeId gatewayId;
        boolean isRemoved;
        /** While one viewer selects its players: this player's index in that viewer's previous selection, or -1. */
        int shownIndex = -1;

        private IndexedPlayer(PlayerLocation location, NodeId gatewayId) {
            playerId = location.playerId();
            setLocation(location, gatewayId);
        }

        long computeSquaredDistance(BlockPosition position) {
            return position.computeSquaredDistance(new BlockPosition(x, y, z));
        }

        private void setLocation(PlayerLocation newLocation, NodeId newGatewayId) {
            location = newLocation;
            gatewayId = newGatewayId;
            x = location.position().x();
            y = location.position().y();
            z = location.position().z();
        }
    }

    private final Long2ObjectMap<IndexedPlayer> playersById = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<List<IndexedPlayer>> playersByArea = new Long2ObjectOpenHashMap<>();

    @Nullable
    IndexedPlayer findPlayer(long playerId) {
        return playersById.get(playerId);
    }

    Collection<IndexedPlayer> getPlayers() {
        return playersById.values();
    }

    List<IndexedPlayer> getPlayersInArea(long areaCode) {
        return playersByArea.getOrDefault(areaCode, List.of());
    }

    /** Records {@code location}, unless the index has the player from a later login. */
    void putLocation(PlayerLocation location, NodeId gatewayId) {
        IndexedPlayer player = playersById.get(location.playerId());
        if (player == null) {
            player = new IndexedPlayer(location, gatewayId);
            playersById.put(location.playerId(), player);
            addToArea(player, location.computeAreaCode());
        } else if (location.epoch() >= player.location.epoch()) {
            if (location.computeAreaCode() != player.location.computeAreaCode()) {
                removeFromArea(player);
                addToArea(player, location.computeAreaCode());
            }
            player.setLocation(location, gatewayId);
        }
    }

    /** Removes a player, unless another gateway than {@code gatewayId} has reported the player since. */
    void removePlayer(long playerId, NodeId gatewayId) {
        IndexedPlayer player = playersById.get(playerId);
        if (player != null && player.gatewayId.equals(gatewayId)) {
            playersById.remove(playerId);
            removeFromArea(player);
            player.isRemoved = true;
        }
    }

    void removeGateway(NodeId gatewayId) {
        for (long playerId : playersById.keySet().toLongArray()) {
            removePlayer(playerId, gatewayId);
        }
    }

    private void addToArea(IndexedPlayer player, long areaCode) {
        playersByArea.computeIfAbsent(areaCode, (long _) -> new ArrayList<>(2)).add(player);
    }

    private void removeFromArea(IndexedPlayer player) {
        long areaCode = player.location.computeAreaCode();
        List<IndexedPlayer> players = playersByArea.get(areaCode);
        players.remove(player);
        if (players.isEmpty()) {
            playersByArea.remove(areaCode);
        }
    }
}
