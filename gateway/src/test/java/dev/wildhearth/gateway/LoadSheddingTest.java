package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Gateway 0 has 100 players, and each other gateway has 30. */
class LoadSheddingTest {
    private static final int MAX_CONNECTIONS = 120;

    enum PeerState {
        STOPPING,
        FULL,
        PAUSED,
        CRASHED
    }

    private GatewayFixture fixture;

    /** The players of gateway 0, oldest first. */
    private List<TestClient> clients;

    private int lastPlayerId;

    @Test
    void shedsOldestPlayersDownToThirdOfPeerMean() {
        startGateways(3, true);

        setQueueMillis(0, 50);
        fixture.runMillis(60_000);

        assertThat(clients.subList(0, 90))
                .map(client -> client.received.getDisconnect())
                .allMatch(message -> message.getCode() == Disconnect.Code.UNAVAILABLE && message.getIsPaced());
        assertThat(clients.subList(90, 100)).noneMatch(client -> client.isClosed);
        assertThat(getShedCount()).isEqualTo(90);
    }

    @Test
    void shedsFivePercentPerSecondAfterThreeSecondsOfCongestion() {
        startGateways(2, true);

        setQueueMillis(0, 50);
        fixture.runMillis(3400);
        assertThat(getShedCount()).isZero();

        fixture.waitUntil(() -> getShedCount() > 0);
        for (int expectedCount = 1; expectedCount <= 5; expectedCount++) {
            assertThat(getShedCount()).isEqualTo(expectedCount);
            fixture.runMillis(expectedCount == 1 ? 300 : 200);
        }
    }

    @Test
    void stopsWithinOneSecondAfterQueueHasDrained() {
        startGateways(2, true);
        setQueueMillis(0, 50);
        fixture.waitUntil(() -> getShedCount() == 10);

        setQueueMillis(0, 0);
        fixture.runMillis(1000);
        long expectedCount = getShedCount();
        fixture.runMillis(10_000);

        assertThat(getShedCount()).isEqualTo(expectedCount);
    }

    @Test
    void shedsUnderIntermittentQueueWithFixedFlushDelay() {
        fixture = new GatewayFixture(1, 2, config -> config.withField("gateway.views.max_flush_delay", "50ms"));
        logInPlayers(0, 20);

        for (int second = 0; second < 20; second++) {
            setQueueMillis(0, 50);
            fixture.runMillis(700);
            setQueueMillis(0, 0);
            fixture.runMillis(300);
        }

        assertThat(getShedCount()).isPositive();
    }

    @Test
    void keepsRateIfFewRoundTripsWaitLong() {
        startGateways(2, true);
        setQueueMillis(0, 50);
        fixture.waitUntil(() -> getShedCount() > 0);

        for (int step = 0; step < 20; step++) {
            setQueueMillis(0, 0);
            fixture.runMillis(400);
            setQueueMillis(0, 50);
            fixture.runMillis(100);
        }

        assertThat(getShedCount()).isBetween(38L, 42L);
    }

