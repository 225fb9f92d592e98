package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Position;
import org.junit.jupiter.api.Test;

class HeapShortageTest {
    private static final long HEAP_BYTES = 100_000_000;

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void shrinksCacheBeforeItLimitsPlayers() {
        TestClient viewer = fixture.logIn("1");
        fillCache(0);
        long fullBytes = getMetric("gateway_cache_bytes");
        assertThat(fullBytes).isGreaterThan(HEAP_BYTES * 25 / 100);

        recordLiveHeap(54);
        assertThat(getMetric("gateway_cache_bytes")).isEqualTo(fullBytes);

        recordLiveHeap(60);
        assertThat(getMetric("gateway_cache_bytes"))
                .isBetween(fullBytes - HEAP_BYTES * 11 / 100, fullBytes - HEAP_BYTES * 10 / 100);
        assertThat(getMetric("gateway_heap_shortage")).isZero();
        fixture.log.setBlock(SPAWN, 5);
        TestClient newViewer = fixture.logIn("2");
        fixture.runMillis(100);
        viewer.assertChunkIsCurrent(SPAWN.getChunkId());
        newViewer.assertChunkIsCurrent(SPAWN.getChunkId());

        recordLiveHeap(20);
        fillCache(1);
        assertThat(getMetric("gateway_cache_bytes")).isGreaterThan(fullBytes);
    }

    @Test
    void queuesNewPlayersAndAdmitsThoseWhoResume() {
        TestClient formerClient = fixture.logIn("1");
        var crowd = new EditingCrowd(fixture);
        crowd.addPlayers(220, 0);
        fixture.waitUntil(() -> crowd.countOnlinePlayers() == 220);
        formerClient.closeConnection();

        recordLiveHeap(50);
        TestClient newClient = fixture.createClient("2");
        newClient.hello.addFeatures(Feature.LOGIN_QUEUE);
        newClient.startLogin(0);
        recordLiveHeap(43);
        fixture.runMillis(5000);

        assertThat(newClient.received.getQueuePosition()).isEqualTo(1);
        assertThat(newClient.received.getIsReady()).isFalse();
        assertThat(formerClient.tryLogIn(0)).isTrue();

        recordLiveHeap(39);
        fixture.waitUntil(() -> newClient.received.getIsReady());
    }

    @Test
    void refusesResumptionsAndLoadsOnlyNearChunksWhileExhausted() {
        TestClient formerClient = fixture.logIn("1");
        formerClient.closeConnection();
        TestClient traveler = fixture.createClient("2 teleport");
        traveler.hello.setViewRadiusChunks(4);
        traveler.logIn(0);

        recordLiveHeap(60);
        traveler.moveTo(GatewayFixture.offsetSpawn(500));
        fixture.runMillis(2000);

        assertThat(traveler.chunks).hasSize(25);
        assertThat(getMetric("gateway_subscribed_chunks")).isEqualTo(25);
        assertThat(formerClient.startLogin(0).waitForDisconnect()).isEqualTo(Disconnect.Code.UNAVAILABLE);
        assertThat(formerClient.tryLogIn(1)).isTrue();

        recordLiveHeap(50);
        fixture.waitUntil(() -> traveler.chunks.size() == 81);
    }

    @Test
    void loadsOnlyNearEntitiesWhileExhausted() {
        var load = new EntityLoad(fixture, 4, 1);
        TestClient traveler = fixture.createClient("1 teleport");
        traveler.hello
                .setViewRadiusChunks(4)
                .addFeatures(Feature.ENTITIES)
                .setPosition(Position.newBuilder().setX(256).setZ(256));
        traveler.logIn(0);

        recordLiveHeap(60);
        traveler.moveTo(SPAWN);
        fixture.runMillis(2000);

        assertThat(getMetric("gateway_subscribed_chunks"))
                .as("subscribed chunks")
                .isEqualTo(25);
        assertThat(traveler.received.getEntityUpdates().getUpdatesCount()).isEqualTo(25);

        recordLiveHeap(50);
        fixture.waitUntil(() -> traveler.received.getEntityUpdates().getUpdatesCount() == load.motions.size());
    }

    @Test
    void endsExhaustionOnceCollectorHasABreak() {
        for (int count = 0; count < 3; count++) {
            recordLiveHeap(60);
            fixture.runMillis(4000);
            assertThat(getMetric("gateway_heap_shortage")).isEqualTo(2);
        }

        fixture.runMillis(1000);

        assertThat(getMetric("gateway_heap_shortage")).isEqualTo(1);
    }

    /** Loads five disjoint views of the largest radius. */
    private void fillCache(int row) {
        for (int column = 0; column < 5; column++) {
            TestClient client = fixture.createClient((100 + 5 * row + column) + " teleport");
            client.hello
                    .setViewRadiusChunks(16)
                    .setPosition(Position.newBuilder().setX(256 + 528 * column).setZ(256 + 528 * row));
            client.logIn(0);
        }
    }

    private void recordLiveHeap(int livePercent) {
        fixture.gatewayLoops
                .getFirst()
                .execute(() -> fixture.gateways.getFirst().recordLiveHeap(HEAP_BYTES / 100 * livePercent, HEAP_BYTES));
        fixture.runMillis(200);
    }

    private long getMetric(String name) {
        return fixture.simulation
                .getNode(GatewayFixture.getGatewayId(0))
                .getMetrics()
                .getValue(name);
    }
}
