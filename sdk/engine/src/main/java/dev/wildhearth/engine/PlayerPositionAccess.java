package dev.wildhearth.engine;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A rule's access to the {@link PlayerPositions}. It rejects the edit rather than report nobody where it cannot know. */
record PlayerPositionAccess(WorkingSet workingSet) {
    List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks) {
        requireValidRadius(radiusBlocks, 0);
        PlayerPositions positions = getPositions();
        if (!positions.coversRadius(center, radiusBlocks)) {
            throw new RejectionException(
                    "players' positions are unknown this far from the edit's anchor: center=" + center);
        }
        List<PlayerPosition> players = positions.listPlayersNear(center, radiusBlocks);
        if (players.size() > 1) {
            players.sort(Comparator.comparingLong(
                            (PlayerPosition player) -> player.position().computeSquaredDistance(center))
                    .thenComparingLong(PlayerPosition::playerId));
        }
        return List.copyOf(players);
    }

    Optional<PlayerPosition> findPosition(long playerId) {
        return getPositions().findPosition(playerId);
    }

    static void requireValidRadius(int radiusBlocks, int minRadiusBlocks) {
        if (radiusBlocks < minRadiusBlocks || radiusBlocks > PlayerPosition.MAX_RADIUS_BLOCKS) {
            throw new IllegalArgumentException("radiusBlocks must be from %d to %d: radiusBlocks=%d"
                    .formatted(minRadiusBlocks, PlayerPosition.MAX_RADIUS_BLOCKS, radiusBlocks));
        }
    }

    private PlayerPositions getPositions() {
        workingSet.countAccess();
        if (!workingSet.rules.needsPlayerPositions()) {
            throw new RuleFaultException("no plug-in has called enablePlayerPositions");
        }
        workingSet.requireClusterVersion("positions", EntityState.CLUSTER_VERSION);
        return workingSet.environment.getPlayerPositions();
    }
}
