package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EntityMotion;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The viewer is in chunk 0, 0. */
class EntityMonitorTest {
    private static final Position NEAR_POSITION = Actions.createPosition(8, 0, 8);
    private static final Position DISTANT_POSITION = Actions.createPosition(100, 0, 8);
    private static final Action ACTION = Actions.breakBlock(NEAR_POSITION);

    private Position viewerPosition = NEAR_POSITION;
    private final EntityView view = new EntityView();
    private final EntityMonitor monitor = new EntityMonitor(view, () -> Optional.of(viewerPosition));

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
    void countsNoReturnWhileTheGatewayMayHaveTheViewerElsewhere() {
        monitor.onEditSent(Edit.newBuilder()
                .setSequenceNumber(1)
                .setOrigin(Actions.createPosition(100, 0, 8))
                .build());
        monitor.onEditResolved(new EditResult(EditResult.Status.SAVED, 1, "", 0));

        receiveFrame(createUpdate(1));
        receiveFrame(EntityUpdates.newBuilder().addRemovedEntityIds(7));
        receiveFrame(createUpdate(1));

        assertThat(monitor.takeCounts().errorCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAReturnOnlyAfterTheEditWithADistantOriginIsResolved(boolean isReconnected) {
        submitEdit(DISTANT_POSITION);
        sendEdit(1, DISTANT_POSITION);
        if (isReconnected) {
            monitor.onFrameReceived(ReceivedFrame.of(ServerFrame.newBuilder()
                    .setWelcome(Welcome.newBuilder().setPosition(NEAR_POSITION))
                    .build()));
        }
        assertThat(countErrorsOfReturn()).isZero();

        EditResult.Status status = isReconnected ? EditResult.Status.SAVED : EditResult.Status.REJECTED;
        monitor.onEditResolved(new EditResult(status, 1, "", 0));
        assertThat(countErrorsOfReturn()).isOne();
    }

    @Test
    void countsAReturnOnlyAfterTheQueuedEditWithADistantOriginIsDropped() {
        submitEdit(DISTANT_POSITION);
        assertThat(countErrorsOfReturn()).isZero();

        monitor.onEditDropped(ACTION);
        assertThat(countErrorsOfReturn()).isOne();
    }

    @Test
    void countsAReturnWhileAllPendingEditsHaveNearOrigins() {
        submitEdit(NEAR_POSITION);
        submitEdit(NEAR_POSITION);
        sendEdit(1, NEAR_POSITION);

        assertThat(countErrorsOfReturn()).isOne();
    }

    /** Moves the viewer to {@code origin} for the submission, and then back. */
    private void submitEdit(Position origin) {
        viewerPosition = origin;
        monitor.onEditSubmitted(ACTION);
        viewerPosition = NEAR_POSITION;
    }

    private void sendEdit(long sequenceNumber, Position origin) {
        monitor.onEditSent(Edit.newBuilder()
                .setSequenceNumber(sequenceNumber)
                .setOrigin(origin)
                .build());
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
        ReceivedFrame frame = ReceivedFrame.of(
                ServerFrame.newBuilder().setEntityUpdates(message).build());
        monitor.onFrameReceived(frame);
        view.onFrameReceived(frame);
        return frame.getSizeBytes();
    }
}
