package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Position;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameParserTest {
    private static final Position POSITION =
            Position.newBuilder().setX(1).setY(2).setZ(3).build();

    @Test
    void refusesManyUnknownFieldsAtEveryLevel() {
        UnknownFieldSet fields = createUnknownFields(30_000);
        Position position = Position.newBuilder().setUnknownFields(fields).build();
        List<ClientFrame.Builder> frames = List.of(
                ClientFrame.newBuilder().setUnknownFields(fields),
                ClientFrame.newBuilder().setMove(position),
                ClientFrame.newBuilder().addOpenContainers(position),
                ClientFrame.newBuilder().addCloseContainers(position),
                ClientFrame.newBuilder().addEdits(Edit.newBuilder().setUnknownFields(fields)),
                ClientFrame.newBuilder().addEdits(Edit.newBuilder().setAnchor(position)),
                ClientFrame.newBuilder().setHello(Hello.newBuilder().setUnknownFields(fields)),
                ClientFrame.newBuilder().setHello(Hello.newBuilder().setPosition(position)),
                ClientFrame.newBuilder()
                        .setHello(Hello.newBuilder()
                                .addKnownChunks(ChunkVersion.newBuilder().setUnknownFields(fields))));

        assertThat(frames)
                .allSatisfy(
                        frame -> assertThatThrownBy(() -> parseFrame(frame)).hasMessageContaining("too many fields"));
    }

    @Test
    void chargesAndDiscardsUnknownFields() throws RefusalException {
        FrameParser.ParsedFrame parsed =
                parseFrame(ClientFrame.newBuilder().setPing(true).setUnknownFields(createUnknownFields(1280)));

        assertThat(parsed.frame())
                .isEqualTo(ClientFrame.newBuilder().setPing(true).build());
        assertThat(parsed.requestCount()).isEqualTo(1 + 3 + 10);
    }

    @Test
    void refusesGroups() {
        assertThatThrownBy(() -> FrameParser.parseFrame(new byte[] {0x7b, 0x7c}, false))
                .hasMessageContaining("groups are not supported");
    }

    @Test
    void acceptsLargestFramesOfCorrectClient() throws RefusalException {
        Edit edit = Edit.newBuilder()
                .setSequenceNumber(1)
                .setActionId(1)
                .setPayload(ByteString.copyFromUtf8("payload"))
                .setAnchor(POSITION)
                .build();
        ChunkVersion chunk = ChunkVersion.newBuilder()
                .setChunkX(1)
                .setChunkZ(1)
                .setVersion(1)
                .build();
        ClientFrame.Builder frame = ClientFrame.newBuilder()
                .setHello(Hello.newBuilder().addAllKnownChunks(Collections.nCopies(71 * 71, chunk)))
                .setMove(POSITION)
                .addAllCloseContainers(Collections.nCopies(256, POSITION))
                .addAllOpenContainers(Collections.nCopies(256, POSITION))
                .addAllEdits(Collections.nCopies(EditWindow.SIZE, edit));

        assertThat(parseFrame(frame).frame()).isEqualTo(frame.build());
    }

    private static FrameParser.ParsedFrame parseFrame(ClientFrame.Builder frame) throws RefusalException {
        return FrameParser.parseFrame(frame.build().toByteArray(), frame.hasHello());
    }

    private static UnknownFieldSet createUnknownFields(int fieldCount) {
        UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
        IntStream.range(0, fieldCount).forEach(index -> fields.mergeVarintField(256 + index, 1));
        return fields.build();
    }
}
