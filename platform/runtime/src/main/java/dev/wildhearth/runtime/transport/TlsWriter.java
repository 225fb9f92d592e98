package dev.wildhearth.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts output with the connection's TLS engine and writes it straight to the socket, without the buffers, promises
 * and handlers of the pipeline; see journal/design/fan-out.md. Only what the socket does not accept is queued in the channel.
 *
 * <p>It is the handler next to the socket, so it also counts the records of an {@code SslHandler} behind it. TLS
 * records must stay in order, so it bypasses the channel's queue only while that is empty.
 */
public final class TlsWriter extends ChannelOutboundHandlerAdapter {
    /** The memory that a queued write needs apart from its content. */
    private static final int QUEUE_ENTRY_BYTES = 128;

    private final SSLEngine engine;
    private final Runnable onBacklogReduced;
    private @Nullable ChannelHandlerContext context;

    /** Null if the transport has no native sockets. */
    private @Nullable Socket socket;

    /** The bytes in the channel's queue. Only the channel's thread writes it. */
    private volatile long backlogBytes;

    public TlsWriter(SSLEngine engine) {
        this(engine, () -> {});
    }

    TlsWriter(SSLEngine engine, Runnable onBacklogReduced) {
        this.engine = engine;
        this.onBacklogReduced = onBacklogReduced;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
        if (newContext.channel() instanceof UnixChannel channel && channel.fd() instanceof Socket nativeSocket) {
            socket = nativeSocket;
        }
    }

    @Override
    public void write(ChannelHandlerContext writeContext, Object message, ChannelPromise promise) {
        int sizeBytes = ((ByteBuf) message).readableBytes() + QUEUE_ENTRY_BYTES;
        addBacklogBytes(sizeBytes);
        var _ = writeContext.write(message, promise.unvoid()).addListener(_ -> {
            addBacklogBytes(-sizeBytes);
            onBacklogReduced.run();
        });
    }

    /** May be called on any thread. */
    public long getBacklogBytes() {
        return backlogBytes;
    }

    /** Sends all of {@code plaintext}. {@code ciphertext} is a direct scratch buffer for at least one TLS record. */
    public void writePlaintext(ByteBuffer plaintext, ByteBuffer ciphertext) throws IOException {
        ciphertext.clear();
        while (plaintext.hasRemaining()) {
            SSLEngineResult result = engine.wrap(plaintext, ciphertext);
            if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW && ciphertext.position() > 0) {
                writeCiphertext(ciphertext.flip());
                ciphertext.clear();
            } else if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                throw new SSLException("the TLS engine accepts no output: result=" + result);
            }
        }
        writeCiphertext(ciphertext.flip());
    }

    void writeCiphertext(ByteBuffer ciphertext) throws IOException {
        // The descriptor of a closed socket may already belong to another connection.
        if (backlogBytes == 0 && socket != null && socket.isOpen()) {
            ciphertext.position(socket.send(ciphertext, 0, ciphertext.limit()));
        }
        if (ciphertext.hasRemaining()) {
            ChannelHandlerContext ownContext = requireNonNull(context);
            ByteBuf remainder = ownContext.alloc().directBuffer(ciphertext.remaining());
            write(ownContext, remainder.writeBytes(ciphertext), ownContext.newPromise());
            ownContext.flush();
        }
    }

    private void addBacklogBytes(int addedBytes) {
        long totalBytes = backlogBytes + addedBytes;
        backlogBytes = totalBytes;
    }
}
