package dev.wildhearth.gateway.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Handles the usual input, one TLS record with one small message, without the buffers and handlers of the pipeline; see
 * journal/design/fewer-frames.md. It uses the connection's own TLS engine. Any other plaintext continues behind the
 * {@link SslHandler}, so only Netty's decoder has state, and only it reports errors.
 */
final class DirectReader {
    /** The limit on a record, and so on its plaintext. */
    static final int MAX_RECORD_BYTES = 256;

    private static final byte FINAL_BINARY_FRAME = (byte) 0x82;
    private static final int MASK_BIT = 0x80;
    private static final int MASK_OFFSET = 2;
    static final int MASK_BYTES = 4;
    private static final int HEADER_BYTES = MASK_OFFSET + MASK_BYTES;

    /** A longer payload has an extended length field. */
    private static final int MAX_PAYLOAD_BYTES = 125;

    private final SSLEngine engine;
    private final WebSocketGuard guard;
    private final ByteBuffer plaintext;
    private final Consumer<byte[]> onMessage;

    /** All bytes that the frame decoder has received. */
    private long decoderInputBytes;

    /** {@code plaintext} is a direct scratch buffer of {@link #MAX_RECORD_BYTES}, for the channel's I/O thread. */
    DirectReader(SSLEngine engine, WebSocketGuard guard, ByteBuffer plaintext, Consumer<byte[]> onMessage) {
        this.engine = engine;
        this.guard = guard;
        this.plaintext = plaintext;
        this.onMessage = onMessage;
    }

    /** Returns the handler that must directly follow the {@link SslHandler}. */
    ChannelHandler createPlaintextCounter() {
        return new ChannelInboundHandlerAdapter() {
            private boolean hasDecoder;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                hasDecoder = hasDecoder || context.pipeline().get(WebSocketFrameDecoder.class) != null;
                decoderInputBytes += hasDecoder ? ((ByteBuf) message).readableBytes() : 0;
                context.fireChannelRead(message);
            }
        };
    }

    /** The JDK's engine is excluded, because it needs larger buffers and permits renegotiation. */
    boolean canRead(int recordBytes) {
        return recordBytes <= MAX_RECORD_BYTES
                && engine instanceof ReferenceCountedOpenSslEngine
                && guard.isBetweenMessages(decoderInputBytes);
    }

    /**
     * Consumes and releases {@code record}, which must be one whole TLS record for which {@link #canRead} holds. Returns
     * false if it has passed plaintext to the pipeline.
     */
    boolean readRecord(ChannelHandlerContext context, ByteBuf record) {
        try {
            decryptRecord(record.internalNioBuffer(record.readerIndex(), record.readableBytes()));
        } catch (SSLException e) {
            guard.closeAfterFailure(e);
            return true;
        } finally {
            record.release();
        }
        int payloadBytes = plaintext.limit() - HEADER_BYTES;
        if (payloadBytes >= 0
                && payloadBytes <= MAX_PAYLOAD_BYTES
                && plaintext.get(0) == FINAL_BINARY_FRAME
                && plaintext.get(1) == (byte) (MASK_BIT | payloadBytes)) {
            guard.countDirectMessage();
            onMessage.accept(unmaskPayload(payloadBytes));
        } else if (plaintext.hasRemaining()) {
            ByteBuf copy = context.alloc().buffer(plaintext.remaining()).writeBytes(plaintext);
            context.pipeline().context(SslHandler.class).fireChannelRead(copy);
            return false;
        }
        return true;
    }

    /** The engine answers a KeyUpdate with the next output. After a close_notify it accepts none. */
    private void decryptRecord(ByteBuffer ciphertext) throws SSLException {
        SSLEngineResult result = engine.unwrap(ciphertext, plaintext.clear());
        if (result.getStatus() != SSLEngineResult.Status.OK || ciphertext.hasRemaining()) {
            throw new SSLException("the TLS engine accepts no input: result=" + result);
        }
        plaintext.flip();
    }

    /** See RFC 6455, section 5.3. */
    private byte[] unmaskPayload(int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        for (int index = 0; index < payloadBytes; index++) {
            payload[index] =
                    (byte) (plaintext.get(HEADER_BYTES + index) ^ plaintext.get(MASK_OFFSET + index % MASK_BYTES));
        }
        return payload;
    }
}
