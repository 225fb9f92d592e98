package dev.wildhearth.console;

import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.console.http.Backend;
import dev.wildhearth.console.http.Content;
import dev.wildhearth.console.http.HttpException;
import dev.wildhearth.console.http.QueryParameters;
import dev.wildhearth.console.map.CurrentTerrain;
import dev.wildhearth.console.map.GeneratedTerrain;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.auth.GuestIds;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.WorldSettings;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The console's API. It queries the cluster only to answer a request, and disconnects when requests stop. */
public final class ClusterBackend implements Backend, Closeable {
    private record WorldSummary(String name, int sideChunks) {}

    private record CensusReport(
            long timeMillis,
            String position,
            Map<Integer, Long> totalsByType,
            long uniqueItemCount,
            int duplicateCount) {}

    private static final int IDLE_TIMEOUT_SECONDS = 10;
    private static final int QUERY_TIMEOUT_SECONDS = 7;
    private static final int HISTORY_TIMEOUT_SECONDS = 120;
    private static final int CENSUS_TIMEOUT_SECONDS = 540;
    private static final Duration TOKEN_VALIDITY = Duration.ofMinutes(2);

    /** Used only for configuration and keys, so it opens no connection. */
    private final Cluster cluster;

    private final WorldSettings world;
    private final IdleResource<ClusterObserver> observers;
    private volatile @Nullable CensusReport lastCensus;