    @Test
    void keepsRateWhileEventLoopStalls() {
        startGateways(2, true);
        setQueueMillis(0, 50);
        fixture.waitUntil(() -> getShedCount() > 0);

        for (int step = 0; step < 50; step++) {
            getGatewayNode(0).pause();
            fixture.runMillis(190);
            getGatewayNode(0).resume();
            fixture.runMillis(10);
        }

        assertThat(getShedCount()).isBetween(38L, 42L);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, false", "3, 3, false", "3, 2, false", "4, 2, true", "6, 3, false"})
    void shedsOnlyIfTwoThirdsOfPeersHaveCapacity(int gatewayCount, int congestedCount, boolean isSheddingExpected) {
        startGateways(gatewayCount, true);

        for (int index = 0; index < congestedCount; index++) {
            setQueueMillis(index, 50);
        }
        fixture.runMillis(20_000);

        assertThat(getShedCount() > 0).isEqualTo(isSheddingExpected);
    }

    @Test
    void dividesTotalRateAmongCongestedGateways() {
        startGateways(13, true);
        for (int index = 0; index < 5; index++) {
            setQueueMillis(index, 50);
        }

        fixture.waitUntil(() -> getShedCount() > 0);
        fixture.runMillis(10_000);

        // Ten seconds at 2% of the remaining players, after the first one.
        assertThat(getShedCount()).isBetween(18L, 20L);
    }

    @ParameterizedTest
    @EnumSource
    void shedsNobodyIfPeerHasNoCapacity(PeerState state) {
        startGateways(2, true);
        switch (state) {
            case STOPPING -> fixture.gateways.get(1).stop(() -> {});
            case FULL -> logInPlayers(1, MAX_CONNECTIONS - 30);
            case PAUSED -> getGatewayNode(1).pause();
            case CRASHED -> getGatewayNode(1).crash();
        }

        setQueueMillis(0, 50);
        fixture.runMillis(20_000);

        assertThat(getShedCount()).isZero();
    }

    @Test
    void waitsUntilPeerHasHadCapacityForThreeSeconds() {
        startGateways(2, true);
        List<TestClient> peerClients = logInPlayers(1, MAX_CONNECTIONS - 30);
        setQueueMillis(0, 50);
        fixture.runMillis(10_000);

        peerClients.forEach(TestClient::closeConnection);

        fixture.runMillis(3000);
        assertThat(getShedCount()).isZero();
        fixture.runMillis(2000);
        assertThat(getShedCount()).isPositive();
    }

    @Test
    void resumesReportsAfterConnectionResets() {
        startGateways(2, true);
        for (int resetCount = 0; resetCount < 5; resetCount++) {
            fixture.simulation.getNetwork().resetConnections(getGatewayNode(1).getId());
            fixture.runMillis(5000);
        }

        setQueueMillis(0, 50);
        fixture.runMillis(5000);

        assertThat(getShedCount()).isPositive();
    }

    @Test
    void shedsNobodyIfDisabled() {
        startGateways(2, false);

        setQueueMillis(0, 50);
        fixture.runMillis(20_000);

        assertThat(getShedCount()).isZero();
    }

    @Test
    void acceptsNewPlayersAndKeepsThemForTenSeconds() {
        startGateways(2, true);
        setQueueMillis(0, 50);
        fixture.waitUntil(() -> getShedCount() > 0);
        clients.forEach(TestClient::closeConnection);
        fixture.runMillis(1000);

        TestClient newClient = logInPlayers(0, 1).getFirst();
        logInPlayers(0, 30);

        fixture.runMillis(9000);
        assertThat(newClient.isClosed).isFalse();
        fixture.runMillis(2000);
        assertThat(newClient.isClosed).isTrue();
    }

    @Test
    void keepsReturnedPlayerAndShedsOthers() {
        startGateways(2, true);
        setQueueMillis(0, 50);
        TestClient client = clients.getFirst();
        client.waitForDisconnect();

        client.logIn(0);
        logInPlayers(0, 10);
        fixture.runMillis(60_000);

        assertThat(client.isClosed).isFalse();
        assertThat(clients.subList(1, 100)).allMatch(other -> other.isClosed);
    }

    @Test
    void suspendsSheddingIfPlayersReturn() {
        startGateways(2, true);
        setQueueMillis(0, 50);

        for (int step = 0; step < 600; step++) {
            fixture.runMillis(100);
            clients.stream().filter(client -> client.isClosed).forEach(client -> client.startLogin(0));
        }

        assertThat(getShedCount()).isBetween(10L, 13L);
    }

    @Test
    void backsOffFromPeerThatRefusesProtocol() {
        startGateways(1, true);
        var attemptCount = new AtomicInteger();
        fixture.simulation
                .addNode(new NodeId(Role.GATEWAY, 1))
                .start()
                .network()
                .listen(LoadExchange.PROTOCOL, connection -> {
                    attemptCount.incrementAndGet();
                    return new ConnectionHandler<>() {
                        @Override
                        public void onMessage(LoadExchange.Report report) {
                            connection.close();
                        }

                        @Override
                        public void onClose() {}
                    };
                });

        setQueueMillis(0, 50);
        fixture.runMillis(600_000);

        assertThat(attemptCount).hasValue(6);
        assertThat(getShedCount()).isZero();
    }

    private void startGateways(int gatewayCount, boolean shedLoad) {
        fixture = new GatewayFixture(
                1,
                gatewayCount,
                config -> config.withField("gateway.idle_timeout", "1h")
                        .withField("gateway.max_connections", String.valueOf(MAX_CONNECTIONS))
                        .withField("gateway.shed_load", String.valueOf(shedLoad)));
        clients = logInPlayers(0, 100);
        for (int index = 1; index < gatewayCount; index++) {
            logInPlayers(index, 30);
        }
        fixture.runMillis(10_000);
    }

    private List<TestClient> logInPlayers(int gatewayIndex, int playerCount) {
        List<TestClient> players = Stream.generate(() -> fixture.createClient(String.valueOf(++lastPlayerId)))
                .limit(playerCount)
                .toList();
        players.forEach(player -> player.startLogin(gatewayIndex));
        fixture.waitUntil(() -> players.stream().allMatch(player -> player.received.hasWelcome()));
        return players;
    }

    private void setQueueMillis(int gatewayIndex, long delayMillis) {
        fixture.simulation
                .getNetwork()
                .setIngressDelay(getGatewayNode(gatewayIndex).getId(), Duration.ofMillis(delayMillis));
    }

    private long getShedCount() {
        return getGatewayNode(0).getMetrics().getValue("gateway_shed_players_total");
    }

    private SimulatedNode getGatewayNode(int gatewayIndex) {
        return fixture.simulation.getNode(new NodeId(Role.GATEWAY, gatewayIndex));
    }
}
