package dev.wildhearth.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/**
 * Runs a TLS engine on a channel, in buffers that all sockets of an event loop share. Unlike Netty's {@code SslHandler},
 * it allocates no buffer or promise for a message; see journal/design/node-links.md. It sends no close_notify, because
 * the receiver's framing detects a truncation.
 */
final class TlsSocket extends ChannelInboundHandlerAdapter {
    /** Receives the socket's events. Only {@link #onFailure} and {@link #onBacklogReduced} can run inside a call to it. */
    interface Listener {
        void onHandshakeFinished(SSLSession session);

        /** {@code plaintext} is valid until the call returns. */
        void onPlaintext(ByteBuffer plaintext);

        void onBacklogReduced();

        /** The peer sends nothing more. The channel stays open until {@link TlsSocket#close}. */
        void onInputEnded();

        void onFailure(Throwable cause);

        void onChannelClosed();
    }

    /** The scratch buffers of one event loop. */
    static final class Buffers {
        /** Exceeds the largest record, of 16 KiB and its overhead. */
        private static final int RECORD_BYTES = 32 << 10;

        private static final int TRANSFER_BYTES = 4 * RECORD_BYTES;

        private final ByteBuffer input = ByteBuffer.allocateDirect(TRANSFER_BYTES);
        private final ByteBuf channelInput = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(input));
        private final ByteBuffer plaintext = ByteBuffer.allocateDirect(RECORD_BYTES);
        private final ByteBuffer output = ByteBuffer.allocateDirect(TRANSFER_BYTES);
    }

    private static final byte[] NO_BYTES = {};
    private static final int CLOSE_TIMEOUT_SECONDS = 3;

    private final Channel channel;
    private final SSLEngine engine;
    private final TlsWriter writer;
    private final Buffers buffers;
    private final Listener listener;

    /** The start of a record whose remainder has not arrived. It precedes the input of the next read. */
    private byte[] partialRecord = NO_BYTES;

    /** Only the engine's {@code FINISHED} shows that it has verified the peer. A failed engine is not handshaking either. */
    private boolean isHandshakeFinished;

    private boolean isHandshakeReported;
    private boolean hasInputEnded;
    private boolean isClosing;
    private boolean isAwaitingPeerClose;

    TlsSocket(Channel channel, SslContext tlsContext, Buffers buffers, Listener listener) {
        this.channel = channel;
        this.buffers = buffers;
        this.listener = listener;
        engine = tlsContext.newEngine(channel.alloc());
        writer = new TlsWriter(engine, this::handleBacklogReduction);
    }

    /** Must precede the channel's first read. */
    void startHandshake() {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setRecvByteBufAllocator(new InputAllocator());
        channel.pipeline().addLast(writer, this);
        try {
            engine.beginHandshake();
            advanceHandshake();
        } catch (IOException e) {
            failSocket(e);
        }
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getBacklogBytes() {
        return writer.getBacklogBytes();
    }

    /** Sends all of {@code plaintext}, unless the peer has closed: that would provoke a reset. */
    void writePlaintext(ByteBuffer plaintext) {
        if (!isClosing && !hasInputEnded && channel.isOpen()) {
            try {
                writer.writePlaintext(plaintext, buffers.output);
            } catch (IOException e) {
                failSocket(e);
            }
        }
    }

    /** Discards further input, and closes the channel after its backlog, or after {@link #CLOSE_TIMEOUT_SECONDS}. */
    void close() {
        if (isClosing) {
            return;
        }
        isClosing = true;
        if (getBacklogBytes() == 0) {
            closeChannel();
        } else {
            var _ = channel.eventLoop().schedule(this::closeChannel, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message != buffers.channelInput) {
            throw new IllegalStateException("the channel has read into another buffer: message=" + message);
        }
        ByteBuffer input = buffers.input.clear().limit(buffers.channelInput.writerIndex());
        partialRecord = NO_BYTES;
        try {
            while (input.hasRemaining() && !isClosing && !hasInputEnded) {
                if (!readRecord(input)) {
                    partialRecord = new byte[input.remaining()];
                    input.get(partialRecord);
                }
            }
        } catch (IOException e) {
            failSocket(e);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endInput();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failSocket(cause);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        isClosing = true;
        ReferenceCountUtil.release(engine);
        listener.onChannelClosed();
    }

    /** Returns false if {@code input} ends within its first record. */
    private boolean readRecord(ByteBuffer input) throws IOException {
        SSLEngineResult result = engine.unwrap(input, buffers.plaintext.clear());
        isHandshakeFinished |= result.getHandshakeStatus() == HandshakeStatus.FINISHED;
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
            throw new SSLException("TLS record is too large: max_bytes=" + Buffers.RECORD_BYTES);
        }
        boolean hasAdvanced = result.bytesConsumed() > 0;
        if (!isHandshakeReported || result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            hasAdvanced |= advanceHandshake();
        }
        if (result.bytesProduced() > 0) {
            listener.onPlaintext(buffers.plaintext.flip());
        }
        if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
            endInput();
        } else if (!hasAdvanced && input.remaining() > Buffers.RECORD_BYTES) {
            throw new SSLException("the TLS engine accepts no input: result=" + result);
        }
        return hasAdvanced;
    }

    /**
     * Takes the engine's steps that need no input, and returns whether there was one. BoringSSL's engine throws a failure
     * only in the call that follows the output of its alert, so the last call must have no output.
     */
    private boolean advanceHandshake() throws IOException {
        boolean hasAdvanced = false;
        while (writeEngineOutput() || runDelegatedTask()) {
            hasAdvanced = true;
        }
        if (isHandshakeFinished && !isHandshakeReported) {
            isHandshakeReported = true;
            listener.onHandshakeFinished(engine.getSession());
        }
        return hasAdvanced;
    }

    private boolean runDelegatedTask() {
        Runnable task = engine.getDelegatedTask();
        if (task != null) {
            task.run();
        }
        return task != null;
    }

    /** Sends the engine's pending handshake messages or alerts, and returns whether it had any. */
    private boolean writeEngineOutput() throws IOException {
        SSLEngineResult result = engine.wrap(ByteBuffer.wrap(NO_BYTES), buffers.output.clear());
        isHandshakeFinished |= result.getHandshakeStatus() == HandshakeStatus.FINISHED;
        boolean hasOutput = result.bytesProduced() > 0;
        if (hasOutput) {
            writer.writeCiphertext(buffers.output.flip());
        }
        return hasOutput;
    }

    private void endInput() {
        if (!hasInputEnded) {
            hasInputEnded = true;
            listener.onInputEnded();
        }
        if (isAwaitingPeerClose) {
            closeChannel();
        }
    }

    private void failSocket(Throwable cause) {
        if (cause instanceof SSLException && !isClosing) {
            sendAlert();
        }
        listener.onFailure(cause);
        isClosing = true;
        closeChannel();
    }

    /** Tells the peer why the handshake has failed. */
    private void sendAlert() {
        try {
            var _ = writeEngineOutput();
        } catch (IOException _) {
            // The peer still sees the connection close.
        }
    }

    private void handleBacklogReduction() {
        if (!isClosing) {
            listener.onBacklogReduced();
        } else if (getBacklogBytes() == 0) {
            closeAfterPeer();
        }
    }

    /** The kernel still holds the end of a backlog. If the socket were closed, the peer's next ping would discard it. */
    private void closeAfterPeer() {
        if (!hasInputEnded && channel.isOpen() && channel instanceof DuplexChannel duplexChannel) {
            isAwaitingPeerClose = true;
            var _ = duplexChannel.shutdownOutput();
        } else {
            closeChannel();
        }
    }

    private void closeChannel() {
        if (channel.isOpen()) {
            var _ = channel.close();
        }
    }

    /** Lets the channel read into the shared buffer. */
    private final class InputAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        /** With {@link Buffers#TRANSFER_BYTES}, this bounds how long one socket occupies the event loop. */
        private static final int MAX_READS_PER_POLL = 8;

        InputAllocator() {
            super(MAX_READS_PER_POLL);
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    ByteBuf input = buffers.channelInput.clear();
                    return partialRecord.length == 0 ? input : input.writeBytes(partialRecord);
                }

                @Override
                public int guess() {
                    return Buffers.TRANSFER_BYTES;
                }
            };
        }
    }
}
