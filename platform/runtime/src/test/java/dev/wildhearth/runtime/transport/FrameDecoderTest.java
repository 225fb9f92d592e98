package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private static final int SHARED_PAYLOAD_BYTES = 64;

    @Property(seed = "1", tries = 200)
    void reassemblesFramesFromArbitrarySegments(@ForAll List<byte[]> payloads, @ForAll long seed) {
        var random = new SplittableRandom(seed);
        ByteBuf stream = Unpooled.buffer();
        payloads.forEach(
                payload -> FrameType.MESSAGE.writeFrame(stream, List.of(ByteBuffer.wrap(payload)), payload.length));
        var decoder = new FrameDecoder(new PayloadBuffer(SHARED_PAYLOAD_BYTES));
        var actualPayloads = new ArrayList<byte[]>();

        while (stream.isReadable()) {
            int segmentBytes = Math.min(stream.readableBytes(), random.nextInt(1, random.nextBoolean() ? 40 : 400));
            actualPayloads.addAll(decodePayloads(decoder, stream.readSlice(segmentBytes)));
        }

        assertThat(actualPayloads).containsExactlyElementsOf(payloads);
        assertThat(decoder.hasPartialFrame()).isFalse();
    }

    @Property(seed = "1")
    void decodesNothingAfterMalformedHeader(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        ByteBuf stream = createFrames(3);
        stream.setByte(random.nextInt(stream.readableBytes()), random.nextInt());
        var decoder = new FrameDecoder(new PayloadBuffer(SHARED_PAYLOAD_BYTES));
        try {
            assertThat(decodePayloads(decoder, stream)).hasSizeLessThanOrEqualTo(3);
        } catch (DecodingException _) {
            assertThat(decodePayloads(decoder, createFrames(1))).isEmpty();
        }
        decoder.close();
    }

    @Test
    void rejectsOversizedFrameFromItsHeader() {
        var decoder = new FrameDecoder(new PayloadBuffer(SHARED_PAYLOAD_BYTES));
        ByteBuf header =
                Unpooled.buffer().writeInt(Protocol.MAX_MESSAGE_BYTES + 1).writeByte(1);
        assertThatThrownBy(() -> decodePayloads(decoder, header)).hasMessageContaining("length=67108865");
    }

    private static List<byte[]> decodePayloads(FrameDecoder decoder, ByteBuf segment) {
        var payloads = new ArrayList<byte[]>();
        ByteBuffer input = segment.nioBuffer();
        for (FrameDecoder.Frame frame = decoder.decodeFrame(input); frame != null; frame = decoder.decodeFrame(input)) {
            payloads.add(Arrays.copyOf(frame.payload(), frame.length()));
        }
        return payloads;
    }

    private static ByteBuf createFrames(int count) {
        ByteBuf stream = Unpooled.buffer();
        IntStream.range(0, count)
                .forEach(_ -> FrameType.MESSAGE.writeFrame(stream, List.of(ByteBuffer.wrap(new byte[] {9, 9})), 2));
        return stream;
    }
}
