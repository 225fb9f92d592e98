package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.WORLD;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static dev.wildhearth.gateway.ShapedLink.ONE_GIGABIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.CachedChunks;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Packed deltas, the chunk cache and changes of the view radius, with the real SDK. */
class DataUsageTest {
    private static final int VIEW_CHUNK_COUNT = 169;

    private final MemoryChunkCache cache = new MemoryChunkCache();
    private final ClientSettings cachingSettings = ClientSettings.DEFAULTS.withChunkCache(cache);
    private GatewayFixture fixture = new GatewayFixture();

    @Test
    void showsTownInHalfTheBytes() {
        var town = new TownLoad(fixture);
        ShapedPlayer releasePlayer = createPlayer("1");
        releasePlayer.isRelease = true;
        ShapedPlayer player = createPlayer("2");
        releasePlayer.logIn(ClientSettings.DEFAULTS).waitForChunks(VIEW_CHUNK_COUNT);
        player.logIn(ClientSettings.DEFAULTS).waitForChunks(VIEW_CHUNK_COUNT);
        releasePlayer.receivedBytes = 0;
        player.receivedBytes = 0;

        fixture.runMillis(10_000);

        assertThat(releasePlayer.receivedBytes / 10).isGreaterThan(39_000);
        assertThat(player.receivedBytes / 10).isLessThan(17_000);
        town.stopAndVerify(player, 200);
        town.stopAndVerify(releasePlayer, 0);
    }

    @Test
    void downloadsOnlyChunksThatChangedWhileApplicationWasClosed() {
        ShapedPlayer player = createPlayer("1");
        player.logIn(cachingSettings).waitForChunks(VIEW_CHUNK_COUNT);
        fixture.log.setBlock(SPAWN, 5);
        fixture.runMillis(200);
        player.client.close();
        fixture.log.setBlock(offsetSpawn(16), 6);
        player.receivedBytes = 0;

        player.logIn(cachingSettings).waitForChunks(VIEW_CHUNK_COUNT);

        assertThat(player.receivedBytes).isBetween(5000L, 10_000L);
        fixture.log.setBlock(offsetSpawn(1), 7);
        fixture.runMillis(200);
        assertViewIsCurrent(player, 6);
    }

    @Test
    void downloadsKnownRouteOnce() {
        ShapedPlayer player = createPlayer("1").logIn(cachingSettings);
        player.walkEast(20);
        player.receivedBytes = 0;

        player.walkEast(-20);
        player.walkEast(20);

        assertThat(player.receivedBytes / 160).isLessThan(200);
        assertViewIsCurrent(player, 6);
    }

    @ParameterizedTest
    @CsvSource({"0,78", "1,77"})
    void usesNoChunkOfAnotherWorldOrGeneration(int generation, long instanceId) {
        fixture.log.setBlock(SPAWN, 5);
        createPlayer("1").logIn(cachingSettings).waitForChunks(VIEW_CHUNK_COUNT);
        var otherWorld = new WorldSettings(1, 1, WORLD.sideChunks(), WORLD.partitionCount(), generation, instanceId);
        fixture = new GatewayFixture(1, 1, config -> config, otherWorld);
        fixture.log.setBlock(SPAWN, 6);

        ShapedPlayer player = createPlayer("1").logIn(cachingSettings);

        player.waitForChunks(VIEW_CHUNK_COUNT);
        assertViewIsCurrent(player, 6);
    }

    /** The world has the same id, as after {@code world choose-branch} or a rollback of all disks. */
    @Test
    void replacesCachedChunkWhoseVersionRecursWithOtherBlocks() {
        fixture.log.setBlock(SPAWN, 5);
        fixture.log.setBlock(offsetSpawn(1), 6);
        createPlayer("1").logIn(cachingSettings).waitForChunks(VIEW_CHUNK_COUNT);
        fixture = new GatewayFixture();
        fixture.log.setBlock(SPAWN, 6);
        fixture.log.setBlock(offsetSpawn(1), 5);

        ShapedPlayer player = createPlayer("1").logIn(cachingSettings);
        player.waitForChunks(VIEW_CHUNK_COUNT);

        assertViewIsCurrent(player, 6);
        assertThat(player.receivedBytes).as("only that chunk is downloaded").isLessThan(12_000);
    }

