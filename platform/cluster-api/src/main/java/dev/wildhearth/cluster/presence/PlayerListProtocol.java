package dev.wildhearth.cluster.presence;

import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import java.util.List;

/** Lists the players that are connected to one gateway. A map of the whole world needs a query to every gateway. */
public final class PlayerListProtocol {
    public static final Protocol<Query, Result> PROTOCOL =
            Protocol.of("player-list", 1, Query.class, Result.class, Role.ADMIN);

    /** Selects at most {@code maxCount} players in a rectangle. Bounds are inclusive block coordinates. */
    public record Query(long requestId, int minX, int minZ, int maxX, int maxZ, int maxCount) {
        public boolean contains(BlockPosition position) {
            return position.x() >= minX && position.x() <= maxX && position.z() >= minZ && position.z() <= maxZ;
        }
    }

    /** Answers a {@link Query}. {@code onlineCount} includes the gateway's players outside the rectangle. */
    public record Result(long requestId, int onlineCount, List<OnlinePlayer> players) {}

    /** A connected player and the last position that the gateway accepted. */
    public record OnlinePlayer(long playerId, BlockPosition position) {}

    private PlayerListProtocol() {}
}
