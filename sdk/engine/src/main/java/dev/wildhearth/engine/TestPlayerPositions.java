package dev.wildhearth.engine;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The online players of a {@link TestWorld}. Their positions have the age 0. */
final class TestPlayerPositions implements PlayerPositions {
    private final Map<Long, PlayerPosition> positionsById = new TreeMap<>();

    void setPosition(long playerId, BlockPosition position) {
        positionsById.put(playerId, new PlayerPosition(playerId, position, 0));
    }

    void removePlayer(long playerId) {
        positionsById.remove(playerId);
    }

    @Override
    public List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks) {
        return positionsById.values().stream()
                .filter(player ->
                        player.position().computeSquaredDistance(center) <= (long) radiusBlocks * radiusBlocks)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    @Override
    public Optional<PlayerPosition> findPosition(long playerId) {
        return Optional.ofNullable(positionsById.get(playerId));
    }
}
