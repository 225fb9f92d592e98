package dev.wildhearth.gateway.websocket;

import dev.wildhearth.gateway.PlayerConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Counts the part of a socket's input that no player's limits cover, before it is decrypted. */
final class InputMeter extends ChannelInboundHandlerAdapter {
    /** Enough to reach the client's close frame behind the largest message. */
    private static final int MAX_BYTES_WHILE_CLOSING = 4 * PlayerConnection.MAX_CLIENT_FRAME_BYTES;

    private final WebSocketGuard guard;
    private final UnauthenticatedConnections.Reservation reservation;
    private final TlsRecordCounter recordCounter = new TlsRecordCounter();
    private volatile boolean isAuthenticated;
    private long bytesWhileClosing;

    InputMeter(WebSocketGuard guard, UnauthenticatedConnections.Reservation reservation) {
        this.guard = guard;
        this.reservation = reservation;
    }

    /** May be called on any thread. */
    void markAuthenticated() {
        isAuthenticated = true;
        reservation.release();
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
            int smallRecordCount = recordCounter.countSmallRecords(input);
            context.fireChannelRead(input);
            guard.chargeSmallRecords(smallRecordCount);
        }
    }
}
