package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.EntityMotion;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The viewer is in chunk 0, 0. */
class EntityMonitorTest {
    private static final Position NEAR_POSITION = Actions.createPosition(8, 0, 8);
    private static final Position DISTANT_POSITION = Actions.createPosition(100, 0, 8);

    private final EntityView view = new EntityView();
    private final EntityMonitor monitor = new EntityMonitor(view);

    @BeforeEach
    void logIn() {
        connectAt(NEAR_POSITION);
    }

    @Test
    void countsTheBytesOfACrossingAndNoError() {
        int byteCount = receiveFrame(createUpdate(1)) + receiveFrame(createUpdate(2));

        assertThat(monitor.takeCounts()).isEqualTo(new Sample.EntityCounts(byteCount, 1, 0));
    }

    @Test
    void countsAnEntityThatAFrameHasTwice() {
        receiveFrame(createUpdate(1).addAllUpdates(createUpdate(2).getUpdatesList()));

        assertThat(monitor.takeCounts().errorCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"2,1", "4,0"})
    void countsAReturnOnlyIfTheEntityVanishedNearTheViewer(int chunkX, int expectedErrorCount) {
        receiveFrame(createUpdate(chunkX));
        receiveFrame(EntityUpdates.newBuilder().addRemovedEntityIds(7));
        receiveFrame(createUpdate(chunkX - 1));

        assertThat(monitor.takeCounts().errorCount()).isEqualTo(expectedErrorCount);
    }

    @Test
    void countsNoReturnWhileTheGatewayHasTheViewerElsewhere() {
        sendEdit(1, DISTANT_POSITION);
        receiveReply(1);

        assertThat(countErrorsOfReturn()).isZero();
    }

    /** The SDK moves to the origin of a queued edit before it has the credit to send it, and may then drop that edit. */
    @Test
    void countsAReturnOnlyOnceAnEditAfterTheDistantMoveIsAnswered() {
        sendEdit(1, NEAR_POSITION);
        monitor.recordSentFrame(
                ClientFrame.newBuilder().setMove(DISTANT_POSITION).build());
        sendEdit(2, NEAR_POSITION);
        receiveReply(1);
        assertThat(countErrorsOfReturn()).isZero();

        receiveReply(2);
        assertThat(countErrorsOfReturn()).isOne();
    }

    @Test
    void takesNoReplyToAResentEditAsProofOfALaterMove() {
        sendEdit(1, DISTANT_POSITION);
        sendEdit(1, NEAR_POSITION);
        receiveReply(1);

        assertThat(countErrorsOfReturn()).isZero();
    }

    @Test
    void countsAReturnWhileAllUnansweredMovesAreNear() {
        sendEdit(1, NEAR_POSITION);
        sendEdit(2, NEAR_POSITION);

        assertThat(countErrorsOfReturn()).isOne();
    }

    @Test
    void forgetsTheMovesOfAnEarlierConnection() {
        sendEdit(1, DISTANT_POSITION);
        connectAt(NEAR_POSITION);
        assertThat(countErrorsOfReturn()).isOne();

        connectAt(DISTANT_POSITION);
        sendEdit(1, NEAR_POSITION);
        assertThat(countErrorsOfReturn()).isZero();
        receiveReply(1);
        assertThat(countErrorsOfReturn()).isOne();
    }

    @Test
    void replacesAllMovesByACorrection() {
        sendEdit(1, DISTANT_POSITION);
        receiveFields(ServerFrame.newBuilder().setCorrectedPosition(NEAR_POSITION));
        assertThat(countErrorsOfReturn()).isOne();

        receiveFields(ServerFrame.newBuilder().setCorrectedPosition(DISTANT_POSITION));
        assertThat(countErrorsOfReturn()).isZero();
    }

    @Test
    void keepsTheMovesThatAnswerTheCorrectionOfAWelcome() {
        connectAt(NEAR_POSITION);
        sendEdit(1, DISTANT_POSITION);
        receiveFields(ServerFrame.newBuilder()
                .setWelcome(Welcome.newBuilder().setPosition(NEAR_POSITION))
                .setCorrectedPosition(NEAR_POSITION));

        assertThat(countErrorsOfReturn()).isZero();
    }

    private void connectAt(Position position) {
        monitor.onConnected(Welcome.newBuilder().setPosition(position).build(), 0);
    }

    private void sendEdit(long sequenceNumber, Position origin) {
        monitor.recordSentFrame(ClientFrame.newBuilder()
                .setMove(origin)
                .addEdits(Edit.newBuilder().setSequenceNumber(sequenceNumber))
                .build());
    }

    private void receiveReply(long sequenceNumber) {
        receiveFields(
                ServerFrame.newBuilder().addEditReplies(EditReply.newBuilder().setSequenceNumber(sequenceNumber)));
    }

    /** Shows an entity in chunk 1, 0, removes it, and shows it again. */
    private long countErrorsOfReturn() {
        receiveFrame(createUpdate(1));
        receiveFrame(EntityUpdates.newBuilder().addRemovedEntityIds(7));
        receiveFrame(createUpdate(1));
        return monitor.takeCounts().errorCount();
    }

    private static EntityUpdates.Builder createUpdate(int chunkX) {
        return EntityUpdates.newBuilder()
                .addUpdates(EntityUpdate.newBuilder()
                        .setEntityId(7)
                        .setChunkX(chunkX)
                        .setMotion(EntityMotion.getDefaultInstance()));
    }

    /** Returns the frame's size. */
    private int receiveFrame(EntityUpdates.Builder message) {
        return receiveFields(ServerFrame.newBuilder().setEntityUpdates(message));
    }

    private int receiveFields(ServerFrame.Builder fields) {
        ReceivedFrame frame = ReceivedFrame.of(fields.build());
        monitor.onFrameReceived(frame);
        view.onFrameReceived(frame);
        return frame.getSizeBytes();
    }
}
