package dev.wildhearth.runtime.fault;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.transport.NettyNetwork;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Holds the data and the close of connections with blocked peers, and releases them when the partition heals, as TCP
 * retransmission would. A new connection carries nothing until both of its directions are unblocked. The keepalive
 * timeout bounds what is held. It also delays what a slow node sends, in order.
 */
public final class NetworkPartition implements NettyNetwork.Interceptor {
    private static final int MAX_CLOSE_DELAY_SECONDS = 30;

    private final Set<HoldingHandler> handlers = new LinkedHashSet<>();
    private Set<NodeId> blockedInboundPeers = Set.of();
    private Set<NodeId> blockedOutboundPeers = Set.of();
    private Duration sendDelay = Duration.ZERO;

    @Override
    public void onAuthenticated(NodeId peer, Channel channel) {
        var handler = new HoldingHandler(peer, channel);
        handlers.add(handler);
        // Netty dismantles the pipeline of a closed channel, so the peer's close must leave the channel open.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline().addAfter(channel.pipeline().context(SslHandler.class).name(), "partition", handler);
        channel.pipeline().addFirst(new CloseReplyFilter(channel.pipeline().get(SslHandler.class)));
    }

    void blockTraffic(List<NodeId> inboundPeers, List<NodeId> outboundPeers) {
        blockedInboundPeers = Set.copyOf(inboundPeers);
        blockedOutboundPeers = Set.copyOf(outboundPeers);
        List.copyOf(handlers).forEach(HoldingHandler::releaseEvents);
    }

    void setSendDelay(Duration delay) {
        sendDelay = delay;
    }

    /** Drops the TLS reply to a peer's close. It would provoke a reset, which a partition cannot hold. */
    private static final class CloseReplyFilter extends ChannelDuplexHandler {
        private final SslHandler tlsHandler;

        CloseReplyFilter(SslHandler tlsHandler) {
            this.tlsHandler = tlsHandler;
        }

        @Override
        public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            if (tlsHandler.engine().isInboundDone()) {
                ReferenceCountUtil.release(bytes);
                promise.trySuccess();
            } else {
                var _ = context.write(bytes, promise);
            }
        }
    }

    private final class HoldingHandler extends ChannelDuplexHandler {
        private final NodeId peer;
        private final Channel channel;
        private final Queue<Runnable> inboundEvents = new ArrayDeque<>();
        private final Queue<Runnable> outboundEvents = new ArrayDeque<>();
        private final Queue<Runnable> delayedEvents = new ArrayDeque<>();
        private boolean isEstablished;
        private boolean isClosedByPeer;

        HoldingHandler(NodeId peer, Channel channel) {
            this.peer = peer;
            this.channel = channel;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            enqueueEvent(inboundEvents, blockedInboundPeers, () -> {
                if (channel.isOpen()) {
                    context.fireChannelRead(bytes);
                } else {
                    ReferenceCountUtil.release(bytes);
                }
            });
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                isClosedByPeer = true;
                enqueueEvent(inboundEvents, blockedInboundPeers, () -> closeChannel(context));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            handlers.remove(this);
            releaseEvents();
            context.fireChannelInactive();
        }

        @Override
        public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            sendEvent(() -> {
                if (isClosedByPeer) {
                    // The write would provoke a reset, which would reveal the close through the partition.
                    ReferenceCountUtil.release(bytes);
                    promise.trySuccess();
                } else {
                    var _ = context.writeAndFlush(bytes, promise);
                }
            });
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            promise.trySuccess();
            sendEvent(() -> closeChannel(context));
            if (!outboundEvents.isEmpty() || !delayedEvents.isEmpty()) {
                var _ = context.executor()
                        .schedule(() -> closeChannel(context), MAX_CLOSE_DELAY_SECONDS, TimeUnit.SECONDS);
            }
        }

        /** Runs the events of each unblocked direction. On a closed channel, all run and only free their buffers. */
        void releaseEvents() {
            runEvents(outboundEvents, blockedOutboundPeers);
            runEvents(inboundEvents, blockedInboundPeers);
        }

        /** Each timer releases the oldest delayed event, so a change of the delay reorders nothing. */
        private void sendEvent(Runnable event) {
            if (delayedEvents.isEmpty() && (sendDelay.isZero() || peer.role() == Role.ADMIN)) {
                enqueueEvent(outboundEvents, blockedOutboundPeers, event);
                return;
            }
            delayedEvents.add(event);
            var _ = channel.eventLoop()
                    .schedule(
                            () -> enqueueEvent(outboundEvents, blockedOutboundPeers, delayedEvents.remove()),
                            sendDelay.toNanos(),
                            TimeUnit.NANOSECONDS);
        }

        private void enqueueEvent(Queue<Runnable> events, Set<NodeId> blockedPeers, Runnable event) {
            events.add(event);
            runEvents(events, blockedPeers);
        }

        private void runEvents(Queue<Runnable> events, Set<NodeId> blockedPeers) {
            isEstablished |= !blockedInboundPeers.contains(peer) && !blockedOutboundPeers.contains(peer);
            while (!events.isEmpty() && (!channel.isOpen() || (isEstablished && !blockedPeers.contains(peer)))) {
                events.remove().run();
            }
        }

        private void closeChannel(ChannelHandlerContext context) {
            if (channel.isOpen()) {
                var _ = context.close();
            }
        }
    }
}
