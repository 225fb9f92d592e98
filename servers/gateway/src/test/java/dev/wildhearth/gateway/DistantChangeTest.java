package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DistantChangeTest {
    /** An update of nearby players would take waiting changes with it. */
    private final GatewayFixture fixture =
            new GatewayFixture(1, 1, config -> config.withField("gateway.presence.max_nearby_players", "0"));

    private final TestClient viewer = fixture.createClient("1 teleport");

    @BeforeEach
    void logInViewer() {
        viewer.hello.setViewRadiusChunks(4);
        viewer.logIn(0);
        fixture.runMillis(1000);
    }

    @Test
    void delaysOnlyDistantChangesAndOnlyUnderLoad() {
        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);

        fixture.runWithStalls(26, 12_000);
        assertThat(measureVisibilityMillis(2)).isBetween(48, 55);
        assertThat(measureVisibilityMillis(3)).isBetween(138, 145);
        assertThat(measureVisibilityMillis(-2)).isBetween(48, 55);
        assertThat(measureVisibilityMillis(-3)).isBetween(138, 145);

        fixture.runMillis(6000);
        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);
    }

    @Test
    void measuresDistanceFromPlayersCurrentChunk() {
        viewer.moveTo(GatewayFixture.offsetSpawn(16));

        fixture.runWithStalls(26, 12_000);

        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);
        assertThat(measureVisibilityMillis(-2)).isBetween(138, 145);
    }

    @Test
    void sendsWaitingDistantChangeInFrameOfLaterNearOne() {
        fixture.runWithStalls(26, 12_000);
        fixture.log.setBlock(GatewayFixture.offsetSpawn(4 * 16), 7);
        fixture.runMillis(20);

        assertThat(measureVisibilityMillis(1)).isBetween(48, 55);

        assertThat(viewer.messages.getLast().getChunkDeltasCount()).isEqualTo(2);
    }

    @Test
    void keepsFlushDelaysAfterOnePause() {
        fixture.runWithStalls(100, 100);

        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);
    }

    /** Changes a block of the chunk {@code offsetChunks} from the spawn's, and waits for the next delta. */
    private int measureVisibilityMillis(int offsetChunks) {
        viewer.received.clear();
        fixture.log.setBlock(GatewayFixture.offsetSpawn(16 * offsetChunks), 7);
        int elapsedMillis = 0;
        for (; viewer.received.getChunkDeltasCount() == 0 && elapsedMillis < 1000; elapsedMillis++) {
            fixture.runMillis(1);
        }
        return elapsedMillis;
    }
}
