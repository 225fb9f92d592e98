package dev.wildhearth.gateway.websocket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts a server channel's sockets, and stops accepting while too many wait for their handshakes. Further connections
 * then wait in the kernel. Closing them instead would fail the logins that share a proxy with a flood. Thread-safe.
 */
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
    /** So many may wait even above the socket limit, so that each client can be told of the limit. */
    static final int MIN_QUEUED_COUNT = 64;

    private final int maxSocketCount;
    private final long maxQueuedCount;
    private final Set<Channel> queuedChannels = new HashSet<>();
    private int socketCount;
    private @Nullable Channel pausedServerChannel;

    /** {@code maxSocketCount} bounds the file descriptors, and {@code maxQueuedCount} the memory of waiting sockets. */
    AcceptThrottle(int maxSocketCount, long maxQueuedCount) {
        this.maxSocketCount = maxSocketCount;
        this.maxQueuedCount = maxQueuedCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var channel = (Channel) message;
        addChannel(channel, context.channel());
        context.fireChannelRead(channel);
        // A channel whose registration fails runs no initializer, and may be closed without completing its future.
        if (channel.isOpen()) {
            var _ = channel.closeFuture().addListener(_ -> removeChannel(channel));
        } else {
            removeChannel(channel);
        }
    }

    synchronized void onHandshakeStarted(Channel channel) {
        queuedChannels.remove(channel);
        resumeUnlessFull();
    }

    /** Does not count the waiting sockets, so that a backlog evicts no handshake in progress. */
    synchronized boolean exceedsSocketLimit() {
        return socketCount - queuedChannels.size() > maxSocketCount;
    }

    private synchronized void addChannel(Channel channel, Channel serverChannel) {
        socketCount++;
        queuedChannels.add(channel);
        if (isFull()) {
            pausedServerChannel = serverChannel;
            serverChannel.config().setAutoRead(false);
        }
    }

    private synchronized void removeChannel(Channel channel) {
        socketCount--;
        queuedChannels.remove(channel);
        resumeUnlessFull();
    }

    private void resumeUnlessFull() {
        Channel serverChannel = pausedServerChannel;
        if (serverChannel != null && !isFull()) {
            pausedServerChannel = null;
            serverChannel.config().setAutoRead(true);
        }
    }

    private boolean isFull() {
        return queuedChannels.size() >= (socketCount < maxSocketCount ? maxQueuedCount : MIN_QUEUED_COUNT);
    }
}
