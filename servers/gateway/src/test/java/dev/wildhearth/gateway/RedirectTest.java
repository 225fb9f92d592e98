package dev.wildhearth.gateway;

import static dev.wildhearth.cluster.placement.GatewayPlan.Capacity.AVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateway 0 is the home of the spawn point, and gateway 1 of everything from two areas east of it. */
class RedirectTest {
    private static final int BORDER_OFFSET_BLOCKS = 2 * AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;
    private static final NodeId FIRST_GATEWAY = new NodeId(Role.GATEWAY, 0);
    private static final NodeId SECOND_GATEWAY = new NodeId(Role.GATEWAY, 1);

    private GatewayFixture fixture = createFixture("gateway.redirects", "direct");

    @Test
    void redirectsLoginBeforeItRaisesEpoch() {
        TestClient client = createRedirectableClient("1", 1);
        client.hello.setAcceptsLoginRedirect(true);

        assertThat(client.tryLogIn(1)).isFalse();

        assertThat(client.received.getDisconnect().getRedirectAddress()).isEqualTo("gateway-0");
        assertThat(getEpoch(1)).isZero();
        client.hello.setGatewayAddress("gateway-0");
        assertThat(client.logIn(0).received.getWelcome().getGatewayAddressesList())
                .containsExactly("gateway-0", "gateway-1");
    }

    @Test
    void redirectedLoginDoesNotWaitAgainAtItsTarget() {
        var crowd = new EditingCrowd(fixture);
        crowd.addPlayers(220, 0);
        fixture.runMillis(1000);
        crowd.latencyModel = _ -> Duration.ofMillis(100);
        fixture.runMillis(1000);
        crowd.addPlayers(10, 0);
        TestClient client = createRedirectableClient("1", 1);
        client.hello.setAcceptsLoginRedirect(true).addFeatures(Feature.LOGIN_QUEUE);
        assertThat(client.tryLogIn(1)).isFalse();
        fixture.runMillis(50);

        client.hello.setGatewayAddress("gateway-0");
        client.startLogin(0);
        fixture.runMillis(2000);

        assertThat(client.received.getQueuePosition()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "direct, '', false",
        "direct, balancer:443, false",
        "direct, Gateway-1, true",
        "all, '', false",
        "all, balancer:443, true",
        "none, gateway-1, false"
    })
    void revealsAddressesAndRedirectsOnlyAsConfigured(String mode, String address, boolean isRedirectExpected) {
        fixture = createFixture("gateway.redirects", mode);
        TestClient client = fixture.createClient("1");
        client.hello.setGatewayAddress(address);

        client.logIn(1);
        fixture.runMillis(10_000);

        assertThat(client.isClosed).isFalse();
        assertThat(client.received.getWelcome().getGatewayAddressesCount()).isEqualTo(isRedirectExpected ? 2 : 0);
        assertThat(client.received.getRedirectAddress()).isEqualTo(isRedirectExpected ? "gateway-0" : "");
    }

    @Test
    void keepsPlayerNearBorderAndDuringShortVisit() {
        TestClient client = createRedirectableClient("1 teleport", 0).logIn(0);
        for (int offsetX : List.of(BORDER_OFFSET_BLOCKS - 20, BORDER_OFFSET_BLOCKS + 200, 0)) {
            client.moveTo(GatewayFixture.offsetSpawn(offsetX));
            fixture.runMillis(10_000);
        }
        client.moveTo(GatewayFixture.offsetSpawn(1000));
        fixture.runMillis(2000);
        assertThat(client.received.getRedirectAddress()).isEmpty();

        fixture.runMillis(2000);

        assertThat(client.received.getRedirectAddress()).isEqualTo("gateway-1");
    }

    @Test
    void keepsPlayerWhoseHomeIsDown() {
        setShares(new GatewayPlan.Share(SECOND_GATEWAY, Shares.FULL, false, AVAILABLE));
        TestClient client = createRedirectableClient("1", 1);
        client.hello.setAcceptsLoginRedirect(true);

        client.logIn(1);
        fixture.runMillis(10_000);

        assertThat(client.received.getRedirectAddress()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"AVAILABLE, true, true", "CONGESTED, true, false", "FULL, false, false"})
    void sendsOnlyLoginsToCongestedGatewayAndNothingToFullOne(
            GatewayPlan.Capacity capacity, boolean takesLogins, boolean takesMoves) {
        setShares(
                new GatewayPlan.Share(FIRST_GATEWAY, Shares.FULL, false, capacity),
                new GatewayPlan.Share(SECOND_GATEWAY, Shares.FULL, false, AVAILABLE));
        TestClient connectedClient = createRedirectableClient("1", 1).logIn(1);
        TestClient newClient = createRedirectableClient("2", 1);
        newClient.hello.setAcceptsLoginRedirect(true);

        assertThat(newClient.tryLogIn(1)).isEqualTo(!takesLogins);
        fixture.runMillis(10_000);

        assertThat(connectedClient.received.getRedirectAddress()).isEqualTo(takesMoves ? "gateway-0" : "");
    }

