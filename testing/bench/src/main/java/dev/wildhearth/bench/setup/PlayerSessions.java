package dev.wildhearth.bench.setup;

import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.result.ReferenceClock;
import dev.wildhearth.bench.scenario.Plugin;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.evidence.PlayerRecorder;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.world.BlockPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** Opens blocking sessions for scripted players, and records their history. Thread-safe. */
public final class PlayerSessions implements AutoCloseable {
    private static final Duration EDIT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration TOKEN_LIFETIME = Duration.ofHours(6);
    private static final int MAX_THREAD_COUNT = 8;

    private final TokenIssuer tokenIssuer;
    private final HistoryRecorder history;
    private final ClientRuntime runtime;
    private final Map<PlayerSession, PlayerRecorder> viewers = new ConcurrentHashMap<>();

    /** The history has the index after those of the {@code shardCount} bot shards. */
    public PlayerSessions(Cluster cluster, Path historyDirectory, int shardCount) throws IOException {
        tokenIssuer = cluster.createTokenIssuer();
        runtime = new ClientRuntime(
                ShardCredentials.resolveAddresses(ShardCredentials.listGateways(cluster)),
                cluster.getDirectory().getTrustedCertificatesFile(),
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        // These sessions teleport for nearly every edit.
        runtime.disableRedirects();
        history = new HistoryRecorder(historyDirectory, shardCount, shardCount + 1, 1, ReferenceClock::getUnixMillis);
    }

    /** Tells the checker which items the rules of {@code plugin} may create and destroy. */
    public void recordRules(Plugin plugin) {
        plugin.rules()
                .forEach(rule -> history.recordPluginRule(
                        new HistoryRecord.PluginRule(rule.id(), rule.creationLimits(), rule.destructionLimits())));
    }

    /** Opens a session without views, which the caller closes. */
    public PlayerSession openSession(long playerId, List<String> permissions, BlockPosition position) {
        return startSession(
                playerId,
                permissions,
                position,
                ClientSettings.DEFAULTS.withoutViews(),
                history.createListener(playerId, permissions));
    }

    /** Opens a session that lasts until {@link #close}, so that its view can be compared with the final state. */
    public PlayerSession openViewer(long playerId, List<String> permissions, BlockPosition position, WorldView view) {
        PlayerRecorder recorder = history.createListener(playerId, permissions);
        PlayerSession session = startSession(
                playerId, permissions, position, ClientSettings.DEFAULTS.withViewRadiusChunks(1), recorder, view);
        viewers.put(session, recorder);
        return session;
    }

    private PlayerSession startSession(
            long playerId,
            List<String> permissions,
            BlockPosition position,
            ClientSettings settings,
            ClientListener... listeners) {
        String token =
                tokenIssuer.issueToken(playerId, permissions, Instant.now().plus(TOKEN_LIFETIME));
        ClientLoop loop = runtime.selectLoop();
        var client = new WildhearthClient(
                loop, loop, new SplittableRandom(), () -> token, settings.withEditTimeout(EDIT_TIMEOUT), listeners);
        var session = new PlayerSession(playerId, loop, client);
        session.moveTo(position);
        client.start();
        return session;
    }

    @Override
    public void close() {
        viewers.forEach((session, recorder) -> {
            session.loop().execute(() -> session.client().getPosition().ifPresent(recorder::recordFinalView));
            session.close();
        });
        runtime.close();
        history.close();
    }
}
