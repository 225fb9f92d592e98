package dev.wildhearth.gateway.websocket;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.PlayerConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * Counts the part of a socket's input that no player's limits cover, before it is decrypted. It then passes the input to
 * the {@link DirectReader} or to the pipeline.
 */
final class InputMeter extends ChannelInboundHandlerAdapter {
    /** Enough to reach the client's close frame behind the largest message. */
    private static final int MAX_BYTES_WHILE_CLOSING = 4 * PlayerConnection.MAX_CLIENT_FRAME_BYTES;

    private final WebSocketGuard guard;
    private final UnauthenticatedConnections.Reservation reservation;
    private final TlsRecordCounter recordCounter = new TlsRecordCounter();
    private volatile boolean isAuthenticated;
    private long bytesWhileClosing;
    private @Nullable DirectReader directReader;
    private @Nullable ChannelHandlerContext ownContext;

    /** Whether any input has entered the pipeline since the end of the last read. */
    private boolean needsReadCompletion;

    InputMeter(WebSocketGuard guard, UnauthenticatedConnections.Reservation reservation) {
        this.guard = guard;
        this.reservation = reservation;
    }

    /** May be called on any thread. */
    void markAuthenticated() {
        isAuthenticated = true;
        reservation.release();
    }

    void setDirectReader(DirectReader reader) {
        directReader = reader;
    }

    /**
     * Returns the handler for the end of the pipeline. Netty requests another read after each one, and that request
     * would visit every handler.
     */
    ChannelHandler createReadShortcut() {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {
                (isAuthenticated ? requireNonNull(ownContext) : context).read();
            }
        };
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ownContext = context;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (needsReadCompletion || !isAuthenticated) {
            needsReadCompletion = false;
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var input = (ByteBuf) message;
        if (!isAuthenticated) {
            reservation.addInput(input.readableBytes());
        }
        bytesWhileClosing += guard.isClosing() ? input.readableBytes() : 0;
        if (bytesWhileClosing > MAX_BYTES_WHILE_CLOSING || !context.channel().isActive()) {
            input.release();
            context.channel().config().setAutoRead(false);
        } else {
            boolean isSingleRecord = isAuthenticated && recordCounter.isSingleDataRecord(input);
            int smallRecordCount = recordCounter.countSmallRecords(input);
            if (isSingleRecord && directReader != null && directReader.canRead(input.readableBytes())) {
                needsReadCompletion |= !directReader.readRecord(context, input);
            } else {
                needsReadCompletion = true;
                context.fireChannelRead(input);
            }
            guard.chargeSmallRecords(smallRecordCount);
        }
    }
}