    @Test
    void emptiesSlowGateway() {
        TestClient client = createRedirectableClient("1", 0).logIn(0);
        var verdict = new SlowNodes.Verdict(FIRST_GATEWAY, SlowNodes.Signal.ROUND_TRIP, 75_000, 7000);

        fixture.simulation.getNode(FIRST_GATEWAY).getContext().slowNodes().replaceVerdicts(List.of(verdict));
        fixture.runMillis(2000);

        assertThat(client.received.getRedirectAddress()).isEqualTo("gateway-1");
    }

    @ParameterizedTest
    @CsvSource({"AVAILABLE", "FULL"})
    void stoppingGatewayServesRedirectedPlayerUntilTimeout(GatewayPlan.Capacity otherCapacity) {
        setShares(
                new GatewayPlan.Share(FIRST_GATEWAY, Shares.FULL, false, AVAILABLE),
                new GatewayPlan.Share(SECOND_GATEWAY, Shares.FULL, false, otherCapacity));
        TestClient client = createRedirectableClient("1", 0).logIn(0);

        fixture.gateways.get(0).stop(() -> {});
        fixture.runMillis(1000);
        client.sendEdit(1, GatewayFixture.SPAWN);

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
        assertThat(client.received.getRedirectAddress()).isEqualTo("gateway-1");
        fixture.runMillis(2500);
        assertThat(client.received.getDisconnect().getIsPaced()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"AVAILABLE, false", "CONGESTED, false", "AVAILABLE, true"})
    void stoppingGatewayRedirectsToGatewayThatIsStillFilling(GatewayPlan.Capacity capacity, boolean isSlow) {
        setShares(
                new GatewayPlan.Share(FIRST_GATEWAY, Shares.FULL, false, AVAILABLE),
                new GatewayPlan.Share(SECOND_GATEWAY, 0, false, capacity));
        TestClient client = createRedirectableClient("1", 0).logIn(0);
        if (isSlow) {
            var verdict = new SlowNodes.Verdict(SECOND_GATEWAY, SlowNodes.Signal.ROUND_TRIP, 75_000, 7000);
            fixture.simulation.getNode(FIRST_GATEWAY).getContext().slowNodes().replaceVerdicts(List.of(verdict));
        }

        fixture.gateways.get(0).stop(() -> {});
        fixture.runMillis(1000);

        assertThat(client.received.getRedirectAddress()).as("redirect address").isEqualTo("gateway-1");
        assertThat(client.isClosed).isFalse();
    }

    @Test
    void standbyRevealsNothingAndLeavesCurrentConnectionInUse() {
        TestClient client = fixture.logIn("1");
        TestClient standby = createStandby(client);

        standby.startLogin(1);
        fixture.waitUntil(() -> standby.received.getIsReady());

        assertThat(standby.received.build())
                .isEqualTo(ServerFrame.newBuilder().setIsReady(true).build());
        assertThat(getMetric(1, "gateway_subscribed_chunks")).isEqualTo(TestClient.VIEW_CHUNK_COUNT);
        client.sendEdit(1, GatewayFixture.SPAWN);
        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
        assertThat(standby.waitForDisconnect()).as("after the login timeout").isEqualTo(Disconnect.Code.UNAVAILABLE);
        assertThat(getMetric(1, "gateway_subscribed_chunks")).isZero();
        assertThat(getEpoch(1)).isEqualTo(1);
    }

