package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WebSocketGuardTest {
    @Test
    void readsNothingAfterControlFrameWhileReadingIsSuspended() {
        var readCount = new AtomicInteger();
        var readCounter = new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {
                readCount.incrementAndGet();
            }
        };
        var channel = new EmbeddedChannel();
        channel.pipeline().addLast(new WebSocketServerProtocolHandler("/play"));
        // The first handler is the one that a completed handshake removes.
        channel.pipeline().removeFirst();
        channel.pipeline().addFirst(readCounter, new WebSocketGuard(channel));
        channel.config().setAutoRead(false);

        channel.writeInbound(new PongWebSocketFrame());

        assertThat(readCount).hasValue(0);
        channel.config().setAutoRead(true);
        assertThat(readCount).hasValue(1);
        channel.finishAndReleaseAll();
    }
}
