package dev.wildhearth.gateway;

import com.nimbusds.jwt.proc.ExpiredJWTException;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.protocol.auth.InvalidTokenException;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Simulated gateways with fake workers and stores. A token is a player id and permissions, separated by spaces. */
final class GatewayFixture {
    static final WorldSettings WORLD = new WorldSettings(1, 1, 192, 16, 0, 77);

    /** Its area belongs to worker 0. */
    static final BlockPosition SPAWN = Movement.computeSpawnPosition(WORLD);

    final Set<String> revokedTokens = new HashSet<>();
    final Simulation simulation;
    final FakeLog log = new FakeLog();
    final List<FakeWorker> workers = new ArrayList<>();
    final FakePlacement placement;
    final List<Gateway> gateways = new ArrayList<>();
    final List<EventLoop> gatewayLoops = new ArrayList<>();
    final List<FakeViewSource> viewSources = new ArrayList<>();
    private long lastClientId;

    GatewayFixture() {
        this(1);
    }

    GatewayFixture(long seed) {
        this(seed, 2, config -> config);
    }

    GatewayFixture(long seed, int gatewayCount, UnaryOperator<ClusterConfig> configOverrides) {
        this(seed, gatewayCount, configOverrides, WORLD);
    }

    GatewayFixture(long seed, int gatewayCount, UnaryOperator<ClusterConfig> configOverrides, WorldSettings world) {
        simulation = new Simulation(seed);
        for (int index = 0; index < 3; index++) {
            workers.add(new FakeWorker(simulation, new NodeId(Role.WORKER, index), log));
        }
        placement =
                new FakePlacement(workers.stream().map(worker -> worker.nodeId).toList());
        for (int index = 0; index < gatewayCount; index++) {
            NodeContext context =
                    simulation.addNode(new NodeId(Role.GATEWAY, index)).start();
            Function<ViewSource.Listener, ViewSource> sourceFactory = listener -> {
                viewSources.add(new FakeViewSource(context.loop(), log, world, listener));
                return viewSources.getLast();
            };
            gatewayLoops.add(context.loop());
            gateways.add(new Gateway(
                    context, createSettings(configOverrides), world, placement, sourceFactory, this::verifyToken));
        }
    }

    static NodeId getGatewayId(int gatewayIndex) {
        return new NodeId(Role.GATEWAY, gatewayIndex);
    }

    static BlockPosition offsetSpawn(int offsetX) {
        return new BlockPosition(SPAWN.x() + offsetX, SPAWN.y(), SPAWN.z());
    }

    EventLoop addClientLoop(int nodeIndex) {
        return simulation.addNode(new NodeId(Role.ADMIN, nodeIndex)).start().loop();
    }

    TestClient createClient(String token) {
        return new TestClient(this, token, ++lastClientId);
    }

    /** Returns a client of gateway 0 whose view is complete. */
    TestClient logIn(String token) {
        return createClient(token).logIn(0);
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.waitUntil(condition, Duration.ofSeconds(20));
    }

    void runMillis(long durationMillis) {
        simulation.runFor(Duration.ofMillis(durationMillis));
    }

    /** Runs while gateway 0 stalls for {@code stallMillis} at a time, so that its tasks wait half as long on average. */
    void runWithStalls(long stallMillis, long durationMillis) {
        SimulatedNode gateway = simulation.getNode(getGatewayId(0));
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += stallMillis + 1) {
            gateway.pause();
            runMillis(stallMillis);
            gateway.resume();
            runMillis(1);
        }
    }

    private PlayerIdentity verifyToken(String token) throws InvalidTokenException {
        PlayerIdentity identity = parseToken(token);
        return new PlayerIdentity(
                identity.playerId(),
                identity.permissions(),
                identity.expirationUnixMillis(),
                () -> revokedTokens.contains(token));
    }

    private static PlayerIdentity parseToken(String token) throws InvalidTokenException {
        int separatorIndex = token.indexOf('@');
        if (separatorIndex > 0) {
            PlayerIdentity identity = parseToken(token.substring(0, separatorIndex));
            return new PlayerIdentity(
                    identity.playerId(), identity.permissions(), Long.parseLong(token.substring(separatorIndex + 1)));
        }
        if (token.endsWith(" expired")) {
            throw new InvalidTokenException("invalid token: Expired JWT", new ExpiredJWTException("Expired JWT"));
        }
        if (!token.matches("[1-9]\\d{0,5}( \\w+)*")) {
            throw new InvalidTokenException("invalid token: unknown format");
        }
        List<String> words = List.of(token.split(" "));
        return new PlayerIdentity(Long.parseLong(words.getFirst()), words.subList(1, words.size()));
    }

    /** Returns the defaults, with the cache size and flush delay from which the tests derive their values. */
    private static GatewaySettings createSettings(UnaryOperator<ClusterConfig> configOverrides) {
        ClusterConfig config = ClusterConfig.create(Path.of("cluster.yaml"), 1, List.of())
                .withField("gateway.views.cache_bytes", "128MiB")
                .withField("gateway.views.flush_delay", "50ms");
        return configOverrides.apply(config).getSettings("gateway", GatewaySettings.DEFAULTS);
    }
}
