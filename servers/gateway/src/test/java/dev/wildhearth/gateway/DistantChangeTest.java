package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.ClientFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DistantChangeTest {
    /** An update of nearby players would take waiting changes with it. */
    private final GatewayFixture fixture = new GatewayFixture(
            1,
            1,
            config -> config.withField("gateway.presence.max_nearby_players", "0")
                    .withField("gateway.io_thread_count", "1"));

    private final TestClient viewer = fixture.createClient("1 teleport");

    @BeforeEach
    void logInViewer() {
        viewer.hello.setViewRadiusChunks(4);
        viewer.logIn(0);
        fixture.runMillis(1000);
    }

    @Test
    void delaysOnlyDistantChangesAndOnlyUnderLoad() {
        fixture.workers.forEach(worker -> worker.deadlineClockMillis = 1);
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
    void delaysDistantChangesAndThenNearOnesAtHighFrameRate() {
        List<TestClient> pingers = IntStream.range(100, 160)
                .mapToObj(playerId -> fixture.createClient(playerId + " admin"))
                .toList();
        for (TestClient pinger : pingers) {
            pinger.hello.setOmitViews(true);
            pinger.logIn(0);
        }

        sendPings(pingers.subList(0, 38), 8000);
        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);

        sendPings(pingers, 4000);
        assertThat(measureVisibilityMillis(3)).isBetween(138, 145);
        assertThat(measureVisibilityMillis(2)).isBetween(56, 64);

        fixture.runMillis(2000);
        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);
    }

    @Test
    void delaysAllChangesWhileRoundTripsToAllWorkersExceedTheirMinimum() {
        fixture.workers.forEach(worker -> worker.deadlineClockMillis = 1);
        fixture.runMillis(2000);

        runWithReplyDelay(fixture.workers.subList(0, 2), 30, 12_000);
        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);

        runWithReplyDelay(fixture.workers, 10, 12_000);
        assertThat(measureVisibilityMillis(2)).isBetween(138, 145);
        assertThat(measureVisibilityMillis(3)).isBetween(138, 145);

        runWithReplyDelay(fixture.workers, 0, 12_000);
        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);
    }

    @Test
    void keepsFlushDelaysWithDistantWorkers() {
        runWithReplyDelay(fixture.workers, 30, 1000);
        fixture.workers.forEach(worker -> worker.deadlineClockMillis = 1);

        fixture.runMillis(12_000);

        assertThat(measureVisibilityMillis(3)).isBetween(48, 55);
    }

    @Test
    void adoptsLongerRouteToWorkersWithinTenMinutes() {
        fixture.workers.forEach(worker -> worker.deadlineClockMillis = 1);
        fixture.runMillis(2000);

        runWithReplyDelay(fixture.workers, 10, 12_000);
        assertThat(measureVisibilityMillis(3)).isBetween(138, 145);

        for (int index = 0; index < 60; index++) {
            viewer.sendFrame(ClientFrame.newBuilder().setPing(true));
            fixture.runMillis(10_000);
        }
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

    private void runWithReplyDelay(List<FakeWorker> workers, int replyDelayMillis, int durationMillis) {
        workers.forEach(worker -> worker.replyDelay = Duration.ofMillis(replyDelayMillis));
        viewer.sendFrame(ClientFrame.newBuilder().setPing(true));
        fixture.runMillis(durationMillis);
    }

    /** Makes the gateway send 500 frames a second to each of {@code pingers}. */
    private void sendPings(List<TestClient> pingers, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 2) {
            for (TestClient pinger : pingers) {
                pinger.messages.clear();
                pinger.sendFrame(ClientFrame.newBuilder().setPing(true));
            }
            fixture.runMillis(2);
        }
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
