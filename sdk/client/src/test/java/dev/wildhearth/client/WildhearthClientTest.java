package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.EditResult.Status;
import dev.wildhearth.client.FakeNetwork.FakeConnection;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.RateLimit;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WildhearthClientTest {
    private static final int WINDOW_SIZE = 3;
    private static final long LAST_SEQUENCE_NUMBER = 10;
    private static final Position POSITION = Actions.createPosition(1, 2, 3);
    private static final ClientSettings SETTINGS = ClientSettings.DEFAULTS.withEditTimeout(Duration.ofSeconds(2));

    private final FakeNetwork network = new FakeNetwork();
    private final List<EditResult> results = new ArrayList<>();
    private final List<EditResult> finalOutcomes = new ArrayList<>();
    private final List<Disconnect> closeCauses = new ArrayList<>();
    private final WildhearthClient client = new WildhearthClient(
            network,
            network,
            new SplittableRandom(1),
            () -> "token-" + network.connections.size(),
            SETTINGS,
            new ClientListener() {
                @Override
                public void onEditResolved(EditResult result) {
                    finalOutcomes.add(result);
                }

                @Override
                public void onClosed(Disconnect cause) {
                    closeCauses.add(cause);
                }
            });
    private FakeConnection connection;

    @BeforeEach
    void startClient() {
        client.start();
        acceptLogin(LAST_SEQUENCE_NUMBER);
    }

    @Test
    void sendsMoveThatDirectlyPrecedesLogout() {
        client.moveTo(POSITION);

        client.close();

        assertThat(connection.frames).map(ClientFrame::getMove).contains(POSITION);
    }

    @Test
    void sendsQueryWhileGatewayTrailsMovingPlayer() {
        reconnectWithSpeedLimit();

        client.moveTo(Actions.createPosition(22, 0, 0));
        var _ = client.queryAsync(1000, ByteString.EMPTY);
        for (int step = 1; step <= 30; step++) {
            network.advanceTime(Duration.ofMillis(100));
            client.moveTo(Actions.createPosition(22 + 2 * step, 0, 0));
        }

        assertThat(connection.frames)
                .filteredOn(frame -> frame.getMove().getX() >= 22 || frame.getQueriesCount() > 0)
                .map(ClientFrame::getQueriesCount)
                .startsWith(0, 1);
    }

    @Test
    void sendsQueryAfterMoveOfPlayerWhoHasTurnedBack() {
        reconnectWithSpeedLimit();

        client.moveTo(Actions.createPosition(20, 0, 0));
        var _ = client.queryAsync(1000, ByteString.EMPTY);
        network.advanceTime(Duration.ofMillis(1));
        client.moveTo(Actions.createPosition(8, 0, 0));
        network.advanceTime(Duration.ofSeconds(2));

        assertThat(connection.frames)
                .filteredOn(frame -> frame.hasMove() || frame.getQueriesCount() > 0)
                .map(ClientFrame::getQueriesCount)
                .startsWith(0)
                .contains(1);
    }

    private void reconnectWithSpeedLimit() {
        connection.handler.onClose("reset");
        connection = network.waitForConnection();
        connection.handler.onOpen();
        connection.deliverFrame(ServerFrame.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(1)
                        .setWorldSideChunks(16)
                        .setLastSequenceNumber(LAST_SEQUENCE_NUMBER)
                        .addFeatures(Feature.QUERIES)
                        .setSpeedLimit(RateLimit.newBuilder().setPerSecond(20).setBurst(60))));
    }

    @Test
    void sendsQueryAfterPacedMove() {
        reconnectWithSpeedLimit();
        Position target = Actions.createPosition(20, 0, 0);

        client.moveTo(target);
        var _ = client.queryAsync(1000, ByteString.EMPTY);
        network.advanceTime(Duration.ofSeconds(2));

        assertThat(connection.frames)
                .filteredOn(frame -> frame.getMove().equals(target) || frame.getQueriesCount() > 0)
                .map(ClientFrame::getQueriesCount)
                .containsExactly(0, 1);
    }

    @Test
    void sendsEditOnlyWhenWindowHasSpace() {
        submitEdits(5);
        assertThat(connection.takeSequenceNumbers()).containsExactly(11L, 12L, 13L);

        deliverReply(12, Outcome.SAVED);
        assertThat(connection.takeSequenceNumbers()).isEmpty();

        deliverReply(11, Outcome.REJECTED);
        assertThat(connection.takeSequenceNumbers()).containsExactly(14L, 15L);
        assertThat(results).extracting(EditResult::status).containsExactly(Status.SAVED, Status.REJECTED);
    }

    @Test
    void resendsOnceAndInOrderAfterSeveralRetryReplies() {
        submitEdits(2);
        connection.takeEdits();
        deliverReply(11, Outcome.RETRY);
        deliverReply(12, Outcome.RETRY);
        submitEdits(1);
        assertThat(connection.takeSequenceNumbers()).isEmpty();

        network.advanceTime(Duration.ofSeconds(1));

        assertThat(connection.takeSequenceNumbers()).containsExactly(11L, 12L, 13L);
        assertThat(results).isEmpty();
    }

    @Test
    void lengthensReconnectDelayWhileHandshakesTimeOut() {
        connection.handler.onClose("reset");
        network.advanceTime(Duration.ofSeconds(1000));
        assertThat(network.connections).hasSizeBetween(60, 100);

        acceptLogin(LAST_SEQUENCE_NUMBER);
        connection.handler.onClose("reset");
        network.advanceTime(Duration.ofSeconds(1));

        assertThat(network.connections.getLast()).isNotSameAs(connection);
    }

    @Test
    void spreadsReconnectionsAndDelaysFurtherAttempts() {
        var firstDelays = new LongSummaryStatistics();
        var furtherDelays = new LongSummaryStatistics();
        for (int count = 0; count < 100; count++) {
            firstDelays.accept(measureReconnectMillis());
            furtherDelays.accept(measureReconnectMillis());
            connection.handler.onClose("refused");
            acceptLogin(LAST_SEQUENCE_NUMBER);
        }

        assertThat(firstDelays.getMin()).isLessThan(50);
        assertThat(firstDelays.getMax()).isBetween(150L, 200L);
        assertThat(furtherDelays.getMin()).isBetween(100L, 200L);
        assertThat(furtherDelays.getMax()).isBetween(900L, 1000L);
    }

    @Test
    void repeatsHelloAfterAdmissionInFrameOfFirstPosition() {
        connection.handler.onClose("reset");
        FakeConnection waitingConnection = network.waitForConnection();
        waitingConnection.handler.onOpen();

        waitingConnection.deliverFrame(
                ServerFrame.newBuilder().setQueuePosition(1).setIsReady(true));

        assertThat(waitingConnection.frames).as("hellos").hasSize(2).allMatch(frame -> frame.hasHello());
    }

    /** A worker may wait 8 s for a login's leases, and the gateway allows 10 s. */
    @Test
    void waitsLongerForWelcomeAfterLoginTimeouts() {
        connection.handler.onClose("reset");
        boolean isOpen = false;

        for (int attemptIndex = 0; attemptIndex < 3 && !isOpen; attemptIndex++) {
            FakeConnection slowConnection = network.waitForConnection();
            slowConnection.handler.onOpen();
            for (int step = 0; step < 90 && !slowConnection.isClosed; step++) {
                network.advanceTime(Duration.ofMillis(100));
            }
            isOpen = !slowConnection.isClosed;
        }

        assertThat(isOpen).as("attempts that outlast a slow login").isTrue();
    }

    @Test
    void timesLoginFromEndOfHandshake() {
        connection.handler.onClose("reset");
        FakeNetwork.FakeConnection slowConnection = network.waitForConnection();
        network.advanceTime(Duration.ofSeconds(4));
        slowConnection.handler.onOpen();

        network.advanceTime(SETTINGS.loginTimeout().minusMillis(300));
        assertThat(slowConnection.isClosed).isFalse();
        network.advanceTime(Duration.ofMillis(600));
        assertThat(slowConnection.isClosed).isTrue();
    }

    @Test
    void resumesThroughAnotherGateway() {
        Hello firstHello = connection.frames.getFirst().getHello();
        connection.deliverFrame(ServerFrame.newBuilder()
                .addChunkSnapshots(
                        ChunkSnapshot.newBuilder().setChunkX(1).setChunkZ(2).setVersion(5))
                .addChunkSnapshots(ChunkSnapshot.newBuilder().setChunkX(9))
                .setCursor(ByteString.copyFromUtf8("cursor")));
        connection.deliverFrame(ServerFrame.newBuilder()
                .addUnloadedChunks(ChunkVersion.newBuilder().setChunkX(9))
                .addChunkDeltas(
                        ChunkDelta.newBuilder().setChunkX(1).setChunkZ(2).setVersion(8)));
        client.moveTo(POSITION);
        submitEdits(1);
        FakeConnection lostConnection = connection;
        long lossNanos = network.getMonotonicNanos();

        lostConnection.handler.onClose("reset");
        acceptLogin(11);

        Hello hello = connection.frames.getFirst().getHello();
        assertThat(Duration.ofNanos(network.getMonotonicNanos() - lossNanos)).isLessThan(Duration.ofMillis(250));
        assertThat(connection.gatewayIndex).isNotEqualTo(lostConnection.gatewayIndex);
        assertThat(firstHello.getResume()).isFalse();
        assertThat(hello)
                .isEqualTo(firstHello.toBuilder()
                        .setResume(true)
                        .setToken("token-2")
                        .setCursor(ByteString.copyFromUtf8("cursor"))
                        .setPosition(POSITION)
                        .setPositionSequenceNumber(11)
                        .setSentSequenceNumber(11)
                        .setNextPosition(POSITION)
                        .addKnownChunks(ChunkVersion.newBuilder()
                                .setChunkX(1)
                                .setChunkZ(2)
                                .setVersion(8))
                        .build());
        assertThat(connection.takeEdits()).hasSize(1).isEqualTo(lostConnection.takeEdits());
    }

    @Test
    void reopensOnlyContainersThatNeitherSideClosed() {
        List<Position> positions = IntStream.range(0, 3)
                .mapToObj(x -> Actions.createPosition(x, 0, 0))
                .toList();
        positions.forEach(client::openContainer);
        client.closeContainer(positions.get(0));
        network.advanceTime(Duration.ZERO);
        connection.deliverFrame(ServerFrame.newBuilder()
                .addContainerUpdates(ContainerUpdate.newBuilder()
                        .setPosition(positions.get(1))
                        .setCloseReason("out of reach")));

        deliverDisconnect(Disconnect.Code.UNAVAILABLE);
        acceptLogin(LAST_SEQUENCE_NUMBER);

        assertThat(connection.frames)
                .flatMap(ClientFrame::getOpenContainersList)
                .containsExactly(positions.get(2));
    }

    @Test
    void keepsSequenceAfterTimeout() {
        submitEdits(WINDOW_SIZE + 1);
        connection.takeEdits();
        network.advanceTime(SETTINGS.editTimeout().plusMillis(300));
        assertThat(results)
                .extracting(EditResult::status)
                .containsExactly(Status.UNKNOWN, Status.UNKNOWN, Status.UNKNOWN, Status.NOT_SENT);

        client.reconnect();
        acceptLogin(LAST_SEQUENCE_NUMBER);
        deliverReply(11, Outcome.SAVED);
        submitEdits(1);

        assertThat(connection.takeSequenceNumbers()).containsExactly(11L, 12L, 13L, 14L);
        assertThat(results).hasSize(WINDOW_SIZE + 1);
        assertThat(finalOutcomes).containsExactly(new EditResult(Status.SAVED, 11, "", 0));
    }

    @Test
    void replacesConnectionOnlyIfPingIsUnanswered() {
        Duration pingDelay = SETTINGS.silenceTimeout().dividedBy(2);
        Duration tolerance = Duration.ofMillis(500);
        network.advanceTime(pingDelay.plus(tolerance));
        assertThat(connection.frames.getLast().getPing()).isTrue();
        connection.deliverFrame(ServerFrame.newBuilder().setPong(true));
        network.advanceTime(SETTINGS.silenceTimeout().minus(tolerance));
        assertThat(connection.isClosed).isFalse();

        network.advanceTime(tolerance.multipliedBy(2));

        assertThat(connection.isClosed).isTrue();
        network.advanceTime(Duration.ofSeconds(1));
        assertThat(network.connections).hasSize(2);
    }

    @Test
    void leavesSilentGatewayEarlyOnceAnotherIsReachable() {
        FakeConnection replacement = waitForReplacement();

        replacement.handler.onOpen();

        assertThat(connection.isClosed).isTrue();
        assertThat(replacement.frames.getFirst().getHello().getResume()).isTrue();
    }

    @Test
    void staysAtGatewayThatAnswersBeforeAnotherIsReached() {
        FakeConnection replacement = waitForReplacement();

        connection.deliverFrame(ServerFrame.newBuilder().setPong(true));

        assertThat(replacement.isClosed).isTrue();
        assertThat(connection.isClosed).isFalse();
    }

    @Test
    void triesNoOtherGatewayEarlyAfterSlowReply() {
        submitEditAfterReply(Duration.ofSeconds(1));

        network.advanceTime(Duration.ofSeconds(5));

        assertThat(network.connections).hasSize(1);
    }

    private void submitEditAfterReply(Duration roundTrip) {
        client.submit(Actions.breakBlock(POSITION), results::add);
        network.advanceTime(roundTrip);
        connection.deliverFrame(ServerFrame.newBuilder()
                .addEditReplies(EditReply.newBuilder()
                        .setSequenceNumber(LAST_SEQUENCE_NUMBER + 1)
                        .setOutcome(Outcome.SAVED)));
        client.submit(Actions.breakBlock(POSITION), results::add);
    }

    private FakeConnection waitForReplacement() {
        submitEditAfterReply(Duration.ofMillis(20));
        network.advanceTime(Duration.ofMillis(2500));
        assertThat(network.connections).hasSize(2);
        assertThat(connection.isClosed).isFalse();
        return network.connections.getLast();
    }

    @Test
    void waitsForWholeSilenceTimeoutAfterKeepalive() {
        while (!connection.frames.getLast().getPing()) {
            connection.deliverFrame(ServerFrame.newBuilder());
            network.advanceTime(Duration.ofMillis(100));
        }

        network.advanceTime(SETTINGS.silenceTimeout().minusMillis(200));
        assertThat(connection.isClosed).isFalse();
        network.advanceTime(Duration.ofMillis(500));
        assertThat(connection.isClosed).isTrue();
    }

    @Test
    void reconnectsWithoutJitterAfterPacedDisconnect() {
        connection.deliverFrame(ServerFrame.newBuilder()
                .setDisconnect(Disconnect.newBuilder()
                        .setCode(Disconnect.Code.UNAVAILABLE)
                        .setIsPaced(true)));

        network.advanceTime(Duration.ofMillis(101));

        assertThat(network.connections).hasSize(2);
    }

    @Test
    void triesEveryGatewayWhileNoneAnswers() {
        client.reconnect();

        assertThat(Stream.generate(network::waitForConnection)
                        .limit(FakeNetwork.GATEWAY_COUNT)
                        .map(attempt -> attempt.gatewayIndex))
                .containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void ignoresFramesOfReplacedConnection() {
        client.reconnect();

        deliverDisconnect(Disconnect.Code.SUPERSEDED);

        assertThat(closeCauses).isEmpty();
    }

    @Test
    void closesWhenSuperseded() {
        submitEdits(1);

        deliverDisconnect(Disconnect.Code.SUPERSEDED);
        submitEdits(1);
        network.advanceTime(Duration.ofMinutes(1));

        assertThat(results).extracting(EditResult::status).containsExactly(Status.UNKNOWN, Status.NOT_SENT);
        assertThat(closeCauses).extracting(Disconnect::getCode).containsExactly(Disconnect.Code.SUPERSEDED);
        assertThat(network.connections).hasSize(1);
    }

    @Test
    void refusesEditWhenQueueIsFull() {
        submitEdits(WINDOW_SIZE + SETTINGS.maxQueuedEdits() + 1);

        assertThat(results)
                .containsExactly(new EditResult(Status.NOT_SENT, 0, "queue is full: maxQueuedEdits=4096", 0));
    }

    @Test
    void sendsEditBeforeLaterMove() {
        connection.frames.clear();

        client.submit(Actions.breakBlock(POSITION), results::add);
        client.moveTo(POSITION);
        network.advanceTime(Duration.ZERO);

        assertThat(connection.frames).extracting(ClientFrame::hasMove).containsExactly(false, true);
        assertThat(connection.frames.getFirst().getEdits(0).getAnchor()).isEqualTo(POSITION);
    }

    @Test
    void waitsForStatedDelayAfterRefusedLogin() {
        connection.deliverFrame(ServerFrame.newBuilder()
                .setDisconnect(Disconnect.newBuilder()
                        .setCode(Disconnect.Code.UNAVAILABLE)
                        .setRetryAfterMillis(3000)));

        network.waitForConnection();

        assertThat(Duration.ofNanos(network.getMonotonicNanos()))
                .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(5));
    }

    private long measureReconnectMillis() {
        long lossNanos = network.getMonotonicNanos();
        connection.handler.onClose("reset");
        connection = network.waitForConnection();
        return Duration.ofNanos(network.getMonotonicNanos() - lossNanos).toMillis();
    }

    private void acceptLogin(long lastSequenceNumber) {
        connection = network.waitForConnection();
        connection.handler.onOpen();
        connection.deliverFrame(ServerFrame.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(1)
                        .setWorldSideChunks(16)
                        .setLastSequenceNumber(lastSequenceNumber)
                        .setMaxOutstandingEdits(WINDOW_SIZE)));
    }

    private void submitEdits(int editCount) {
        for (int index = 0; index < editCount; index++) {
            client.submit(Actions.breakBlock(POSITION), results::add);
            network.advanceTime(Duration.ZERO);
        }
    }

    private void deliverReply(long sequenceNumber, Outcome outcome) {
        connection.deliverFrame(ServerFrame.newBuilder()
                .addEditReplies(
                        EditReply.newBuilder().setSequenceNumber(sequenceNumber).setOutcome(outcome)));
    }

    private void deliverDisconnect(Disconnect.Code code) {
        connection.deliverFrame(
                ServerFrame.newBuilder().setDisconnect(Disconnect.newBuilder().setCode(code)));
    }
}
