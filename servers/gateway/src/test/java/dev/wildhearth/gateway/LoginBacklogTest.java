package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoginBacklogTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final TestClient returningClient = fixture.logIn("1");
    private List<TestClient> waitingClients;

    @BeforeEach
    void reconnectDuringBacklog() {
        returningClient.closeConnection();
        fixture.runMillis(1000);
        fixture.workers.get(1).node.pause();
        waitingClients = IntStream.range(100, 140)
                .mapToObj(this::startLoginAtPausedWorker)
                .toList();
        fixture.runMillis(100);
        assertThat(returningClient.tryLogIn(0)).isTrue();
        fixture.runMillis(500);
    }

    @Test
    void savesEditBeforeReloadAndReloadsAfterLastLogin() {
        returningClient.sendEdit(1, GatewayFixture.SPAWN);

        assertThat(returningClient.waitForReplies(1)).singleElement().asString().contains("SAVED");
        assertThat(returningClient.received.getConfirmedChunksCount()).isZero();

        fixture.workers.get(1).node.resume();
        fixture.runMillis(500);

        assertThat(countLoadedChunks()).isEqualTo(TestClient.VIEW_CHUNK_COUNT);
    }

    @Test
    void reloadsOnceWaitingClientsHaveLeft() {
        waitingClients.forEach(TestClient::closeConnection);
        fixture.runMillis(500);

        assertThat(countLoadedChunks()).isEqualTo(TestClient.VIEW_CHUNK_COUNT);
    }

    @Test
    void loadsFirstViewDuringBacklog() {
        fixture.logIn("2");

        assertThat(waitingClients).noneMatch(client -> client.received.hasWelcome());
        assertThat(countLoadedChunks()).isZero();
    }

    @Test
    void limitsDeferralWhenLoginsCannotComplete() {
        fixture.viewSources.getFirst().maxPosition = fixture.log.getPosition();
        fixture.runMillis(3000);

        assertThat(waitingClients).noneMatch(client -> client.received.hasWelcome());
        assertThat(countLoadedChunks()).isEqualTo(TestClient.VIEW_CHUNK_COUNT);
    }

    private TestClient startLoginAtPausedWorker(int playerId) {
        BlockPosition position = GatewayFixture.offsetSpawn(AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE);
        TestClient client = fixture.createClient(playerId + " " + Actor.TELEPORT_PERMISSION);
        client.hello.setPosition(
                Position.newBuilder().setX(position.x()).setY(position.y()).setZ(position.z()));
        return client.startLogin(0);
    }

    private int countLoadedChunks() {
        return returningClient.received.getConfirmedChunksCount() + returningClient.received.getChunkSnapshotsCount();
    }
}
