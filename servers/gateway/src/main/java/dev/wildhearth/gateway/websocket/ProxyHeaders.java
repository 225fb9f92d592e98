package dev.wildhearth.gateway.websocket;

import dev.wildhearth.gateway.AddressRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the client's address of each accepted socket. A configured proxy must state it in a header of the PROXY protocol,
 * version 1 or 2. The header is not optional, because a proxy that sent none would forward a client's forged one. Thread-safe.
 */
final class ProxyHeaders {
    private static final Logger LOG = LoggerFactory.getLogger(ProxyHeaders.class);

    private static final int MAX_EXTENSION_BYTES = 1024;
    private static final long WARNING_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** Follows the decoder, and keeps the bytes that were read together with the header. */
    private final class HeaderHandler extends SimpleChannelInboundHandler<Object> {
        private final Runnable onAddressKnown;
        private final Future<?> timer;
        private final ByteArrayOutputStream earlyInput = new ByteArrayOutputStream(0);
        private final InetAddress proxyAddress;
        private InetAddress clientAddress;

        HeaderHandler(Channel channel, Runnable onAddressKnown) {
            this.onAddressKnown = onAddressKnown;
            proxyAddress = getPeerAddress(channel);
            clientAddress = proxyAddress;
            Runnable closer = () -> closeChannel(channel, "no complete header within login_timeout");
            timer = channel.eventLoop().schedule(closer, timeout.toNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (message instanceof HAProxyMessage header) {
                timer.cancel(false);
                // A header without an IP address, such as a health check's, stands for the proxy itself.
                clientAddress = switch (header.proxiedProtocol().addressFamily()) {
                    case AF_IPv4, AF_IPv6 -> InetAddress.ofLiteral(header.sourceAddress());
                    case AF_UNIX, AF_UNSPEC -> proxyAddress;
                };
                onAddressKnown.run();
            } else {
                earlyInput.writeBytes(ByteBufUtil.getBytes((ByteBuf) message));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            timer.cancel(false);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof DecoderException) {
                // The decoder's message quotes the input.
                closeChannel(context.channel(), "the first bytes are no valid header");
            } else {
                var _ = context.close();
            }
        }

        private void closeChannel(Channel channel, String cause) {
            long nowNanos = System.nanoTime();
            long dueNanos = nextWarningNanos.get();
            if (nowNanos - dueNanos >= 0
                    && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL_NANOS)) {
                LOG.warn(
                        "closing connections from an address in gateway.proxy_addresses that lack a PROXY header: address={} cause={}",
                        proxyAddress.getHostAddress(),
                        cause);
            }
            var _ = channel.close();
        }
    }

    private final List<AddressRange> proxies;
    private final Duration timeout;
    private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

    ProxyHeaders(List<AddressRange> proxies, Duration timeout) {
        this.proxies = proxies;
        this.timeout = timeout;
    }

    /**
     * Runs {@code onAddressKnown} on the channel's thread, at once unless the peer is a proxy. It must stop the channel's
     * reads. If a proxy sends no valid header in time, the channel is closed instead.
     */
    void readHeader(Channel channel, Runnable onAddressKnown) {
        InetAddress peerAddress = getPeerAddress(channel);
        if (proxies.stream().anyMatch(range -> range.contains(peerAddress))) {
            channel.pipeline()
                    .addLast(
                            new HAProxyMessageDecoder(MAX_EXTENSION_BYTES), new HeaderHandler(channel, onAddressKnown));
        } else {
            onAddressKnown.run();
        }
    }

    /** The result is valid from {@code onAddressKnown} until {@link #forwardEarlyInput}. */
    static InetAddress getClientAddress(Channel channel) {
        HeaderHandler handler = channel.pipeline().get(HeaderHandler.class);
        return handler == null ? getPeerAddress(channel) : handler.clientAddress;
    }

    /** Passes the bytes that followed the header to the handlers that were added since. */
    static void forwardEarlyInput(Channel channel) {
        HeaderHandler handler = channel.pipeline().get(HeaderHandler.class);
        if (handler != null) {
            channel.pipeline().remove(handler);
            if (handler.earlyInput.size() > 0) {
                channel.pipeline()
                        .fireChannelRead(Unpooled.wrappedBuffer(handler.earlyInput.toByteArray()))
                        .fireChannelReadComplete();
            }
        }
    }

    private static InetAddress getPeerAddress(Channel channel) {
        return ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }
}
