package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.protocol.BlockDataUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FrameLimitTest {
    @Test
    void keepsFieldsOfFragmentedFrameTogether() throws InvalidProtocolBufferException {
        ServerFrame expected = ServerFrame.newBuilder()
                .setCorrectedPosition(Position.newBuilder().setX(1))
                .addBlockDataUpdates(BlockDataUpdate.newBuilder().setValue(ByteString.copyFrom(new byte[3000])))
                .setIsTeleport(true)
                .build();
        var frame = new FrameBuilder();
        frame.append(expected);
        var messages = new ArrayList<ByteString>();

        FrameSplitter.forRequestedLimit(1024)
                .splitFrame(frame, (bytes, length) -> messages.add(ByteString.copyFrom(bytes, 0, length)));

        ByteString joined = ByteString.EMPTY;
        for (ByteString message : messages) {
            assertThat(message.size()).isLessThanOrEqualTo(1024);
            joined = joined.concat(ServerFrame.parseFrom(message).getFragment().getData());
        }
        assertThat(ServerFrame.parseFrom(joined)).isEqualTo(expected);
    }

    @Test
    void fitsRefusalIntoLowestFrameLimit() {
        ServerFrame frame = ServerFrame.newBuilder()
                .setDisconnect(
                        RefusalException.createUnavailable("€".repeat(3000)).toDisconnect())
                .build();

        assertThat(frame.getSerializedSize()).isBetween(900, 1024);
    }
}
