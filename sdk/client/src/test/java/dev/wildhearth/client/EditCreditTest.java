package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.EditResult.Status;
import dev.wildhearth.client.FakeNetwork.FakeConnection;
import dev.wildhearth.protocol.EditCredit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with edit 2 in flight, no credit left, and two edits that have waited for 400 ms. */
class EditCreditTest {
    private final FakeNetwork network = new FakeNetwork();
    private final List<EditResult> results = new ArrayList<>();
    private final PredictedView view = new PredictedView();
    private final WildhearthClient client = new WildhearthClient(
            network, network, new SplittableRandom(1), () -> "token", ClientSettings.DEFAULTS, view);
    private FakeConnection connection;

    @BeforeEach
    void useUpCredit() {
        client.start();
        acceptLogin(0);
        submitEdits(1);
        saveEdit(1, 2, 300);
        submitEdits(3);
        network.advanceTime(Duration.ofMillis(400));
        assertThat(connection.takeSequenceNumbers()).containsExactly(1L, 2L);
        results.clear();
    }

    @Test
    void refusesOnlyOldEditsAndLeavesNoGapInNumbers() {
        submitEdits(2);

        saveEdit(2, 3, 300);

        assertThat(results).map(EditResult::status).containsExactly(Status.SAVED, Status.EXPIRED, Status.EXPIRED);
        assertThat(results.getLast().sequenceNumber()).isZero();
        assertThat(results.getLast().reason()).isEqualTo("the cluster is overloaded: max_wait_millis=300");
        assertThat(connection.takeSequenceNumbers()).containsExactly(3L);
        assertThat(client.getPendingEditCount()).isEqualTo(2);
    }

    @Test
    void keepsNewestOldEditThatCreditCanCarry() {
        saveEdit(2, 3, 300);

        assertThat(results).map(EditResult::status).containsExactly(Status.SAVED, Status.EXPIRED);
        assertThat(connection.takeSequenceNumbers()).containsExactly(3L);
    }

    @Test
    void reportsBacklogAndRepeatsItInResends() {
        submitEdits(1);
        saveEdit(2, 3, 0);
        network.advanceTime(Duration.ofSeconds(4));

        assertThat(connection.takeEdits())
                .hasSizeGreaterThan(1)
                .allMatch(edit -> edit.getBacklogMillis() == 400
                        && edit.getBacklogCount() == 2
                        && edit.getRoundTripMillis() == 400);
    }

    @Test
    void refusesNothingWithoutMaxWait() {
        saveEdit(2, 3, 0);
        assertThat(connection.takeSequenceNumbers()).containsExactly(3L);

        saveEdit(3, 0, 0);

        assertThat(connection.takeSequenceNumbers()).containsExactly(4L);
        assertThat(results).allMatch(EditResult::isSaved);
    }

    @Test
    void refusesNothingWhileUnansweredOrDisconnected() {
        network.advanceTime(Duration.ofSeconds(2));
        connection.handler.onClose("closed");
        acceptLogin(1);

        assertThat(connection.takeSequenceNumbers()).containsExactly(2L, 3L, 4L);
        assertThat(results).isEmpty();
    }

    private void acceptLogin(long lastSequenceNumber) {
        connection = network.waitForConnection();
        connection.handler.onOpen();
        connection.deliverFrame(ServerFrame.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(7)
                        .setWorldSideChunks(16)
                        .setMaxOutstandingEdits(128)
                        .setLastSequenceNumber(lastSequenceNumber)));
    }

    private void submitEdits(int editCount) {
        for (int index = 0; index < editCount; index++) {
            client.submit(Actions.breakBlock(Actions.createPosition(1, 2, 3)), results::add);
        }
        network.advanceTime(Duration.ZERO);
    }

    private void saveEdit(long sequenceNumber, long maxSequenceNumber, int maxWaitMillis) {
        connection.deliverFrame(ServerFrame.newBuilder()
                .addEditReplies(
                        EditReply.newBuilder().setSequenceNumber(sequenceNumber).setOutcome(Outcome.SAVED))
                .setEditCredit(EditCredit.newBuilder()
                        .setMaxSequenceNumber(maxSequenceNumber)
                        .setMaxWaitMillis(maxWaitMillis)));
        assertThat(network.callbackFailures).isEmpty();
    }
}
