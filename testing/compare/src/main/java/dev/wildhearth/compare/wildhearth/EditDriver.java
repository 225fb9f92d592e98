package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.compare.load.EditGenerator;
import dev.wildhearth.compare.load.ExpectedWorld;
import dev.wildhearth.compare.load.LoadDriver;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Actor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends edits as players do: through the SDK, TLS and the gateways. */
public final class EditDriver implements LoadDriver {
    private static final int CORES_PER_CLIENT_THREAD = 4;
    private static final int CONCURRENT_LOGIN_COUNT = 256;

    private final TrialContext context;
    private final Cluster cluster;
    private final ExpectedWorld expectedWorld;
    private final List<PlayerGroup> groups = new ArrayList<>();

    public EditDriver(TrialContext context, ResourceStack resources) throws IOException {
        this.context = context;
        expectedWorld = new ExpectedWorld(context.trial().workload().getChunkCount());
        cluster = TrialClusters.startCluster(context, EnumSet.allOf(Role.class), resources);
        var runtime = resources.addResource(new ClientRuntime(
                ShardCredentials.resolveAddresses(ShardCredentials.listGateways(cluster)),
                cluster.getDirectory().getTrustedCertificatesFile(),
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_CLIENT_THREAD)));
        // Edits are not made at the players' positions.
        runtime.disableRedirects();
        var random = new SplittableRandom(context.trial().round());
        runtime.getLoops().forEach(loop -> groups.add(new PlayerGroup(loop, context, random.split(), expectedWorld)));
        addPlayers();
    }

    @Override
    public String describeDeployment() {
        return "Wildhearth: 3 lock replicas, 3 commit log replicas, 3 chunk stores, workers=%d gateways=%d players=%d"
                .formatted(
                        context.trial().workerCount(),
                        context.settings().gatewayCount(),
                        context.settings().playerCount());
    }

    /** A player who was idle has credits for six edits, so a larger batch takes several round trips. */
    @Override
    public List<LoadLevel> listLevels() {
        Stream<LoadLevel> levels = context.trial().workload() == Workload.TOWN
                ? Stream.of(
                        createLevel(256, 32),
                        createLevel(768, 6),
                        createLevel(1024, 6),
                        createLevel(1024, 16),
                        createLevel(512, 32),
                        createLevel(2048, 1),
                        createLevel(4096, 1))
                : Stream.of(
                        createLevel(2048, 6),
                        createLevel(1024, 6),
                        createLevel(512, EditGenerator.CONSECUTIVE_EDIT_COUNT),
                        createLevel(1024, EditGenerator.CONSECUTIVE_EDIT_COUNT),
                        createLevel(2048, 1),
                        createLevel(4096, 1));
        return levels.distinct().toList();
    }

    @Override
    public void applyLoad(LoadLevel level, MeasurementWindow window) {
        var completions = new CompletableFuture<?>[groups.size()];
        // Players are assigned to groups round-robin, and so are the active ones.
        Arrays.setAll(
                completions,
                index -> groups.get(index)
                        .applyLoad(
                                Math.ceilDiv(level.clientCount() - index, groups.size()), level.batchSize(), window));
        CompletableFuture.allOf(completions).join();
    }

    @Override
    public void verifyState() {
        var exporter = new ChunkExporter(cluster, context.trial().workload());
        Parallel.runForEach(
                IntStream.range(0, TrialContext.REPLICA_COUNT).boxed().toList(),
                copyIndex -> expectedWorld.verifyReplica("copy " + copyIndex, exporter.exportChunks(copyIndex)));
    }

    private LoadLevel createLevel(int activeCount, int batchSize) {
        return new LoadLevel(
                LoadLevel.DEFAULT_VARIANT,
                Math.min(activeCount, context.settings().playerCount()),
                batchSize);
    }

    private void addPlayers() {
        TokenIssuer issuer = cluster.createTokenIssuer();
        Instant expiration = Instant.now().plus(Duration.ofDays(1));
        // Players take turns in the order of their logins, which must not follow their positions.
        var playerIndexes = new ArrayList<>(
                IntStream.range(0, context.settings().playerCount()).boxed().toList());
        Collections.shuffle(playerIndexes, new SplittableRandom(context.trial().round()));
        Parallel.runForEach(IntStream.range(0, CONCURRENT_LOGIN_COUNT).boxed().toList(), firstIndex -> {
            for (int index = firstIndex; index < playerIndexes.size(); index += CONCURRENT_LOGIN_COUNT) {
                int playerIndex = playerIndexes.get(index);
                String token = issuer.issueToken(
                        playerIndex + 1L,
                        List.of(ComparePlugin.PERMISSION, Actor.TELEPORT_PERMISSION, Actor.REMOTE_PERMISSION),
                        expiration);
                groups.get(playerIndex % groups.size()).addPlayer(playerIndex, token);
            }
        });
    }
}
