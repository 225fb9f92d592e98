package dev.wildhearth.engine;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.Optional;

/** The online players, as far as the worker or test fixture that runs a rule knows them. */
public interface PlayerPositions {
    /** In the order from best to worst. */
    enum Coverage {
        COMPLETE,
        /** The gateways have been asked, and answer within a few ticks. */
        PENDING,
        /** They cannot be asked. */
        UNAVAILABLE
    }

    /** Has no player. */
    static PlayerPositions createEmpty() {
        return new TestPlayerPositions();
    }

    /** Has the gateways report all players within {@code radiusBlocks} of {@code center} for a while. */
    default Coverage requestRadius(BlockPosition center, int radiusBlocks) {
        return Coverage.COMPLETE;
    }

    /** Has the gateways report a player for a while, wherever that player is. */
    default Coverage requestPlayer(long playerId) {
        return Coverage.COMPLETE;
    }

    /** Returns the players within {@code radiusBlocks} of {@code center}, in any order. The caller may modify the list. */
    List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks);

    default boolean hasPlayerNear(BlockPosition center, int radiusBlocks) {
        return !listPlayersNear(center, radiusBlocks).isEmpty();
    }

    Optional<PlayerPosition> findPosition(long playerId);
}
