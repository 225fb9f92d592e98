package dev.wildhearth.gateway.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Closes a connection at its second HTTP request. Netty keeps a connection open after status 413, 417 or 426, so its
 * responses to a client that does not read would be queued without bound. It also removes the request's query string,
 * which is for proxies and their logs.
 */
final class SingleRequestFilter extends ChannelInboundHandlerAdapter {
    private int requestCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf) {
            // The upgrade removes the HTTP decoder, which passes on its unread input. The frame decoder precedes it.
            context.pipeline().context(SslHandler.class).fireChannelRead(message);
            return;
        }
        if (message instanceof HttpRequest request) {
            request.setUri(new QueryStringDecoder(request.uri()).rawPath());
            if (++requestCount == 2) {
                var _ = context.close();
            }
        }
        if (requestCount > 1) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }
}
