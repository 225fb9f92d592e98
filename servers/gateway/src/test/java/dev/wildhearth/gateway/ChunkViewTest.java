package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkViewTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void sendsNearestChunksFirst() {
        TestClient client = fixture.createClient("1");
        client.hello.setViewRadiusChunks(6);
        client.logIn(0);

        assertThat(client.received.getChunkSnapshotsList())
                .map(snapshot -> Math.hypot(snapshot.getChunkX() - 96, snapshot.getChunkZ() - 96))
                .hasSize(169)
                .isSorted();
    }

    @Test
    void loadsWideViewWithinFourFlushDelaysOfTeleport() {
        TestClient client = fixture.createClient("1 teleport");
        client.hello.setViewRadiusChunks(10);
        client.logIn(0);
        fixture.runMillis(2000);
        client.received.clear();

        client.moveTo(new BlockPosition(320, 200, 320));
        fixture.runMillis(200);

        assertThat(client.received.getChunkSnapshotsCount()).isEqualTo(21 * 21);
    }

    @Test
    void fetchesOnlyEditedChunksAfterReconnect() {
        TestClient client = fixture.logIn("1");
        client.closeConnection();
        fixture.log.setBlock(SPAWN, 5);

        client.logIn(1);

        assertThat(fixture.viewSources.get(1).chunkSnapshotCount).isEqualTo(1);
        client.assertChunkIsCurrent(SPAWN.getChunkId());
        fixture.log.setBlock(offsetSpawn(16), 6);
        TestClient newClient = fixture.createClient("2").logIn(1);
        fixture.runMillis(100);
        client.assertChunkIsCurrent(offsetSpawn(16).getChunkId());
        newClient.assertChunkIsCurrent(offsetSpawn(16).getChunkId());
    }

    @Test
    void mergesChangesWithinFlushDelay() {
        TestClient client = fixture.logIn("1");
        fixture.log.setBlock(SPAWN, 5);
        fixture.log.setBlock(offsetSpawn(1), 65_535);
        fixture.log.setBlock(offsetSpawn(48), 7);

        fixture.runMillis(60);

        assertThat(client.received.getChunkDeltasCount()).isEqualTo(1);
        client.assertChunkIsCurrent(SPAWN.getChunkId());
    }

    /** Another viewer keeps the chunk subscribed, so its deltas arrive while its snapshot waits for the byte budget. */
    @Test
    void sendsNoDeltaAheadOfItsChunksSnapshot() {
        TestClient otherViewer = fixture.logIn("2");
        TestClient client = fixture.createClient("1");
        client.isReading = false;
        client.queuedBytes = 20_000;
        client.startLogin(0);
        fixture.waitUntil(client.received::hasWelcome);

        fixture.log.setBlock(SPAWN, 5);
        client.sendEdit(1, SPAWN);
        fixture.runMillis(200);

        otherViewer.assertChunkIsCurrent(SPAWN.getChunkId());
        assertThat(client.received.getEditRepliesCount()).isEqualTo(1);
        assertThat(client.chunks).isEmpty();
        client.isReading = true;
        fixture.waitUntil(() -> client.chunks.size() == TestClient.VIEW_CHUNK_COUNT);
        client.assertChunkIsCurrent(SPAWN.getChunkId());
        assertThat(client.received.getChunkDeltasList()).isEmpty();
    }

    @Test
    void resendsOnlyChangedChunksFromMargin() {
        TestClient client = fixture.logIn("1");
        client.moveTo(offsetSpawn(32));
        fixture.runMillis(500);
        fixture.log.setBlock(offsetSpawn(-32), 5);
        fixture.runMillis(500);
        client.received.clear();

        client.moveTo(SPAWN);
        fixture.runMillis(500);

        assertThat(client.received.getChunkSnapshotsCount()).isEqualTo(1);
        assertThat(client.received.getConfirmedChunksCount()).isEqualTo(9);
        client.assertChunkIsCurrent(offsetSpawn(-32).getChunkId());
    }

    @Test
    void sendsRowAheadOfWalkingPlayerWithoutWaitingForStore() {
        TestClient client = fixture.logIn("1");
        FakeViewSource store = fixture.viewSources.getFirst();
        client.moveTo(offsetSpawn(16));
        fixture.runMillis(500);
        assertThat(store.chunkSnapshotCount).isEqualTo(TestClient.VIEW_CHUNK_COUNT + 10);
        fixture.log.setBlock(offsetSpawn(64), 5);
        fixture.runMillis(500);
        assertThat(client.chunks).hasSize(TestClient.VIEW_CHUNK_COUNT + 5);

        client.moveTo(offsetSpawn(32));
        fixture.runMillis(3);

        assertThat(client.chunks).hasSize(TestClient.VIEW_CHUNK_COUNT + 10);
        client.assertChunkIsCurrent(offsetSpawn(64).getChunkId());
        client.closeConnection();
        fixture.runMillis(100);
        assertThat(store.getSubscriptionCount()).isZero();
    }

    @Test
    void prefetchesNothingForPlayerWhoReturnsToKnownTerrain() {
        TestClient client = fixture.logIn("1");
        client.moveTo(offsetSpawn(16));
        fixture.runMillis(1000);
        int snapshotCount = fixture.viewSources.getFirst().chunkSnapshotCount;

        client.moveTo(SPAWN);
        fixture.runMillis(1000);

        assertThat(fixture.viewSources.getFirst().chunkSnapshotCount).isEqualTo(snapshotCount);
    }

    @Test
    void releasesChunksAfterTeleportAndLogout() {
        TestClient client = fixture.logIn("1 teleport");

        client.moveTo(new BlockPosition(0, 0, 0));
        fixture.runMillis(500);

        assertThat(client.chunks).hasSize(9);
        assertThat(fixture.viewSources.get(0).getSubscriptionCount()).isEqualTo(9 + 1);
        client.closeConnection();
        assertThat(fixture.viewSources.get(0).getSubscriptionCount()).isZero();
    }

    @Test
    void resynchronizesSlowClientInsteadOfBuffering() {
        TestClient client = fixture.logIn("1");
        fixture.runMillis(100);
        client.isReading = false;
        for (int round = 1; round <= 200; round++) {
            int blockType = 1000 + round;
            fixture.log.commit(
                    SPAWN.getChunkId(),
                    IntStream.range(0, 3000)
                            .mapToObj(index -> new Mutation.SetBlock(index, blockType))
                            .toArray(Mutation[]::new));
            fixture.runMillis(50);
        }
        assertThat(client.queuedBytes).isBetween(65_000L, 85_000L);

        client.isReading = true;
        fixture.runMillis(500);

        client.assertChunkIsCurrent(SPAWN.getChunkId());
    }

    @Test
    void forwardsDeltasOfEvictedChunksAndFetchesThemAgain() {
        TestClient first = fixture.logIn("1");
        // A grid of disjoint views, without the one that contains the spawn position.
        for (int index : IntStream.range(0, 25).filter(cell -> cell != 12).toArray()) {
            TestClient client = fixture.createClient((100 + index) + " teleport");
            client.hello
                    .setViewRadiusChunks(16)
                    .setPosition(
                            Position.newBuilder().setX(256 + 528 * (index % 5)).setZ(256 + 528 * (index / 5)));
            client.startLogin(0);
        }
        fixture.runMillis(5000);
        var metrics = fixture.simulation.getNode(new NodeId(Role.GATEWAY, 0)).getMetrics();
        long fetchCount = metrics.getValue("gateway_chunk_fetches_total");
        assertThat(metrics.getValue("gateway_cache_bytes")).isBetween(127L << 20, 128L << 20);

        fixture.log.setBlock(SPAWN, 5);
        TestClient second = fixture.logIn("2");
        fixture.runMillis(100);

        assertThat(metrics.getValue("gateway_chunk_fetches_total")).isGreaterThan(fetchCount);
        first.assertChunkIsCurrent(SPAWN.getChunkId());
        second.assertChunkIsCurrent(SPAWN.getChunkId());
    }
}
