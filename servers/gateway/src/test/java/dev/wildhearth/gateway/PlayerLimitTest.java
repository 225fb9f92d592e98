package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A player's limits hold across connections and gateways. All durations are simulated. */
class PlayerLimitTest {
    private static final int DURATION_SECONDS = 60;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void limitsEditsOfPlayerWhoLogsInAgain(int gatewayCount) {
        var fixture = new GatewayFixture(1, gatewayCount, config -> config);
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);

        repeatLogins(fixture, client, () -> {
            for (int round = 1; round <= 2; round++) {
                long lastNumber = fixture.log.getPlayer(1).getLastSequenceNumber();
                LongStream.rangeClosed(1, 120).forEach(offset -> client.sendEdit(lastNumber + offset, SPAWN));
                client.waitForReplies(round * 120);
            }
        });

        assertThat(fixture.log.getPlayer(1).getLastSequenceNumber())
                .isBetween(90L * DURATION_SECONDS, 100L * DURATION_SECONDS + 256L * 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void limitsLogins(int gatewayCount) {
        var fixture = new GatewayFixture(1, gatewayCount, config -> config);
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);

        repeatLogins(fixture, client, () -> {});

        assertThat(fixture.log.getPlayer(1).getEpoch())
                .isBetween((long) DURATION_SECONDS, DURATION_SECONDS + 2L * PlayerLimits.LOGIN_BURST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void limitsSnapshotsOfPlayerWhoLogsInAgain(int gatewayCount) {
        int bytesPerSecond = 256 << 10;
        GatewayFixture fixture = createFixture(gatewayCount, bytesPerSecond);

        assertThat(measureBytesOfRepeatedLogins(fixture, fixture.createClient("1"), 8))
                .isBetween(bytesPerSecond * DURATION_SECONDS / 5, bytesPerSecond * DURATION_SECONDS);
    }

    /** At the lowest rate, the fetches of abandoned connections can use all of it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void loadsWholeViewAtLowestRateOnceLoginsEnd(int gatewayCount) {
        int bytesPerSecond = 64 << 10;
        GatewayFixture fixture = createFixture(gatewayCount, bytesPerSecond);
        TestClient client = fixture.createClient("1");
        assertThat(measureBytesOfRepeatedLogins(fixture, client, 10)).isLessThan(bytesPerSecond * DURATION_SECONDS);

        assertThat(client.tryLogIn(0)).isTrue();
        for (int count = 0; count < 10; count++) {
            client.sendFrame(ClientFrame.newBuilder().setPing(true));
            fixture.runMillis(10_000);
        }

        assertThat(client.received.getChunkSnapshotsCount()).isEqualTo(21 * 21);
    }

    @Test
    void refusedLoginStatesItsDelayAndLeavesConnectionIntact() {
        var fixture = new GatewayFixture();
        TestClient admitted = fixture.logIn("1");
        TestClient refused = fixture.createClient("1");
        while (refused.tryLogIn(0) && fixture.log.getPlayer(1).getEpoch() < 100) {
            admitted = refused;
            refused = fixture.createClient("1");
        }

        Disconnect disconnect = refused.received.getDisconnect();
        assertThat(disconnect.getCode()).isEqualTo(Disconnect.Code.UNAVAILABLE);
        assertThat(disconnect.getMessage()).startsWith("too many logins");
        admitted.sendEdit(1, SPAWN);
        assertThat(admitted.waitForReplies(1)).containsExactly("1 SAVED");
        fixture.runMillis(disconnect.getRetryAfterMillis());
        assertThat(refused.tryLogIn(0)).isTrue();
    }

    @Test
    void chargesNoDebtToPlayerWhoPlayedElsewhereWithinLimits() {
        var fixture = new GatewayFixture();
        TestClient client = fixture.logIn("1");
        for (int number = 1; number <= 600; number++) {
            if (number % 30 == 1) {
                client.closeConnection();
                client.logIn(1);
            }
            client.sendEdit(number, SPAWN);
            fixture.runMillis(100);
        }
        client.closeConnection();

        assertThat(client.logIn(0).received.getWelcome().getEditLimit().getAvailable())
                .isGreaterThanOrEqualTo(16);
        client.closeConnection();
        fixture.runMillis(2400);
        assertThat(client.logIn(0).received.getWelcome().getEditLimit().getAvailable())
                .isEqualTo(256);
    }

    @Test
    void grantsNoNewBurstAtEachGatewayUntilPlayerHasBeenIdle() {
        var fixture = new GatewayFixture(1, 8, config -> config);
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);
        assertThat(client.logIn(0).received.getWelcome().getEditLimit().getAvailable())
                .isEqualTo(256);

        for (int gatewayIndex = 1; gatewayIndex < 7; gatewayIndex++) {
            client.closeConnection();
            Welcome welcome = client.logIn(gatewayIndex).received.getWelcome();
            assertThat(welcome.getEditLimit().getAvailable()).isBetween(16.0, 20.0);
            assertThat(welcome.getRequestLimit().getAvailable()).isBetween(600.0, 640.0);
        }

        client.closeConnection();
        fixture.runMillis(70_000);
        Welcome welcome = client.logIn(7).received.getWelcome();
        assertThat(welcome.getEditLimit().getAvailable()).isEqualTo(256);
        assertThat(welcome.getRequestLimit().getAvailable()).isEqualTo(2400);
    }

    @Test
    void keepsDebtOfExpensiveEditAcrossLogins() {
        var fixture = new GatewayFixture();
        TestClient client = fixture.logIn("1");
        fixture.workers.getFirst().extraCost = 1000;
        client.sendEdit(1, SPAWN);
        client.waitForReplies(1);
        client.closeConnection();

        client.logIn(0).sendEdit(2, SPAWN);
        fixture.runMillis(8000);
        client.sendEdit(2, SPAWN);

        assertThat(client.waitForReplies(2)).containsExactly("2 RETRY", "2 SAVED");
    }

    @Test
    void delaysLoginAfterRequestLimitWasExceeded() {
        var fixture = new GatewayFixture();
        TestClient client = fixture.logIn("1");
        IntStream.range(0, 3000).forEach(_ -> client.moveTo(SPAWN));

        assertThat(client.tryLogIn(0)).isFalse();
        assertThat(client.received.getDisconnect().getMessage()).startsWith("too many requests");
        assertThat(client.received.getDisconnect().getRetryAfterMillis()).isBetween(1500, 2000);
    }

    @Test
    void closesEarlierConnectionWithoutViewsAtSameGateway() {
        var fixture = new GatewayFixture();
        TestClient first = fixture.createClient("1");
        first.hello.setOmitViews(true);
        first.logIn(0);

        fixture.logIn("1");

        assertThat(first.waitForDisconnect()).isEqualTo(Disconnect.Code.SUPERSEDED);
    }

    @Test
    void disconnectsClientThatSendsWithoutReadingReplies() {
        var fixture = new GatewayFixture();
        TestClient client = fixture.logIn("1");
        client.isReading = false;
        ClientFrame.Builder frame = ClientFrame.newBuilder();
        IntStream.range(0, 128).forEach(_ -> frame.addEdits(Edit.newBuilder().setSequenceNumber(2)));

        for (int count = 0; count < 1000 && !client.isClosed; count++) {
            client.sendFrame(frame);
            fixture.runMillis(20);
        }

        assertThat(client.received.getDisconnect().getMessage()).startsWith("the client does not read");
        assertThat(client.queuedBytes).isLessThan(2 << 20);
    }

    @Test
    void admitsPlayersAlthoughConnectionsWithoutTokenExceedCapacity() {
        var fixture = new GatewayFixture(1, 1, config -> config.withField("gateway.max_connections", "2"));
        IntStream.range(0, 10).forEach(_ -> fixture.createClient("").openConnection(0));

        assertThat(Stream.of("1", "2", "3")
                        .map(token -> fixture.createClient(token).tryLogIn(0)))
                .containsExactly(true, true, false);
    }

    @Test
    void verifiesTokensOfSourceAddressesInTurn() {
        var fixture = new GatewayFixture();
        List<TestClient> forgers = IntStream.range(0, 5000)
                .mapToObj(_ -> fixture.createClient("forged").startLogin(0))
                .toList();
        TestClient client = fixture.createClient("forged");
        client.sourceAddress = "other";

        client.startLogin(0).waitForDisconnect();

        assertThat(forgers.stream().filter(forger -> forger.isClosed).count())
                .isLessThan(4 * Authenticator.MAX_SUBMITTED_REQUESTS);
    }

    private static GatewayFixture createFixture(int gatewayCount, int snapshotBytesPerSecond) {
        return new GatewayFixture(
                1,
                gatewayCount,
                config -> config.withField(
                        "gateway.views.sustained_snapshot_bytes_per_second", (snapshotBytesPerSecond >> 10) + "KiB"));
    }

    /** Returns the bytes received in a second period of logins. The first period uses up the burst. */
    private static int measureBytesOfRepeatedLogins(GatewayFixture fixture, TestClient client, int viewRadiusChunks) {
        client.hello.setViewRadiusChunks(viewRadiusChunks);
        client.isCheckingFrames = false;
        repeatLogins(fixture, client, () -> fixture.runMillis(2000));
        client.messages.clear();
        repeatLogins(fixture, client, () -> fixture.runMillis(2000));
        return client.messages.stream().mapToInt(ServerFrame::getSerializedSize).sum();
    }

    /** Logs in at each gateway in turn, as often as they allow, and runs {@code session} after each login. */
    private static void repeatLogins(GatewayFixture fixture, TestClient client, Runnable session) {
        long endNanos = fixture.simulation.getNowNanos()
                + Duration.ofSeconds(DURATION_SECONDS).toNanos();
        for (int attempt = 0; fixture.simulation.getNowNanos() < endNanos; attempt++) {
            if (client.tryLogIn(attempt % fixture.gateways.size())) {
                session.run();
                client.closeConnection();
            }
            fixture.runMillis(20);
        }
    }
}