    @Test
    void refusesSecondStandbyOnOneConnection() {
        TestClient standby = createStandby(fixture.logIn("1")).startLogin(1);
        fixture.waitUntil(() -> standby.received.getIsReady());

        standby.sendFrame(ClientFrame.newBuilder().setHello(standby.hello));

        assertThat(standby.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
        assertThat(getMetric(1, "gateway_subscribed_chunks")).isZero();
    }

    @Test
    void disconnectsOnlyReleasedClientsBeyondShareAndEachOnce() {
        List<TestClient> clients = logInReleasedClients(100);

        setFirstGatewayShedding(Shares.FULL / 2);
        fixture.runMillis(5000);

        List<TestClient> shedClients =
                clients.stream().filter(client -> client.isClosed).toList();
        assertThat(shedClients)
                .hasSizeBetween(35, 65)
                .allMatch(client -> client.received.getDisconnect().getIsPaced());
        TestClient returnedClient = shedClients.getFirst().logIn(0);
        fixture.runMillis(10_000);
        assertThat(returnedClient.isClosed).isFalse();
    }

    @Test
    void keepsRateOfSheddingWhileEventLoopStalls() {
        List<TestClient> clients = logInReleasedClients(300);
        setFirstGatewayShedding(0);

        for (int step = 0; step < 3; step++) {
            fixture.simulation.getNode(FIRST_GATEWAY).pause();
            fixture.runMillis(1490);
            fixture.simulation.getNode(FIRST_GATEWAY).resume();
            fixture.runMillis(10);
        }

        assertThat(clients).allMatch(client -> client.isClosed);
    }

    @Test
    void suspendsSheddingIfPlayersReturn() {
        List<TestClient> clients = logInReleasedClients(100);

        setFirstGatewayShedding(0);
        for (int step = 0; step < 400; step++) {
            fixture.runMillis(25);
            clients.stream().filter(client -> client.isClosed).forEach(client -> client.startLogin(0));
        }

        assertThat(getMetric(0, "gateway_shed_players_total")).isBetween(10L, 40L);
    }

    @Test
    void disconnectsNobodyWithoutAnotherGatewayOrIfDisabled() {
        List<TestClient> clients = logInReleasedClients(20);
        setShares(new GatewayPlan.Share(FIRST_GATEWAY, 0, true, AVAILABLE));
        fixture.runMillis(10_000);
        assertThat(clients).noneMatch(client -> client.isClosed);

        fixture = createFixture("gateway.shed_load", "false");
        clients = logInReleasedClients(20);
        setFirstGatewayShedding(0);
        fixture.runMillis(10_000);
        assertThat(clients).noneMatch(client -> client.isClosed);
    }

    @Test
    void disconnectsShedPlayerThatDoesNotFollowRedirect() {
        TestClient client = createRedirectableClient("1", 0).logIn(0);

        setFirstGatewayShedding(0);

        fixture.waitUntil(() -> client.received.getRedirectAddress().equals("gateway-1"));
        assertThat(client.isClosed).isFalse();
        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.UNAVAILABLE);
    }

    @Test
    void backsOffFromClientThatDoesNotMoveButStillShedsItPromptly() {
        TestClient client = createRedirectableClient("1", 1).logIn(1);
        fixture.runMillis(140_000);
        assertThat(getMetric(1, "gateway_redirects_total")).isEqualTo(6);

        setShares(
                new GatewayPlan.Share(FIRST_GATEWAY, Shares.FULL, false, AVAILABLE),
                new GatewayPlan.Share(SECOND_GATEWAY, 0, true, AVAILABLE));
        fixture.runMillis(1000);

        assertThat(client.isClosed).isTrue();
    }

    private GatewayFixture createFixture(String field, String value) {
        fixture = new GatewayFixture(
                1, 2, config -> config.withField(field, value).withField("gateway.idle_timeout", "1h"));
        setShares(
                new GatewayPlan.Share(FIRST_GATEWAY, Shares.FULL, false, AVAILABLE),
                new GatewayPlan.Share(SECOND_GATEWAY, Shares.FULL, false, AVAILABLE));
        return fixture;
    }

    private void setFirstGatewayShedding(int share) {
        setShares(
                new GatewayPlan.Share(FIRST_GATEWAY, share, true, AVAILABLE),
                new GatewayPlan.Share(SECOND_GATEWAY, Shares.FULL, false, AVAILABLE));
    }

    private void setShares(GatewayPlan.Share... shares) {
        int borderSlot = fixture.placement.getSlot(
                AreaId.ofChunk(GatewayFixture.offsetSpawn(BORDER_OFFSET_BLOCKS).getChunkId()));
        fixture.placement.setPlan(
                new GatewayPlan(List.of(new Region(0, 0), new Region(borderSlot, 1)), List.of(), List.of(shares)));
    }

    private TestClient createRedirectableClient(String token, int gatewayIndex) {
        TestClient client = fixture.createClient(token);
        client.hello.setGatewayAddress("gateway-" + gatewayIndex);
        return client;
    }

    private TestClient createStandby(TestClient client) {
        TestClient standby = fixture.createClient("1");
        standby.hello
                .mergeFrom(client.hello.build())
                .setPosition(client.received.getWelcome().getPosition())
                .setIsStandby(true);
        standby.chunks.putAll(client.chunks);
        standby.isCheckingFrames = false;
        return standby;
    }

    private List<TestClient> logInReleasedClients(int playerCount) {
        return IntStream.rangeClosed(1, playerCount)
                .mapToObj(playerId -> fixture.logIn(String.valueOf(playerId)))
                .toList();
    }

    private long getEpoch(long playerId) {
        return ((PlayerRecord) fixture.log.getResource(ResourceId.ofPlayer(playerId))).getEpoch();
    }

    private long getMetric(int gatewayIndex, String name) {
        return fixture.simulation
                .getNode(new NodeId(Role.GATEWAY, gatewayIndex))
                .getMetrics()
                .getValue(name);
    }
}
