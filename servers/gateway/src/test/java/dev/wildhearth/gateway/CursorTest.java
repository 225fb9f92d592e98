package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.world.WorldSettings;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CursorTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void servesNoCachedChunkOlderThanCursor() {
        reconnectToGatewayWithStaleCache(_ -> {});
    }

    @Test
    void servesNoCachedChunkOlderThanLoginWithoutCursor() {
        reconnectToGatewayWithStaleCache(Hello.Builder::clearCursor);
    }

    @Test
    void resubscribesNoEarlierThanLastShownVersion() {
        TestClient client = fixture.logIn("1 teleport");
        long loginPosition = fixture.log.getPosition();
        fixture.log.setBlock(SPAWN, 5);
        fixture.runMillis(100);
        client.moveTo(offsetSpawn(1000));
        fixture.runMillis(500);
        assertThat(client.chunks).doesNotContainKey(SPAWN.getChunkId());

        fixture.viewSources.get(0).maxPosition = loginPosition;
        client.moveTo(SPAWN);
        fixture.runMillis(500);

        client.assertChunkIsCurrent(SPAWN.getChunkId());
    }

    @Test
    void refusesForgedCursorWithoutAffectingOthers() throws RefusalException {
        TestClient forger = fixture.createClient("1");
        TestClient former = fixture.logIn("1");
        former.closeConnection();
        int historyHash = ViewCursor.decodeCursor(former.hello.getCursor(), GatewayFixture.WORLD)
                .orElseThrow()
                .historyHash()
                .orElseThrow();
        forger.hello.setCursor(
                ByteString.copyFrom(ViewCursor.encodePosition(Long.MAX_VALUE, historyHash, GatewayFixture.WORLD)));
        forger.startLogin(0);

        assertThat(fixture.logIn("2").chunks).hasSize(TestClient.VIEW_CHUNK_COUNT);
        assertThat(forger.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
    }

    @Test
    void reportsRestoreAlthoughTokenIsRevoked() {
        TestClient client = fixture.createClient("revoked");
        client.hello.setCursor(ByteString.copyFrom(ViewCursor.encodePosition(1, 0, WorldSettings.DEFAULTS)));

        assertThat(client.startLogin(0).waitForDisconnect()).isEqualTo(Disconnect.Code.WORLD_RESTORED);
    }

    @Test
    void confirmsNoChunkFromHistoryThatAllNodesHaveLost() {
        fixture.log.setBlock(SPAWN, 5);
        TestClient formerClient = fixture.logIn("1");
        var rolledBack = new GatewayFixture();
        rolledBack.log.setBlock(SPAWN, 6);
        TestClient client = rolledBack.logIn("1");
        client.closeConnection();
        client.chunks.putAll(formerClient.chunks);
        client.hello.setCursor(formerClient.hello.getCursor());

        client.startLogin(0);
        rolledBack.runMillis(2000);

        assertThat(client.received.getConfirmedChunksList())
                .as("copy from the discarded history")
                .noneMatch(chunk -> chunk.getVersion() > 0);
        client.assertChunkIsCurrent(SPAWN.getChunkId());
    }

    @Test
    void reloadsViewOfClientWithCursorOfEarlierRelease() {
        TestClient client = fixture.logIn("1");
        client.closeConnection();
        byte[] cursor = client.hello.getCursor().substring(0, 17).toByteArray();
        cursor[0] = 1;
        client.hello.setCursor(ByteString.copyFrom(cursor));

        client.startLogin(0);

        fixture.waitUntil(() -> client.received.getChunkSnapshotsCount() == TestClient.VIEW_CHUNK_COUNT);
    }

    private void reconnectToGatewayWithStaleCache(Consumer<Hello.Builder> helloEditor) {
        TestClient client = fixture.logIn("1");
        fixture.createClient("2").logIn(1);
        fixture.viewSources.get(1).maxChunkPosition = fixture.log.getPosition();
        fixture.log.setBlock(SPAWN, 5);
        fixture.runMillis(100);
        client.closeConnection();

        helloEditor.accept(client.hello);
        client.startLogin(1);
        fixture.runMillis(1000);

        assertThat(client.received.hasWelcome()).isTrue();
        assertThat(client.received.getConfirmedChunksList()).isEmpty();
        fixture.viewSources.get(1).maxChunkPosition = Long.MAX_VALUE;
        fixture.waitUntil(() -> client.received.getConfirmedChunksCount() == TestClient.VIEW_CHUNK_COUNT);
        assertThat(client.received.getChunkSnapshotsList()).isEmpty();
    }
}
