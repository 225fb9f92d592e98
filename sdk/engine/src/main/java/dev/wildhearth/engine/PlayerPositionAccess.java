package dev.wildhearth.engine;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.engine.PlayerPositions.Coverage;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A rule's access to the {@link PlayerPositions}. A run that asks for positions which its worker lacks continues, so that it
 * requests all of them, and is then discarded as incomplete.
 *
 * @param actor the player of the request, whose position needs no report
 */
record PlayerPositionAccess(WorkingSet workingSet, @Nullable Actor actor) {
    List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks) {
        requireValidRadius(radiusBlocks, 0);
        PlayerPositions positions = getPositions();
        Coverage coverage = positions.requestRadius(center, radiusBlocks);
        if (coverage == Coverage.UNAVAILABLE) {
            throw new RejectionException(
                    "players' positions are unknown this far from the edit's anchor: center=" + center);
        }
        if (coverage == Coverage.PENDING) {
            workingSet.markPositionsMissing();
        }
        List<PlayerPosition> players = positions.listPlayersNear(center, radiusBlocks);
        if (actor != null) {
            players.removeIf(player -> player.playerId() == actor.playerId());
            if (actor.position().computeSquaredDistance(center) <= (long) radiusBlocks * radiusBlocks) {
                players.add(toPosition(actor));
            }
        }
        if (players.size() > 1) {
            players.sort(Comparator.comparingLong(
                            (PlayerPosition player) -> player.position().computeSquaredDistance(center))
                    .thenComparingLong(PlayerPosition::playerId));
        }
        return List.copyOf(players);
    }

    Optional<PlayerPosition> findPosition(long playerId) {
        PlayerPositions positions = getPositions();
        if (actor != null && playerId == actor.playerId()) {
            return Optional.of(toPosition(actor));
        }
        Coverage coverage = positions.requestPlayer(playerId);
        Optional<PlayerPosition> position = positions.findPosition(playerId);
        if (position.isEmpty() && coverage == Coverage.PENDING) {
            workingSet.markPositionsMissing();
        }
        return position;
    }

    private static PlayerPosition toPosition(Actor actor) {
        return new PlayerPosition(actor.playerId(), actor.position(), 0);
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
