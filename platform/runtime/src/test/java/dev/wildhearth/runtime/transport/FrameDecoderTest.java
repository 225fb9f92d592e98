package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    @Property(seed = "1", tries = 200)
    void reassemblesFramesFromArbitrarySegments(@ForAll List<byte[]> payloads, @ForAll long seed) {
        var random = new SplittableRandom(seed);
        ByteBuf stream = Unpooled.buffer();
        payloads.forEach(
                payload -> FrameType.MESSAGE.writeFrame(stream, List.of(ByteBuffer.wrap(payload)), payload.length));
        var channel = new EmbeddedChannel(new FrameDecoder());

        while (stream.isReadable()) {
            channel.writeInbound(stream.readBytes(Math.min(stream.readableBytes(), random.nextInt(1, 40))));
        }

        assertThat(channel.inboundMessages().stream()
                        .map(frame -> ByteBufUtil.getBytes(((FrameDecoder.Frame) frame).payload())))
                .containsExactlyElementsOf(payloads);
    }

    @Property(seed = "1")
    void decodesNothingAfterMalformedHeader(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        ByteBuf stream = createFrames(3);
        stream.setByte(random.nextInt(stream.readableBytes()), random.nextInt());
        var channel = new EmbeddedChannel(new FrameDecoder());
        try {
            channel.writeInbound(stream);
            assertThat(channel.inboundMessages()).hasSizeLessThanOrEqualTo(3);
        } catch (DecoderException e) {
            assertThat(e).hasCauseInstanceOf(DecodingException.class);
            channel.inboundMessages().clear();
            assertThat(channel.writeInbound(createFrames(1))).isFalse();
        }
        channel.finishAndReleaseAll();
    }

    @Test
    void rejectsOversizedFrameFromItsHeader() {
        var channel = new EmbeddedChannel(new FrameDecoder());
        ByteBuf header =
                Unpooled.buffer().writeInt(Protocol.MAX_MESSAGE_BYTES + 1).writeByte(1);
        assertThatThrownBy(() -> channel.writeInbound(header)).hasMessageContaining("length=67108865");
    }

    private static ByteBuf createFrames(int count) {
        ByteBuf stream = Unpooled.buffer();
        IntStream.range(0, count)
                .forEach(_ -> FrameType.MESSAGE.writeFrame(stream, List.of(ByteBuffer.wrap(new byte[] {9, 9})), 2));
        return stream;
    }
}