    @Test
    void loadsViewAlthoughCacheNeverAnswers() {
        cache.loadExecutor = _ -> {};

        assertThat(createPlayer("1").logIn(cachingSettings).waitForChunks(VIEW_CHUNK_COUNT))
                .isBetween(2000L, 2500L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesRadiusWithoutResendingHeldChunks(boolean isReleaseGateway) {
        ShapedPlayer player = createPlayer("1");
        player.isRelease = isReleaseGateway;
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(2)).waitForChunks(25);
        TestClient neighbor = fixture.logIn("2 teleport");
        neighbor.moveTo(offsetSpawn(100));
        // Loading the view takes longer than the gateway's idle timeout.
        fixture.addClientLoop(100).scheduleRepeating(Duration.ofSeconds(1), () -> neighbor.moveTo(offsetSpawn(100)));
        fixture.runMillis(2000);
        assertThat(player.view.nearbyPlayers).isEmpty();

        player.client.setViewRadiusChunks(1000);
        fixture.waitUntil(() -> player.view.nearbyPlayers.containsKey(2L));
        player.waitForChunks(33 * 33);
        fixture.runMillis(3000);
        assertThat(player.view.received.getChunkSnapshotsCount()).isEqualTo(33 * 33);
        assertThat(player.view.nearbyPlayers).containsOnlyKeys(2L);

        player.client.setViewRadiusChunks(1);
        fixture.runMillis(3000);
        assertThat(player.view.chunks).hasSize(9 * 9);
        assertThat(player.connectionCount).isEqualTo(isReleaseGateway ? 3 : 1);
        assertThat(player.view.received.getViewArea().getRadiusChunks()).isEqualTo(isReleaseGateway ? 0 : 1);
    }

    @Property(seed = "1", tries = 15)
    void showsCurrentChunksThroughRandomMovesRedirectsRestartsAndEvictions(@ForAll long seed) {
        fixture = new GatewayFixture(seed);
        cache.clear();
        RandomGenerator random = fixture.simulation.getRandom();
        var player = new ShapedPlayer(fixture, "1 teleport", 500_000, 60);
        cache.loadExecutor =
                load -> player.schedule(Duration.ofMillis(random.nextInt(random.nextInt(20) == 0 ? 3000 : 100)), load);
        int radius = 2;
        player.logIn(cachingSettings.withViewRadiusChunks(radius));
        for (int step = 1; step <= 200; step++) {
            switch (random.nextInt(24)) {
                case 0 -> cache.clear();
                case 1 -> player.client.reconnect();
                case 2 -> {
                    player.client.close();
                    fixture.runMillis(1000);
                    player.logIn(cachingSettings.withViewRadiusChunks(radius));
                }
                case 3, 4 -> {
                    radius = random.nextInt(5);
                    player.client.setViewRadiusChunks(radius);
                }
                case 5, 6, 7, 8, 9, 10 -> player.client.moveTo(WireValues.toPosition(drawPosition(random)));
                case 11, 12 -> player.redirectTo(random.nextInt(2));
                default -> fixture.log.setBlock(drawPosition(random), step);
            }
            fixture.runMillis(random.nextInt(150));
            if (step % 50 == 0) {
                fixture.runMillis(10_000);
                assertViewIsCurrent(player, radius);
            }
        }
        assertThat(player.redirectCount).isPositive();
    }

    @Test
    void refusesOfferThatIsInconsistentOrAnswersNothing() {
        TestClient uncached = fixture.logIn("1");
        uncached.sendFrame(ClientFrame.newBuilder().setCachedChunks(CachedChunks.getDefaultInstance()));
        assertThat(uncached.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);

        TestClient client = startCachingClient();
        client.sendFrame(ClientFrame.newBuilder()
                .setCachedChunks(CachedChunks.newBuilder().addVersions(1)));
        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
    }

    @Test
    void ignoresOfferedChunksOutsideAreaOrWithImpossibleVersions() {
        TestClient client = startCachingClient();
        CachedChunks.Builder offer = CachedChunks.newBuilder();
        offer.addChunkXs(-1).addChunkZs(96).addVersions(0);
        offer.addChunkXs(96 + 11).addChunkZs(96).addVersions(0);
        offer.addChunkXs(96).addChunkZs(96).addVersions(-1);
        offer.addChunkXs(97).addChunkZs(96).addVersions(12_345);
        offer.addAllChecksums(Collections.nCopies(offer.getVersionsCount(), 0));

        client.sendFrame(ClientFrame.newBuilder().setCachedChunks(offer));

        fixture.waitUntil(() -> client.received.getChunkSnapshotsCount() == TestClient.VIEW_CHUNK_COUNT);
    }

    private TestClient startCachingClient() {
        TestClient client = fixture.createClient("2");
        client.hello.addFeatures(Feature.CHUNK_CACHE);
        client.startLogin(0);
        fixture.waitUntil(() -> client.received.hasViewArea());
        return client;
    }

    private ShapedPlayer createPlayer(String token) {
        return new ShapedPlayer(fixture, token, ONE_GIGABIT, 10);
    }

    private static BlockPosition drawPosition(RandomGenerator random) {
        return new BlockPosition(SPAWN.x() + random.nextInt(160), SPAWN.y(), SPAWN.z() + random.nextInt(64));
    }

    private static void assertViewIsCurrent(ShapedPlayer player, int radius) {
        int centerX = player.client.getPosition().orElseThrow().getX() / BlockPosition.CHUNK_SIDE;
        int centerZ = player.client.getPosition().orElseThrow().getZ() / BlockPosition.CHUNK_SIDE;
        for (int chunkX = centerX - radius; chunkX <= centerX + radius; chunkX++) {
            for (int chunkZ = centerZ - radius; chunkZ <= centerZ + radius; chunkZ++) {
                player.view.assertChunkIsCurrent(ResourceId.ofChunk(chunkX, chunkZ));
            }
        }
    }
}
