package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
    private static final BlockPosition SECOND_WORKER_POSITION = offsetSpawn(128);

    private final GatewayFixture fixture = new GatewayFixture();
    private final TestClient client = fixture.logIn("1");
    private final FakeWorker firstWorker = fixture.workers.get(0);
    private final FakeWorker secondWorker = fixture.workers.get(1);

    @ParameterizedTest
    @CsvSource({"0, false, 30, 40", "100, false, 9, 11", "100, true, 30, 40"})
    void sendsFewerBatchesOnlyWhileAllWorkersInUseAreSlow(
            int replyDelayMillis, boolean usesFastWorker, int minCount, int maxCount) {
        firstWorker.replyDelay = Duration.ofMillis(replyDelayMillis);
        TestClient administrator = fixture.logIn("3 admin");
        TestClient otherClient = fixture.logIn("2");
        fixture.runMillis(3000);
        administrator.sendEdit(1, SPAWN);
        if (usesFastWorker) {
            otherClient.sendEdit(1, SECOND_WORKER_POSITION);
        }
        fixture.runMillis(200);

        firstWorker.editMessageCount = 0;
        for (int sequenceNumber = 2; sequenceNumber < 42; sequenceNumber++) {
            administrator.sendEdit(sequenceNumber, SPAWN);
            fixture.runMillis(1);
        }
        fixture.runMillis(200);

        assertThat(firstWorker.editMessageCount).isBetween(minCount, maxCount);
    }

    @Test
    void holdsEditForAnotherWorkerUntilEarlierOnesAreAnswered() {
        firstWorker.node.pause();
        client.sendEdit(1, SPAWN);
        client.sendEdit(2, SECOND_WORKER_POSITION);
        fixture.runMillis(1000);
        assertThat(secondWorker.receivedEdits).isEmpty();

        firstWorker.node.resume();

        assertThat(client.waitForReplies(2)).containsExactly("1 SAVED", "2 SAVED");
        assertThat(secondWorker.receivedEdits).hasSize(1);
    }

    @Test
    void hidesRetriesAndBacksOff() {
        firstWorker.interceptor = edit -> new PlayerReply.Retry(edit.requestId());
        client.sendEdit(1, SPAWN);
        fixture.runMillis(1000);
        assertThat(firstWorker.receivedEdits).hasSizeBetween(6, 16);

        firstWorker.interceptor = _ -> null;

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void shrinksResentBacklogWhileWorkerIsFull() {
        TestClient administrator = fixture.logIn("2 admin");
        firstWorker.interceptor = edit -> new PlayerReply.Retry(edit.requestId());
        LongStream.rangeClosed(1, 64).forEach(number -> administrator.sendEdit(number, SPAWN));
        fixture.runMillis(1500);
        assertThat(firstWorker.receivedEdits.size()).isBetween(64, 3 * 64);

        firstWorker.interceptor = _ -> null;
        fixture.runMillis(400);

        assertThat(administrator.received.getEditRepliesCount()).isEqualTo(64);
        assertThat(administrator.waitForReplies(64)).allMatch(reply -> reply.endsWith("SAVED"));
    }

    @Test
    void savesBacklogOfPlayerWithCreditsOnceWorkerIsNoLongerFull() {
        firstWorker.interceptor = edit -> new PlayerReply.Retry(edit.requestId());
        LongStream.rangeClosed(1, 64).forEach(number -> client.sendEdit(number, SPAWN));
        fixture.runMillis(1500);
        assertThat(firstWorker.receivedEdits.size()).isBetween(6, 3 * 64);

        firstWorker.interceptor = _ -> null;
        fixture.runMillis(400);

        assertThat(client.received.getEditRepliesCount()).isEqualTo(64);
        assertThat(client.waitForReplies(64)).allMatch(reply -> reply.endsWith("SAVED"));
    }

    @Test
    void sendsWholeBacklogOnceWorkerStopsAskingForRetries() {
        TestClient administrator = fixture.logIn("2 admin");
        firstWorker.interceptor = edit -> new PlayerReply.Retry(edit.requestId());
        administrator.sendEdit(1, SPAWN);
        fixture.runMillis(100);
        firstWorker.node.pause();
        firstWorker.receivedEdits.clear();
        LongStream.rangeClosed(2, 64).forEach(number -> administrator.sendEdit(number, SPAWN));
        fixture.runMillis(2400);

        firstWorker.node.resume();
        fixture.runMillis(5);

        assertThat(firstWorker.receivedEdits).anyMatch(edit -> edit.sequenceNumber() == 64);
    }

    @Test
    void followsRedirectAndResendsSuccessors() {
        firstWorker.interceptor = edit -> edit.sequenceNumber() == 2
                ? new PlayerReply.Redirect(edit.requestId(), SECOND_WORKER_POSITION.getChunkId())
                : null;
        LongStream.rangeClosed(1, 3).forEach(number -> client.sendEdit(number, SPAWN));

        assertThat(client.waitForReplies(3)).containsExactly("1 SAVED", "2 SAVED", "3 SAVED");
        assertThat(secondWorker.receivedEdits)
                .singleElement()
                .matches(edit -> edit.sequenceNumber() == 2 && edit.isRedirected());
    }

    @Test
    void resendsAtOnceWhenPausedWorkerLosesItsSession() {
        firstWorker.node.pause();
        client.sendEdit(1, SPAWN);
        fixture.runMillis(1500);

        fixture.placement.removeWorker(firstWorker.nodeId);
        fixture.runMillis(50);

        assertThat(client.received.getEditRepliesCount()).isEqualTo(1);
    }

    @Test
    void resendsAfterWorkerRestart() {
        firstWorker.node.crash();
        client.sendEdit(1, SPAWN);
        fixture.runMillis(500);
        firstWorker.start();

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
        assertThat(secondWorker.receivedEdits).isEmpty();
    }

    @Test
    void substitutesUnreachableWorkerUntilItReturns() {
        fixture.simulation.getNetwork().isolateNode(firstWorker.nodeId);
        client.sendEdit(1, SPAWN);
        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");

        fixture.simulation.getNetwork().heal();
        fixture.runMillis(6000);
        client.sendEdit(2, SPAWN);
        client.waitForReplies(2);

        assertThat(firstWorker.receivedEdits.getLast().sequenceNumber()).isEqualTo(2);
    }

    @Test
    void substitutesWorkerThatOnlyAsksForRetries() {
        firstWorker.interceptor = edit -> new PlayerReply.Retry(edit.requestId());
        client.sendEdit(1, SPAWN);

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void substitutesNoWorkerWhenMostOfThemStall() {
        TestClient otherClient = fixture.logIn("2");
        fixture.workers.forEach(worker -> worker.interceptor = edit -> new PlayerReply.Retry(edit.requestId()));
        client.sendEdit(1, SPAWN);
        otherClient.sendEdit(1, SECOND_WORKER_POSITION);

        fixture.runMillis(10_000);

        assertThat(secondWorker.receivedEdits).isNotEmpty().allMatch(edit -> edit.playerId() == 2);
        assertThat(fixture.workers.get(2).receivedEdits).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void substitutesFewWorkersOfItsRegionOnlyIfTheyAreUnreachable(boolean isReachable) {
        for (int index = 3; index < 6; index++) {
            fixture.workers.add(new FakeWorker(fixture.simulation, new NodeId(Role.WORKER, index), fixture.log));
            fixture.placement.addWorker(fixture.workers.getLast().nodeId);
        }
        TestClient otherClient = fixture.logIn("2");
        for (FakeWorker worker : List.of(firstWorker, secondWorker)) {
            worker.interceptor = edit -> new PlayerReply.Retry(edit.requestId());
            if (!isReachable) {
                fixture.simulation.getNetwork().isolateNode(worker.nodeId);
            }
        }
        client.sendEdit(1, SPAWN);
        otherClient.sendEdit(1, SECOND_WORKER_POSITION);

        fixture.runMillis(10_000);

        assertThat(fixture.workers.get(2).receivedEdits).hasSize(isReachable ? 0 : 2);
    }

    @Test
    void answersDuplicatesWithFirstOutcomeAlsoAfterReconnect() {
        client.sendFrame(ClientFrame.newBuilder()
                .addEdits(Edit.newBuilder().setSequenceNumber(1).setActionId(FakeWorker.REJECTED_ACTION)));
        client.sendEdit(2, SPAWN);
        client.sendEdit(2, SPAWN);
        client.waitForReplies(2);
        client.sendEdit(1, SPAWN);
        assertThat(client.waitForReplies(3)).containsExactly("1 REJECTED", "2 SAVED", "1 REJECTED");

        client.closeConnection();
        client.logIn(1);
        LongStream.rangeClosed(1, 3).forEach(number -> client.sendEdit(number, SPAWN));

        assertThat(client.waitForReplies(3)).containsExactly("1 REJECTED", "2 SAVED", "3 SAVED");
        assertThat(client.received.getEditReplies(0).getReason()).isEqualTo("not allowed");
        assertThat(firstWorker.receivedEdits).hasSize(3);
    }

    @Test
    void asksForResendAfterGap() {
        client.sendEdit(2, SPAWN);
        client.sendEdit(1, SPAWN);
        client.sendEdit(2, SPAWN);

        assertThat(client.waitForReplies(3)).containsExactly("2 RETRY", "1 SAVED", "2 SAVED");
    }
}
