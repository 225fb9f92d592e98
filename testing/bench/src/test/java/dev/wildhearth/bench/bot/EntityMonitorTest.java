package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EntityMotion;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.ServerFrame;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The viewer is in chunk 0, 0. */
class EntityMonitorTest {
    private final EntityView view = new EntityView();
    private final EntityMonitor monitor = new EntityMonitor(view, () -> Optional.of(Actions.createPosition(8, 0, 8)));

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
