package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoginQueueTest {
    /** More than a gateway admits whatever the delay. */
    private static final int CROWD_SIZE = 220;

    private static final Duration NORMAL_LATENCY = Duration.ofMillis(5);

    private GatewayFixture fixture = new GatewayFixture();
    private EditingCrowd crowd = new EditingCrowd(fixture);

    @Test
    void findsCapacityAndStopsAdmitting() {
        int capacity = 1500;
        crowd.latencyModel = count -> NORMAL_LATENCY.multipliedBy(capacity).dividedBy(Math.max(1, capacity - count));
        // Clients without the feature come back, as released SDKs do.
        crowd.addPlayers(3000, 0);
        for (int second = 0; second < 20; second++) {
            fixture.runMillis(1000);
            crowd.clients.stream().filter(client -> client.isClosed).forEach(client -> client.startLogin(0));
        }

        assertThat(crowd.countOnlinePlayers()).isBetween(capacity * 3 / 4, capacity);
        assertThat(crowd.latencyModel.apply(crowd.countOnlinePlayers())).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void admitsEveryoneIfLatencyIsHighWithoutLoad() {
        crowd.latencyModel = _ -> Duration.ofMillis(120);
        List<DirectPlayer> players = startPlayers(1, 100);
        crowd.addPlayers(CROWD_SIZE, 0);
        fixture.runMillis(5000);
        crowd.clients.stream().filter(client -> client.isClosed).forEach(client -> client.startLogin(0));
        fixture.runMillis(3000);

        assertThat(crowd.countOnlinePlayers()).isEqualTo(CROWD_SIZE);
        assertThat(players).allMatch(player -> player.client.isConnected());
    }

    @Test
    void reportsPositionsAndAdmitsInOrderOnOneConnection() {
        overloadGateway();
        List<DirectPlayer> players = startPlayers(1, 50);

        fixture.runMillis(40_000);

        for (int index = 0; index < players.size(); index++) {
            assertThat(players.get(index).queuePositions)
                    .hasSizeGreaterThanOrEqualTo(8)
                    .containsOnly(index + 1);
        }
        assertThat(fixture.log.getPlayer(1).getEpoch()).isZero();

        endOverload();
        fixture.waitUntil(() -> players.getFirst().client.isConnected());
        assertThat(players.getLast().client.isConnected()).isFalse();
        fixture.waitUntil(() -> players.stream().allMatch(player -> player.client.isConnected()));
        assertThat(players).allMatch(player -> player.connectionCount == 1 && player.queuePositions.getLast() == 0);
    }

    /** In one of the runs, the logins in progress end between the first report of positions and the next write. */
    @Test
    void sendsAdmissionInLaterFrameThanPosition() {
        var frames = new ArrayList<ServerFrame>();
        for (int endMillis = 1000; endMillis < 1130; endMillis += 10) {
            fixture = new GatewayFixture(1, 1, config -> config.withField("gateway.read_interval", "20ms"));
            TestClient onlineClient = fixture.logIn("1000");
            fixture.workers.forEach(worker -> worker.isStalled = true);
            var clients = new ArrayList<TestClient>();
            for (int playerId = 1; playerId <= 100; playerId++) {
                TestClient client = fixture.createClient(String.valueOf(playerId));
                client.hello.addFeatures(Feature.LOGIN_QUEUE);
                clients.add(client.startLogin(0));
            }
            // With the replies to these pings, the last write is 16 ms before the end.
            fixture.runMillis(endMillis - 96);
            for (int millis = 0; millis < 96; millis += 4) {
                onlineClient.sendFrame(ClientFrame.newBuilder().setPing(true));
                fixture.runMillis(4);
            }
            clients.subList(0, 50).forEach(TestClient::closeConnection);
            fixture.runMillis(100);
            clients.forEach(client -> frames.addAll(client.messages));
        }

        assertThat(frames)
                .anyMatch(ServerFrame::getIsReady)
                .noneMatch(frame -> frame.getIsReady() && frame.getQueuePosition() > 0);
    }

    @Test
    void reportsPositionsWhileIoThreadIsBehind() {
        overloadGateway();
        TestClient client = startWaitingClient("1");
        client.isWriterSaturated = true;
        client.received.clearQueuePosition();

        fixture.runMillis(5000);

        assertThat(client.received.getQueuePosition()).isEqualTo(1);
    }

    @Test
    void logsInWithTokenThatIsCurrentAtAdmission() {
        overloadGateway();
        List<DirectPlayer> players = startPlayers(1, 2);
        fixture.runMillis(2000);
        players.getFirst().token = "1 expired";

        endOverload();

        fixture.waitUntil(players.getLast().client::isConnected);
        assertThat(players.getFirst().queuePositions).endsWith(0);
        assertThat(fixture.log.getPlayer(1).getEpoch()).isZero();
    }

    @Test
    void refusesAnotherPlayerOnAdmittedConnection() {
        overloadGateway();
        TestClient client = startWaitingClient("1");
        endOverload();
        fixture.waitUntil(() -> client.received.getIsReady());

        client.sendFrame(ClientFrame.newBuilder().setHello(client.hello.setToken("2")));

        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
    }

    @Test
    void refusesSecondHelloBeforeAdmission() {
        overloadGateway();
        TestClient client = startWaitingClient("1");

        client.sendFrame(ClientFrame.newBuilder().setHello(client.hello));

        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
    }

    @Test
    void keepsPositionAfterLostConnection() {
        overloadGateway();
        List<DirectPlayer> players = startPlayers(1, 10);
        fixture.runMillis(2000);

        players.get(2).connectionResetter.run();
        players.get(2).queuePositions.clear();
        fixture.runMillis(4000);

        assertThat(players.get(2).queuePositions).containsExactly(3);
    }

    @Test
    void givesPlayerOnePosition() {
        overloadGateway();
        TestClient first = startWaitingClient("1");
        startWaitingClient("2");

        TestClient second = startWaitingClient("1");

        assertThat(first.waitForDisconnect()).isEqualTo(Disconnect.Code.UNAVAILABLE);
        assertThat(second.received.getQueuePosition()).isEqualTo(1);
    }

    @Test
    void endsEarlierOfTwoWaitingClientsOfOnePlayer() {
        overloadGateway();
        DirectPlayer earlier = startPlayers(1, 1).getFirst();
        fixture.runMillis(2000);
        var later = new DirectPlayer(fixture, "2");
        later.token = earlier.token;

        fixture.runMillis(20_000);

        assertThat(earlier.connectionCount + later.connectionCount)
                .as("connections of the player's two clients")
                .isEqualTo(2);
        endOverload();
        fixture.waitUntil(() -> later.client.isConnected());
    }

    @Test
    void supersedesWaitingResumptionByNewClient() {
        TestClient formerClient = createFormerClientAndOverload();
        formerClient.startLogin(0);
        fixture.waitUntil(() -> formerClient.received.getQueuePosition() > 0);

        DirectPlayer newPlayer = startPlayers(1, 1).getFirst();

        assertThat(formerClient.waitForDisconnect()).isEqualTo(Disconnect.Code.SUPERSEDED);
        endOverload();
        fixture.waitUntil(newPlayer.client::isConnected);
    }

    @Test
    void keepsWaitingClientWhenFormerClientResumes() {
        TestClient formerClient = createFormerClientAndOverload();
        DirectPlayer newPlayer = startPlayers(1, 1).getFirst();
        fixture.runMillis(2000);

        assertThat(formerClient.startLogin(0).waitForDisconnect()).isEqualTo(Disconnect.Code.SUPERSEDED);

        endOverload();
        fixture.waitUntil(newPlayer.client::isConnected);
        assertThat(newPlayer.connectionCount).isEqualTo(1);
    }

    @Test
    void admitsNewPlayerWhileFewPlayersHaveSlowEdits() {
        crowd.addPlayers(16, 0);
        for (int playerId = 2000; playerId < 2000 + CROWD_SIZE; playerId++) {
            TestClient idleClient = fixture.createClient(String.valueOf(playerId));
            idleClient.answersKeepaliveRequests = true;
            idleClient.hello.setOmitViews(true);
            idleClient.logIn(0);
        }
        fixture.runMillis(1000);
        crowd.latencyModel = _ -> Duration.ofMillis(200);
        fixture.runMillis(5000);

        DirectPlayer newPlayer = startPlayers(1, 1).getFirst();
        fixture.runMillis(15_000);

        assertThat(newPlayer.client.isConnected())
                .as("login beside a few slow players")
                .isTrue();
    }

    @Test
    void resumesIdlePlayerOfAnotherGatewayAheadOfQueue() {
        TestClient idleClient = fixture.createClient("1");
        idleClient.answersKeepaliveRequests = true;
        idleClient.logIn(1);
        fixture.simulation.runFor(LoginAdmission.RESUME_WINDOW.multipliedBy(2));
        overloadGateway();
        TestClient waitingClient = startWaitingClient("2");
        assertThat(idleClient.isClosed).isFalse();

        fixture.simulation.getNode(GatewayFixture.getGatewayId(1)).crash();
        idleClient.logIn(0);

        assertThat(waitingClient.received.getIsReady()).isFalse();
    }

    @Test
    void queuesResumptionOfPlayerWhoIsNotOnline() {
        TestClient formerClient = fixture.logIn("1");
        formerClient.closeConnection();
        fixture.simulation.runFor(LoginAdmission.RESUME_WINDOW.plusMinutes(1));
        overloadGateway();
        startWaitingClient("2");
        TestClient newClient = fixture.createClient("3");
        newClient.hello.setResume(true);

        for (TestClient client : List.of(formerClient, newClient)) {
            client.hello.addFeatures(Feature.LOGIN_QUEUE);
            client.startLogin(0);
            fixture.waitUntil(() -> client.received.getQueuePosition() > 0);
        }

        assertThat(List.of(formerClient, newClient))
                .map(client -> client.received.getQueuePosition())
                .containsExactly(2, 3);
        assertThat(fixture.log.getPlayer(1).getEpoch()).isEqualTo(1);
    }

    @Test
    void spacesRetriesOfClientsWithoutFeatureAndKeepsTheirOrder() {
        overloadGateway();
        startPlayers(1, 40);
        List<TestClient> oldClients = IntStream.range(100, 600)
                .mapToObj(playerId ->
                        fixture.createClient(String.valueOf(playerId)).startLogin(0))
                .toList();
        fixture.runMillis(2000);
        assertThat(oldClients)
                .allMatch(client -> client.received.getDisconnect().getCode() == Disconnect.Code.UNAVAILABLE);
        assertThat(oldClients.getLast().received.getDisconnect().getRetryAfterMillis())
                .isBetween(4000, 5000);
        TestClient laterClient = startWaitingClient("50");
        assertThat(laterClient.received.getQueuePosition()).isEqualTo(41);

        oldClients.getLast().startLogin(0).waitForDisconnect();

        assertThat(oldClients.getLast().received.getDisconnect().getMessage()).contains("position=41");
    }

    @Test
    void resumesOnFullGatewayWhetherOrNotLossWasNoticed() {
        limitConnections(2);
        TestClient silentClient = fixture.logIn("1");
        TestClient closedClient = fixture.logIn("2");
        closedClient.closeConnection();
        fixture.logIn("3");
        assertThat(fixture.createClient("4").tryLogIn(0)).isFalse();
        TestClient replacement = fixture.createClient("1");
        replacement.hello.mergeFrom(silentClient.hello.build());

        assertThat(replacement.tryLogIn(0)).isTrue();
        assertThat(closedClient.tryLogIn(0)).isTrue();

        TestClient forger = fixture.createClient("4");
        forger.hello.setResume(true);
        assertThat(forger.tryLogIn(0)).isFalse();
        assertThat(forger.received.getDisconnect().getMessage()).startsWith("the gateway is full");
    }

    @Test
    void resumesAllPlayersOfFullGatewayWhoseConnectionsDiedSilently() {
        limitConnections(100);
        List<TestClient> replacements = IntStream.rangeClosed(1, 100)
                .mapToObj(playerId -> {
                    TestClient replacement = fixture.createClient(String.valueOf(playerId));
                    replacement.hello.mergeFrom(
                            fixture.logIn(String.valueOf(playerId)).hello.build());
                    return replacement;
                })
                .toList();

        replacements.forEach(client -> client.startLogin(0));
        fixture.runMillis(1000);

        assertThat(replacements).allMatch(client -> client.received.hasWelcome() && !client.isClosed);
    }

    @Test
    void resumptionEvictsLastWaitingPlayerFromFullGateway() {
        limitConnections(CROWD_SIZE + 2);
        TestClient resumingClient = fixture.createClient("1").logIn(1);
        overloadGateway();
        List<TestClient> waitingClients = List.of(startWaitingClient("2"), startWaitingClient("3"));
        resumingClient.closeConnection();

        resumingClient.logIn(0);

        assertThat(waitingClients).map(client -> client.isClosed).containsExactly(false, true);
    }

    @Test
    void loadsNearestChunksOfAllWhoResumeBeforeDistantOnes() {
        var clients = new ArrayList<TestClient>();
        for (int playerId = 1; playerId <= 600; playerId++) {
            TestClient client = fixture.createClient(String.valueOf(playerId));
            client.hello.setOmitViews(true);
            client.logIn(1).closeConnection();
            client.hello.setOmitViews(false).setViewRadiusChunks(3);
            clients.add(client);
        }
        crowd.latencyModel = _ -> Duration.ofMillis(200);
        fixture.runMillis(100);

        clients.forEach(client -> client.startLogin(0));

        fixture.runMillis(150);
        assertThat(clients.stream().filter(client -> getEpoch(client) == 2)).hasSizeBetween(1, 128);
        fixture.waitUntil(
                () -> clients.stream().filter(client -> getEpoch(client) == 2).count() > 500);
        assertThat(clients.getFirst().chunks).hasSize(TestClient.VIEW_CHUNK_COUNT);
        fixture.waitUntil(() -> clients.stream().allMatch(client -> client.chunks.size() == 49));
    }

    @Test
    void limitsViewDeferralWhileOtherResumptionsWait() {
        var clients = new ArrayList<TestClient>();
        for (int playerId = 1; playerId <= 1200; playerId++) {
            TestClient client = fixture.createClient(String.valueOf(playerId));
            client.hello.setOmitViews(true);
            client.logIn(1).closeConnection();
            client.hello.setOmitViews(false).setViewRadiusChunks(3).addFeatures(Feature.LOGIN_QUEUE);
            clients.add(client);
        }
        crowd.latencyModel = _ -> Duration.ofMillis(200);
        fixture.runMillis(100);
        clients.forEach(client -> client.startLogin(0));
        fixture.runMillis(100);
        crowd.latencyModel = _ -> Duration.ofMillis(1500);

        fixture.runMillis(1000);
        TestClient resumedClient = clients.stream()
                .filter(client -> client.received.hasWelcome())
                .findFirst()
                .orElseThrow();
        assertThat(resumedClient.chunks).hasSize(TestClient.VIEW_CHUNK_COUNT);
        fixture.runMillis(10_000);

        assertThat(resumedClient.received.getDisconnect().getMessage()).isEmpty();
        assertThat(resumedClient.chunks).hasSize(49);
    }

    @Test
    void admitsOthersWhileLoginsAreStuck() {
        fixture.workers.get(1).node.pause();
        IntStream.range(100, 140).forEach(playerId -> {
            TestClient client = fixture.createClient(playerId + " teleport");
            client.hello.setPosition(
                    WireValues.toPosition(GatewayFixture.offsetSpawn(AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE)));
            client.startLogin(0);
        });

        List<DirectPlayer> players = startPlayers(1, 1);
        fixture.runMillis(2300);

        assertThat(players.getFirst().client.isConnected()).isTrue();
    }

    private long getEpoch(TestClient client) {
        return fixture.log.getPlayer(Long.parseLong(client.hello.getToken())).getEpoch();
    }

    private void limitConnections(int count) {
        fixture =
                new GatewayFixture(1, 2, config -> config.withField("gateway.max_connections", String.valueOf(count)));
        crowd = new EditingCrowd(fixture);
    }

    private void overloadGateway() {
        crowd.addPlayers(CROWD_SIZE, 0);
        fixture.waitUntil(() -> crowd.countOnlinePlayers() == CROWD_SIZE);
        fixture.runMillis(500);
        crowd.latencyModel = _ -> Duration.ofMillis(100);
        fixture.runMillis(1000);
    }

    /** Returns a client of player 1 that has been offline for too long to resume with priority. */
    private TestClient createFormerClientAndOverload() {
        TestClient client = fixture.logIn("1");
        client.closeConnection();
        fixture.simulation.runFor(LoginAdmission.RESUME_WINDOW.plusMinutes(1));
        overloadGateway();
        client.hello.addFeatures(Feature.LOGIN_QUEUE);
        return client;
    }

    private void endOverload() {
        crowd.latencyModel = _ -> NORMAL_LATENCY;
    }

    private List<DirectPlayer> startPlayers(int firstPlayerId, int count) {
        var players = new ArrayList<DirectPlayer>();
        for (int index = 0; index < count; index++) {
            players.add(new DirectPlayer(fixture, String.valueOf(firstPlayerId + index)));
            fixture.runMillis(10);
        }
        return players;
    }

    private TestClient startWaitingClient(String token) {
        TestClient client = fixture.createClient(token);
        client.hello.addFeatures(Feature.LOGIN_QUEUE);
        client.startLogin(0);
        fixture.waitUntil(() -> client.received.getQueuePosition() > 0);
        return client;
    }
}
