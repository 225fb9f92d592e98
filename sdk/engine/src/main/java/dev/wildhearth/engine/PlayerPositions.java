package dev.wildhearth.engine;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.Optional;

/** The online players, as far as the worker or test fixture that runs a rule knows them. */
public interface PlayerPositions {
    /** Has no player. */
    static PlayerPositions createEmpty() {
        return new TestPlayerPositions();
    }

    /** Returns whether gateways report all players within {@code radiusBlocks} of {@code center} to this worker. */
    boolean coversRadius(BlockPosition center, int radiusBlocks);

    /** Returns the players within {@code radiusBlocks} of {@code center}, in any order. The caller may modify the list. */
    List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks);

    default boolean hasPlayerNear(BlockPosition center, int radiusBlocks) {
        return !listPlayersNear(center, radiusBlocks).isEmpty();
    }

    Optional<PlayerPosition> findPosition(long playerId);
}
