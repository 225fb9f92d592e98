package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Features;
import dev.wildhearth.protocol.Welcome;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoginTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void spawnsAtWorldCenterAndReturnsToSavedPosition() {
        TestClient first = fixture.logIn("1");
        assertThat(first.received.getWelcome().getPosition().getX()).isEqualTo(96 * 16);
        first.sendEdit(1, SPAWN);
        first.moveTo(offsetSpawn(9));
        first.closeConnection();
        fixture.waitUntil(() -> fixture.log.getPlayer(1).getPosition().isPresent());

        Welcome welcome = fixture.logIn("1").received.getWelcome();

        assertThat(welcome.getPosition()).isEqualTo(WireValues.toPosition(offsetSpawn(9)));
        assertThat(welcome.getLastSequenceNumber()).isEqualTo(1);
    }

    @Test
    void enablesOnlyKnownFeaturesThatClientRequested() {
        TestClient newerClient = fixture.createClient("1");
        newerClient.isCheckingFrames = false;
        newerClient
                .hello
                .addFeaturesValue(4000)
                .addFeatures(Feature.FEATURE_UNSPECIFIED)
                .addAllFeatures(Features.getSupported());

        assertThat(newerClient.tryLogIn(0)).isTrue();

        assertThat(newerClient.received.getWelcome().getFeaturesList())
                .containsExactlyElementsOf(Features.getSupported());
        assertThat(fixture.logIn("2").received.getWelcome().getFeaturesList()).isEmpty();
    }

    @Test
    void disconnectsEarlierClientAndRefusesItsResume() {
        TestClient first = fixture.logIn("1");
        TestClient second = fixture.createClient("1").logIn(1);

        assertThat(first.waitForDisconnect()).isEqualTo(Disconnect.Code.SUPERSEDED);
        assertThat(first.startLogin(0).waitForDisconnect()).isEqualTo(Disconnect.Code.SUPERSEDED);
        second.sendEdit(1, SPAWN);
        assertThat(second.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void refusesEditOfSupersededConnectionWhoseStoreLags() {
        TestClient first = fixture.logIn("1");
        fixture.viewSources.get(0).maxPosition = fixture.log.getPosition();
        fixture.createClient("1").logIn(1);

        first.sendEdit(1, SPAWN);

        assertThat(first.waitForDisconnect()).isEqualTo(Disconnect.Code.SUPERSEDED);
        assertThat(fixture.log.getPlayer(1).getLastSequenceNumber()).isZero();
    }

    @Test
    void retriesLoginAfterReadingStaleEpoch() {
        fixture.logIn("1").closeConnection();
        fixture.viewSources.get(1).maxPosition = 0;

        TestClient client = fixture.createClient("1").startLogin(1);
        fixture.runMillis(500);

        assertThat(fixture.log.getPlayer(1).getEpoch()).isEqualTo(2);
        assertThat(client.received.hasWelcome()).isFalse();
        fixture.viewSources.get(1).maxPosition = Long.MAX_VALUE;
        fixture.waitUntil(client.received::hasWelcome);
    }

    @Test
    void runsEditsThatArriveBeforeWelcome() {
        TestClient client = fixture.createClient("1").startLogin(0);
        client.sendEdit(1, SPAWN);

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void sendsNoUpdatesToClientWithOmittedViews() {
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);
        sendFrequentEdits(client.logIn(0));

        assertThat(client.waitForReplies(40)).allMatch(reply -> reply.endsWith("SAVED"));
        assertThat(client.received.getPlayerUpdatesList()).isEmpty();
    }

    @Test
    void supersedesClientWithOmittedViewsThatResendsAnsweredEdit() {
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);
        client.logIn(0);

        for (int index = 0; index < 60 && !client.isClosed; index++) {
            if (index == 50) {
                fixture.createClient("1").logIn(1);
            }
            client.sendEdit(1, GatewayFixture.SPAWN);
            fixture.runMillis(50);
        }

        assertThat(client.received.getDisconnect().getCode()).isEqualTo(Disconnect.Code.SUPERSEDED);
    }

    @ParameterizedTest
    @CsvSource({"false, 200", "true, 200"})
    void supersedesClientWithOmittedViewsFromAnotherGateway(boolean hasEditedOften, int maxDelayMillis) {
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);
        client.logIn(0);
        if (hasEditedOften) {
            sendFrequentEdits(client);
        }

        fixture.createClient("1").logIn(1);
        fixture.runMillis(maxDelayMillis);

        assertThat(client.received.getDisconnect().getCode()).isEqualTo(Disconnect.Code.SUPERSEDED);
    }

    @Test
    void savesPositionsAndRefusesLoginsWhenStopping() {
        TestClient client = fixture.logIn("1");
        client.moveTo(offsetSpawn(5));
        var isStopped = new AtomicBoolean();

        fixture.gateways.get(0).stop(() -> isStopped.set(true));
        fixture.waitUntil(isStopped::get);

        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(5));
        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.UNAVAILABLE);
        assertThat(client.startLogin(0).waitForDisconnect()).isEqualTo(Disconnect.Code.UNAVAILABLE);
    }

    @Test
    void disconnectsPlayersGraduallyWhenStopping() {
        List<TestClient> clients = IntStream.rangeClosed(1, 120)
                .mapToObj(playerId -> fixture.logIn(Integer.toString(playerId)))
                .toList();
        var isStopped = new AtomicBoolean();

        fixture.gateways.get(0).stop(() -> isStopped.set(true));
        clients.getFirst().waitForDisconnect();
        fixture.runMillis(100);
        assertThat(clients.stream()
                        .filter(client -> client.received.hasDisconnect())
                        .count())
                .isBetween(16L, 27L);
        clients.getLast().moveTo(offsetSpawn(5));
        fixture.waitUntil(isStopped::get);

        assertThat(fixture.log.getPlayer(120).getPosition()).contains(offsetSpawn(5));
        assertThat(clients).allMatch(client -> client.received.getDisconnect().getIsPaced());
    }

    @Test
    void stopsAlthoughNoWorkerAnswers() {
        fixture.logIn("1");
        fixture.workers.forEach(worker -> worker.node.pause());
        var isStopped = new AtomicBoolean();

        fixture.gateways.get(0).stop(() -> isStopped.set(true));
        fixture.runMillis(5000);

        assertThat(isStopped).isTrue();
    }

    private void sendFrequentEdits(TestClient client) {
        for (int sequenceNumber = 1; sequenceNumber <= 40; sequenceNumber++) {
            client.sendEdit(sequenceNumber, SPAWN);
            fixture.runMillis(50);
        }
    }
}
