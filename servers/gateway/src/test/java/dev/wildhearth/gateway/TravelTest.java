package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The speed limit of 20 blocks/s across stalls and logins. All durations are simulated. */
class TravelTest {
    private static final int STEP_MILLIS = 500;

    /** 18 blocks/s. */
    private static final int STEP_BLOCKS = 9;

    private final GatewayFixture fixture = new GatewayFixture(1, 4, config -> config);
    private int offsetX;

    @Test
    void gainsClockDifferenceOnlyOnceByAlternatingGateways() {
        int skewSeconds = 5;
        fixture.simulation
                .getNode(new NodeId(Role.GATEWAY, 1))
                .getClock()
                .stepWallClock(Duration.ofSeconds(skewSeconds));
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);

        for (int loginCount = 0; loginCount < 12; loginCount++) {
            assertThat(client.tryLogIn(loginCount % 2)).isTrue();
            client.moveTo(offsetSpawn(1500));
            client.closeConnection();
            fixture.runMillis(1100);
        }

        double allowedSeconds = TravelAllowance.BURST_SECONDS + skewSeconds + fixture.simulation.getNowNanos() / 1e9;
        assertThat(fixture.log.getPlayer(1).getPosition().orElseThrow().x() - SPAWN.x())
                .isBetween(200, (int) (20 * allowedSeconds));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 12, 28})
    void acceptsMovesThatStallDelayed(int stallSeconds) {
        TestClient client = fixture.logIn("1");
        moveFor(5, () -> client.moveTo(offsetSpawn(offsetX)));
        int stallOffsetX = offsetX;
        moveFor(stallSeconds, () -> {});

        for (int delayedX = stallOffsetX; delayedX <= offsetX; delayedX += STEP_BLOCKS) {
            client.moveTo(offsetSpawn(delayedX));
            fixture.runMillis(10);
        }
        moveFor(5, () -> client.moveTo(offsetSpawn(offsetX)));

        assertThat(client.isClosed).isFalse();
        assertThat(client.received.hasCorrectedPosition()).isFalse();
    }

    /** An SDK that catches up after waiting for edit credits spends 55 blocks at once, and then 20 a second. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1000, 2000, 8000})
    void acceptsBurstThatStallDelayed(int stallMillis) {
        TestClient client = fixture.logIn("1");
        moveFor(5, () -> client.moveTo(SPAWN));
        offsetX = 0;
        fixture.runMillis(stallMillis);

        offsetX += 55;
        client.moveTo(offsetSpawn(offsetX));
        for (int sentMillis = 200; sentMillis <= stallMillis + 5000; sentMillis += 200) {
            fixture.runMillis(sentMillis > stallMillis ? 200 : 1);
            offsetX += 4;
            client.moveTo(offsetSpawn(offsetX));
        }
        fixture.runMillis(500);

        assertThat(client.isClosed).isFalse();
        assertThat(client.received.hasCorrectedPosition()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 29})
    void resumesAtRequestedPositionAfterSilentLossOfConnection(int lossSeconds) {
        TestClient client = fixture.logIn("1");
        moveFor(20, () -> client.moveTo(offsetSpawn(offsetX)));
        moveFor(lossSeconds, () -> {});
        TestClient successor = fixture.createClient("1");
        successor.hello.setPosition(WireValues.toPosition(offsetSpawn(offsetX)));

        assertThat(successor.logIn(1).received.getWelcome().getPosition()).isEqualTo(successor.hello.getPosition());
    }

    @Test
    void replaysOfflinePathWithoutWaitingForSpeedLimit() {
        var player = new SdkPlayer(
                fixture, "1", ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(Duration.ofMinutes(1)));
        player.isOffline = true;
        player.client.reconnect();
        moveFor(25, () -> {
            player.client.moveTo(WireValues.toPosition(offsetSpawn(offsetX)));
            player.client.submit(Actions.placeBlock(WireValues.toPosition(offsetSpawn(offsetX)), 1), _ -> {});
        });

        player.isOffline = false;
        fixture.runMillis(2500);

        assertThat(player.client.getPendingEditCount()).isZero();
        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(offsetX));
        assertThat(player.frames).noneMatch(ServerFrame::hasCorrectedPosition);
    }

    @Test
    void limitsTravelToTimeSinceLastMove() {
        TestClient client = fixture.logIn("1");
        fixture.runMillis(20_000);
        for (int count = 0; count < 10; count++) {
            client.moveTo(SPAWN);
            fixture.runMillis(STEP_MILLIS);
        }

        client.moveTo(offsetSpawn(1000));

        fixture.waitUntil(client.received::hasCorrectedPosition);
        // The burst of 3 s, and the pause of 0.5 s before this move.
        assertThat(client.received.getCorrectedPosition().getX() - SPAWN.x()).isBetween(69, 70);
    }

    @Test
    void limitsTravelAtLoginToThirtySeconds() {
        TestClient client = fixture.logIn("1");
        client.closeConnection();
        fixture.runMillis(100_000);
        client.hello.setPosition(WireValues.toPosition(offsetSpawn(1500)));

        assertThat(client.logIn(1).received.getWelcome().getPosition().getX() - SPAWN.x())
                .isBetween(599, 600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsAverageSpeedAcrossGateways(boolean logsOut) {
        for (int index = 0; index < 20; index++) {
            TestClient client = fixture.createClient("1");
            client.hello.setOmitViews(true).setPosition(WireValues.toPosition(offsetSpawn(1500)));
            client.logIn(index % 4).moveTo(offsetSpawn(1500));
            client.sendEdit(index + 1, SPAWN);
            client.waitForReplies(1);
            if (logsOut) {
                client.closeConnection();
            }
            fixture.runMillis(1000);
        }

        int maxDistanceBlocks = 60 + (int) (20 * fixture.simulation.getNowNanos() / 1e9);
        assertThat(fixture.log.getPlayer(1).getPosition().orElseThrow().x() - SPAWN.x())
                .isBetween(200, maxDistanceBlocks);
    }

    @Test
    void savesPositionOfWalkingPlayerWithTeleportPermission() {
        TestClient client = fixture.logIn("1 teleport");

        for (int walkedBlocks = 5; walkedBlocks <= 150; walkedBlocks += 5) {
            client.moveTo(offsetSpawn(walkedBlocks));
        }
        fixture.runMillis(500);

        assertThat(fixture.log.getPlayer(1).getPosition().orElseThrow().x() - SPAWN.x())
                .isGreaterThan(150 - 32);
    }

    @Test
    void savesDistantPositionOfLogin() {
        fixture.logIn("1").closeConnection();
        fixture.runMillis(20_000);
        TestClient client = fixture.createClient("1");
        client.hello.setPosition(WireValues.toPosition(offsetSpawn(300)));

        client.logIn(1);
        fixture.runMillis(500);

        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(300));
    }

    @Test
    void chargesTravelOfLoginToNextLoginWithoutLogout() {
        fixture.logIn("1").closeConnection();
        fixture.runMillis(40_000);
        TestClient first = fixture.createClient("1");
        first.hello.setPosition(WireValues.toPosition(offsetSpawn(590)));
        first.logIn(1);
        fixture.runMillis(500);
        TestClient second = fixture.createClient("1");
        second.hello.setPosition(WireValues.toPosition(offsetSpawn(-590)));

        assertThat(second.logIn(2).received.getWelcome().getPosition().getX() - SPAWN.x())
                .isBetween(530, 590);
    }

    private void moveFor(int durationSeconds, Runnable onStep) {
        for (int step = 0; step < durationSeconds * 1000 / STEP_MILLIS; step++) {
            fixture.runMillis(STEP_MILLIS);
            offsetX += STEP_BLOCKS;
            onStep.run();
        }
    }
}
