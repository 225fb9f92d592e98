package dev.wildhearth.gateway;

import com.google.protobuf.ByteString;
import dev.wildhearth.Microbenchmark;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Position;
import org.openjdk.jmh.annotations.Benchmark;

/** The cost of a player's usual frame, which has a move and an edit. */
public class FrameParserBenchmark extends Microbenchmark {
    private final Position position =
            Position.newBuilder().setX(4000).setY(180).setZ(5000).build();
    private final byte[] frame = ClientFrame.newBuilder()
            .setMove(position)
            .addEdits(Edit.newBuilder()
                    .setSequenceNumber(1000)
                    .setActionId(1)
                    .setAnchor(position)
                    .setPayload(ByteString.copyFrom(new byte[12])))
            .build()
            .toByteArray();

    @Benchmark
    public int parseFrame() throws RefusalException {
        return FrameParser.parseFrame(frame, false).requestCount();
    }
}
