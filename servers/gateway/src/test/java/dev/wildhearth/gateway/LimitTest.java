package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Position;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void refusesInvalidHello() {
        assertThat(fixture.createClient("forged").startLogin(0).waitForDisconnect())
                .isEqualTo(Disconnect.Code.UNAUTHENTICATED);

        TestClient client = fixture.createClient("1");
        client.hello.setProtocolVersion(2);
        assertThat(client.startLogin(0).waitForDisconnect()).isEqualTo(Disconnect.Code.UNSUPPORTED_VERSION);

        client.openConnection(0).sendEdit(1, SPAWN);
        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
        assertThat(fixture.log.getPosition()).isZero();
    }

    @Test
    void refusesMalformedRequests() {
        assertRefused(Disconnect.Code.MALFORMED_REQUEST, client -> client.sendBytes(new byte[] {-1}));
        assertRefused(Disconnect.Code.MALFORMED_REQUEST, client -> client.sendEdit(0, SPAWN));
        assertRefused(
                Disconnect.Code.MALFORMED_REQUEST,
                client -> client.sendFrame(ClientFrame.newBuilder().setHello(client.hello)));
    }

    @Test
    void correctsOrRefusesPositionsOutsideWorldAndKeepsConnection() {
        TestClient client = fixture.createClient("1 teleport");
        Position outside = Position.newBuilder().setX(-1).setY(256).setZ(5000).build();
        Position nearest = Position.newBuilder().setX(0).setY(255).setZ(3071).build();
        client.hello.setPosition(outside).setViewRadiusChunks(0);
        assertThat(client.logIn(0).received.getWelcome().getPosition()).isEqualTo(nearest);

        client.sendFrame(ClientFrame.newBuilder()
                .setMove(outside)
                .addCloseContainers(outside)
                .addOpenContainers(outside)
                .addEdits(Edit.newBuilder().setSequenceNumber(1).setAnchor(outside)));

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
        assertThat(client.received.getCorrectedPosition()).isEqualTo(nearest);
        assertThat(client.received.getContainerUpdates(0).getCloseReason()).contains("outside the world");
        assertThat(client.isClosed).isFalse();
    }

    @Test
    void limitsSpeedOfMoveOutsideWorld() {
        TestClient client = fixture.logIn("1");

        client.moveTo(offsetSpawn(5000));

        fixture.waitUntil(client.received::hasCorrectedPosition);
        assertThat(client.received.getCorrectedPosition().getX() - SPAWN.x()).isBetween(59, 60);
        assertThat(client.isClosed).isFalse();
    }

    @Test
    void judgesRetriedEditWhereItFirstArrived() {
        TestClient client = fixture.logIn("1");
        client.sendEdit(2, SPAWN);
        client.moveTo(offsetSpawn(14));

        client.sendEdit(1, SPAWN);
        client.sendEdit(2, SPAWN);

        assertThat(client.waitForReplies(3)).containsExactly("2 RETRY", "1 SAVED", "2 SAVED");
        assertThat(fixture.workers.getFirst().receivedEdits)
                .map(edit -> edit.actor().position())
                .containsExactly(offsetSpawn(14), SPAWN);
    }

    @Test
    void savesCurrentPositionAfterRetriedEdits() {
        TestClient client = fixture.logIn("1");
        client.sendEdit(2, SPAWN);
        client.sendEdit(3, SPAWN);
        client.moveTo(offsetSpawn(14));

        for (int sequenceNumber = 1; sequenceNumber <= 3; sequenceNumber++) {
            client.sendEdit(sequenceNumber, SPAWN);
        }
        fixture.runMillis(1000);

        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(14));
    }

    @Test
    void forgetsPositionOfEditThatIsNotResentInTime() {
        TestClient client = fixture.logIn("1");
        client.sendEdit(2, SPAWN);
        for (int count = 0; count < 2; count++) {
            fixture.runMillis(16_000);
            client.moveTo(offsetSpawn(14));
        }

        client.sendEdit(1, SPAWN);
        client.sendEdit(2, SPAWN);

        client.waitForReplies(3);
        assertThat(fixture.workers.getFirst().receivedEdits.getLast().actor().position())
                .isEqualTo(offsetSpawn(14));
    }

    @Test
    void judgesResendWithOtherContentsAtCurrentPosition() {
        TestClient client = fixture.logIn("1");
        client.sendEdit(2, SPAWN);
        client.moveTo(offsetSpawn(14));

        client.sendEdit(1, SPAWN);
        client.sendEdit(2, offsetSpawn(1));

        client.waitForReplies(3);
        assertThat(fixture.workers.getFirst().receivedEdits)
                .map(edit -> edit.actor().position())
                .containsExactly(offsetSpawn(14), offsetSpawn(14));
    }

    @Test
    void savesPositionOfPlayerWhoSendsOnlyDuplicateEdits() {
        TestClient client = fixture.logIn("1");
        client.sendEdit(1, SPAWN);

        for (int offsetX = 20; offsetX <= 200; offsetX += 20) {
            client.moveTo(offsetSpawn(offsetX));
            client.sendEdit(1, SPAWN);
            fixture.runMillis(1000);
        }

        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(200));
    }

    @Test
    void keepsConnectionWithTransportKeepalivesOnly() {
        TestClient client = fixture.logIn("1");
        for (int count = 0; count < 5; count++) {
            fixture.runMillis(20_000);
            client.hasKeepalive = true;
        }

        assertThat(client.isClosed).isFalse();
    }

    @Test
    void refusesRequestsOverLimits() {
        var largeEdit = Edit.newBuilder().setSequenceNumber(1).setPayload(ByteString.copyFrom(new byte[8193]));
        assertRefused(
                Disconnect.Code.LIMIT_EXCEEDED,
                client -> client.sendFrame(ClientFrame.newBuilder().addEdits(largeEdit)));
        assertRefused(Disconnect.Code.LIMIT_EXCEEDED, client -> client.sendBytes(new byte[(128 << 10) + 1]));
        assertRefused(Disconnect.Code.LIMIT_EXCEEDED, client -> client.sendEdit(129, SPAWN));
        assertRefused(
                Disconnect.Code.LIMIT_EXCEEDED,
                client -> IntStream.range(0, 3000).forEach(_ -> client.moveTo(SPAWN)));
    }

    @Test
    void refusesFrameOfManyUnknownFieldsBeforeAndAfterLogin() {
        UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
        IntStream.range(20_000, 52_000).forEach(number -> fields.mergeVarintField(number, 1));
        ClientFrame.Builder frame = ClientFrame.newBuilder().setUnknownFields(fields.build());
        TestClient anonymous = fixture.createClient("").openConnection(0);

        assertRefused(Disconnect.Code.LIMIT_EXCEEDED, client -> client.sendFrame(frame));
        anonymous.sendFrame(frame);

        assertThat(anonymous.waitForDisconnect()).isEqualTo(Disconnect.Code.LIMIT_EXCEEDED);
    }

    @Test
    void letsClientResumeIfItsResendsExceedRequestLimit() {
        TestClient client = fixture.logIn("1");
        var largeEdit = Edit.newBuilder().setSequenceNumber(2).setPayload(ByteString.copyFrom(new byte[8192]));

        IntStream.range(0, 300)
                .forEach(_ -> client.sendFrame(ClientFrame.newBuilder().addEdits(largeEdit)));

        assertThat(client.waitForDisconnect()).isEqualTo(Disconnect.Code.UNAVAILABLE);
        fixture.runMillis(client.received.getDisconnect().getRetryAfterMillis());
        client.logIn(0).sendEdit(1, SPAWN);
        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void limitsEditRateExceptForAdministrators() {
        assertThat(sendThreeWindows(fixture.logIn("1"))).contains("256 SAVED", "384 RETRY");
        assertThat(sendThreeWindows(fixture.logIn("2 admin"))).allMatch(reply -> reply.endsWith("SAVED"));
    }

    @Test
    void limitsSpeedOfMovesAndResumes() {
        TestClient client = fixture.logIn("1");
        client.moveTo(offsetSpawn(960));
        fixture.waitUntil(
                () -> fixture.log.getPlayer(1).getPosition().isPresent() && client.received.hasCorrectedPosition());
        assertThat(client.received.getCorrectedPosition()).isEqualTo(WireValues.toPosition(offsetSpawn(60)));
        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(60));

        client.closeConnection();
        fixture.runMillis(3000);

        assertThat(client.logIn(0).received.getWelcome().getPosition())
                .isEqualTo(WireValues.toPosition(offsetSpawn(120)));
    }

    @Test
    void limitsSpeedAcrossRepeatedLogins() {
        TestClient client = fixture.createClient("1");
        client.hello.setOmitViews(true);
        while (fixture.simulation.getNowNanos() < Duration.ofSeconds(10).toNanos()) {
            if (client.tryLogIn(0)) {
                client.moveTo(offsetSpawn(1500));
                client.closeConnection();
            }
            fixture.runMillis(50);
        }

        int maxDistanceBlocks = 60 + (int) (20 * fixture.simulation.getNowNanos() / 1e9);
        assertThat(fixture.log.getPlayer(1).getPosition().orElseThrow().x() - SPAWN.x())
                .isBetween(200, maxDistanceBlocks);
    }

    @Test
    void closesSilentConnectionsOnly() {
        TestClient withoutHello = fixture.createClient("1").openConnection(0);
        TestClient silent = fixture.logIn("2");
        TestClient pinging = fixture.logIn("3");

        fixture.runMillis(12_000);
        assertThat(withoutHello.isClosed).isTrue();
        assertThat(silent.isClosed).isFalse();
        pinging.sendFrame(ClientFrame.newBuilder().setPing(true));
        fixture.runMillis(20_000);

        assertThat(silent.isClosed).isTrue();
        assertThat(pinging.isClosed).isFalse();
        assertThat(pinging.received.getPong()).isTrue();
    }

    private void assertRefused(Disconnect.Code expectedCode, Consumer<TestClient> request) {
        TestClient client = fixture.logIn("1");
        request.accept(client);
        assertThat(client.waitForDisconnect()).isEqualTo(expectedCode);
    }

    private static List<String> sendThreeWindows(TestClient client) {
        for (int number = 1; number <= 3 * EditWindow.SIZE; number++) {
            client.sendEdit(number, SPAWN);
            if (number % EditWindow.SIZE == 0) {
                client.waitForReplies(number);
            }
        }
        return client.waitForReplies(3 * EditWindow.SIZE);
    }
}
