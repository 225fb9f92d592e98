package dev.wildhearth.engine;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.world.BlockPosition;
import java.util.Optional;
import java.util.stream.Stream;

/** The online players, as far as the worker or test fixture that runs a rule knows them. */
public interface PlayerPositions {
    /** Has no player. */
    PlayerPositions NONE = new TestPlayerPositions();

    /** Returns whether gateways report all players within {@code radiusBlocks} of {@code center} to this worker. */
    boolean coversRadius(BlockPosition center, int radiusBlocks);

    /** Returns the players within {@code radiusBlocks} of {@code center}, in any order. */
    Stream<PlayerPosition> streamPlayersNear(BlockPosition center, int radiusBlocks);

    Optional<PlayerPosition> findPosition(long playerId);
}
