package dev.wildhearth.console.map;

import dev.wildhearth.cluster.presence.PlayerListProtocol;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Lists the connected players of all gateways. Any thread may call it. */
public final class PlayerLayer {
    /** {@code id} is decimal text, because a JavaScript number cannot hold every player id. */
    public record Player(String id, int x, int z) {}

    /** {@code onlineCount} includes players outside the view. */
    public record Players(int onlineCount, int unansweredGatewayCount, List<Player> players) {}

    private static final int MAX_PLAYER_COUNT = 16_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final PlayerListProtocol.Result NO_PLAYERS = new PlayerListProtocol.Result(-1, 0, List.of());

    private final NodeContext context;
    private final Map<NodeId, StoreCaller<PlayerListProtocol.Query, PlayerListProtocol.Result>> callers =
            new HashMap<>();

    public PlayerLayer(NodeContext context) {
        this.context = context;
    }

    /** Omits the players of a gateway that does not answer. */
    public CompletableFuture<Players> fetchPlayers(ChunkRectangle view) {
        int side = BlockPosition.CHUNK_SIDE;
        return CompletableFuture.supplyAsync(() -> context.topology().getNodes(Role.GATEWAY), context.loop()::execute)
                .thenCompose(gateways -> {
                    var query = new PlayerListProtocol.Query(
                            0,
                            view.minChunkX() * side,
                            view.minChunkZ() * side,
                            (view.minChunkX() + view.widthChunks()) * side - 1,
                            (view.minChunkZ() + view.depthChunks()) * side - 1,
                            MAX_PLAYER_COUNT);
                    var total = CompletableFuture.completedFuture(new Players(0, 0, List.of()));
                    for (NodeId gateway : gateways) {
                        total = total.thenCombine(queryGateway(gateway, query), PlayerLayer::addPlayers);
                    }
                    return total;
                });
    }

    private CompletableFuture<PlayerListProtocol.Result> queryGateway(NodeId gateway, PlayerListProtocol.Query query) {
        var result = new CompletableFuture<PlayerListProtocol.Result>();
        context.loop().execute(() -> {
            var caller = callers.computeIfAbsent(
                    gateway, _ -> new StoreCaller<>(context, gateway, PlayerListProtocol.PROTOCOL, TIMEOUT));
            caller.sendRequest(query, result::complete, _ -> result.complete(NO_PLAYERS));
        });
        return result;
    }

    private static Players addPlayers(Players total, PlayerListProtocol.Result result) {
        Stream<Player> players = result.players().stream()
                .map(player -> new Player(
                        Long.toString(player.playerId()),
                        player.position().x(),
                        player.position().z()));
        return new Players(
                total.onlineCount() + result.onlineCount(),
                total.unansweredGatewayCount() + (result.equals(NO_PLAYERS) ? 1 : 0),
                Stream.concat(total.players().stream(), players).toList());
    }
}