    public ClusterBackend(ClusterDirectory directory) {
        cluster = new Cluster(directory);
        world = cluster.getWorldSettings();
        var history = new MetricHistory();
        observers = new IdleResource<>(
                () -> new ClusterObserver(directory, world, history),
                ClusterObserver::close,
                CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }

    @Override
    public Content handleRequest(String route, QueryParameters query)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        try (var reference = observers.acquireReference()) {
            ClusterObserver observer = reference.resource();
            return switch (route) {
                case "GET /api/world" ->
                    Content.ofJson(new WorldSummary(
                            String.valueOf(cluster.getDirectory().root().getFileName()), world.sideChunks()));
                case "GET /api/nodes" ->
                    Content.ofJson(awaitResult(observer.health.fetchResult()).nodes());
                case "GET /api/health" -> Content.ofJson(awaitResult(observer.health.fetchResult()));
                case "GET /api/content" -> Content.ofJson(awaitResult(observer.contentNames.fetchResult()));
                case "GET /api/metrics" -> Content.ofJson(awaitResult(observer.metrics.fetchResult()));
                case "GET /api/players" -> Content.ofJson(awaitResult(observer.players.fetchPlayers(parseView(query))));
                case "GET /api/entities" ->
                    Content.ofJson(awaitResult(observer.entities.fetchEntities(parseView(query))));
                case "GET /api/leases" -> Content.ofJson(awaitResult(observer.leases.fetchLeases(parseView(query))));
                case "GET /api/terrain/generated" -> Content.ofBytes(renderGeneratedTile(query));
                case "GET /api/terrain/current" ->
                    Content.ofBytes(awaitResult(observer.terrain.fetchTile(
                            parseTileIndex(query, "x", CurrentTerrain.TILE_SIDE),
                            parseTileIndex(query, "z", CurrentTerrain.TILE_SIDE))));
                case "GET /api/census" -> {
                    CensusReport report = lastCensus;
                    yield Content.ofJson(report == null ? takeCensus(observer) : report);
                }
                case "POST /api/census" -> Content.ofJson(takeCensus(observer));
                case "GET /api/player" -> Content.ofJson(observer.moderation.readPlayer(query));
                case "GET /api/history" ->
                    Content.ofJson(observer.chunkHistory
                            .fetchPage(
                                    new ChunkRectangle(
                                            query.getInt("x", 0, world.sideChunks() - 1),
                                            query.getInt("z", 0, world.sideChunks() - 1),
                                            1,
                                            1),
                                    query.getText("endVersion").isEmpty()
                                            ? 0
                                            : query.getLong("endVersion", 0, Long.MAX_VALUE),
                                    observer.moderation.readErasedPlayers())
                            .get(HISTORY_TIMEOUT_SECONDS, TimeUnit.SECONDS));
                case "POST /api/ban" -> Content.ofJson(observer.moderation.banPlayer(query));
                case "POST /api/kick" ->
                    Content.ofJson(
                            observer.moderation.setBan(query, Optional.of(Ban.createKick(query.getText("reason")))));
                case "POST /api/unban" -> Content.ofJson(observer.moderation.setBan(query, Optional.empty()));
                case "GET /api/undo" -> Content.ofJson(observer.moderation.previewUndo(query));
                case "POST /api/undo" -> Content.ofJson(observer.moderation.undoEdits(query));
                case "POST /api/guest-token" ->
                    Content.ofJson(issueGuestToken(query.getInt("number", 1, GuestIds.MAX_GUEST_NUMBER)));
                default -> throw new HttpException(HttpResponseStatus.NOT_FOUND, "unknown route: route=" + route);
            };
        } catch (IllegalArgumentException e) {
            throw new HttpException(HttpResponseStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (UndoException e) {
            throw new HttpException(HttpResponseStatus.BAD_GATEWAY, String.valueOf(e.getMessage()));
        }
    }

    /** Successive values of the parameter {@code attempt} select the gateways in rotation. */
    @Override
    public GatewayTarget selectGateway(QueryParameters query) {
        ClusterConfig config = cluster.getConfig();
        List<NodeId> gateways = config.getNodes(Role.GATEWAY);
        NodeId gateway = gateways.get(query.getInt("attempt", 0, 999_999_999) % gateways.size());
        return new GatewayTarget(
                config.getNode(gateway).getPlayerUri(), cluster.getDirectory().getTrustedCertificatesFile());
    }

    @Override
    public void close() {
        observers.close();
        cluster.close();
    }

    /** Tokens are issued only for guest ids, so the console cannot log in as an actual player. */
    private String issueGuestToken(int guestNumber) {
        return cluster.createTokenIssuer()
                .issueToken(
                        GuestIds.getPlayerId(guestNumber),
                        List.of(Actor.ADMIN_PERMISSION, Actor.TELEPORT_PERMISSION),
                        Instant.now().plus(TOKEN_VALIDITY));
    }

    private CensusReport takeCensus(ClusterObserver observer)
            throws InterruptedException, ExecutionException, TimeoutException {
        Census census = observer.census.fetchResult().get(CENSUS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        var report = new CensusReport(
                System.currentTimeMillis(),
                Long.toString(census.position()),
                census.totalsByType(),
                census.uniqueItemCount(),
                census.duplicateUniqueIds().size());
        lastCensus = report;
        return report;
    }

    private byte[] renderGeneratedTile(QueryParameters query) {
        int level = query.getInt("level", 0, GeneratedTerrain.MAX_LEVEL);
        int sideBlocks = GeneratedTerrain.TILE_SIDE << level;
        return new GeneratedTerrain(world)
                .renderTile(level, parseTileIndex(query, "x", sideBlocks), parseTileIndex(query, "z", sideBlocks));
    }

    private int parseTileIndex(QueryParameters query, String name, int sideBlocks) {
        return query.getInt(name, 0, (world.sideChunks() * BlockPosition.CHUNK_SIDE - 1) / sideBlocks);
    }

    private ChunkRectangle parseView(QueryParameters query) {
        int chunkX = query.getInt("x", 0, world.sideChunks() - 1);
        int chunkZ = query.getInt("z", 0, world.sideChunks() - 1);
        return new ChunkRectangle(
                chunkX,
                chunkZ,
                query.getInt("width", 1, world.sideChunks() - chunkX),
                query.getInt("depth", 1, world.sideChunks() - chunkZ));
    }

    private static <T> T awaitResult(CompletableFuture<T> result)
            throws InterruptedException, ExecutionException, TimeoutException {
        return result.get(QUERY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
