package dev.wildhearth.console.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes and answers the requests of one connection, one at a time. */
final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);

    /** These contain nothing about the cluster, and are the only routes that need no access key. */
    private static final Map<String, Content> ASSETS = Map.of(
            "GET /", Content.loadAsset("index.html", "text/html"),
            "GET /console.css", Content.loadAsset("console.css", "text/css"),
            "GET /console.js", Content.loadAsset("console.js", "text/javascript"),
            "GET /icon.svg", Content.loadAsset("icon.svg", "image/svg+xml"),
            "GET /licenses.txt", Content.loadAsset("licenses.txt", "text/plain"));

    private final AccessPolicy accessPolicy;
    private final Backend backend;
    private final Executor executor;
    private boolean hasPendingRequest;

    RequestHandler(AccessPolicy accessPolicy, Backend backend, Executor executor) {
        this.accessPolicy = accessPolicy;
        this.backend = backend;
        this.executor = executor;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
        // Browsers do not pipeline requests. Refusing that bounds the threads and the queued responses.
        if (hasPendingRequest || !context.channel().isWritable()) {
            var _ = context.close();
            return;
        }
        hasPendingRequest = true;
        executor.execute(() -> handleRequest(context.channel(), request));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("closing a connection", cause);
        var _ = context.close();
    }

    private void handleRequest(Channel channel, HttpRequest request) {
        BiConsumer<HttpResponseStatus, String> sendError =
                (status, message) -> sendResponse(channel, request, status, Content.ofText(message));
        try {
            routeRequest(channel, request);
        } catch (HttpException e) {
            sendError.accept(e.getStatus(), requireNonNull(e.getMessage()));
        } catch (TimeoutException | InterruptedException _) {
            sendError.accept(HttpResponseStatus.GATEWAY_TIMEOUT, "the cluster did not answer");
        } catch (ExecutionException e) {
            LOGGER.debug("query failed", e);
            sendError.accept(HttpResponseStatus.BAD_GATEWAY, "a node that has this data is unavailable");
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("request failed", e);
            sendError.accept(HttpResponseStatus.INTERNAL_SERVER_ERROR, "the console failed; its log has the cause");
        }
    }

    private void routeRequest(Channel channel, HttpRequest request)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        if (request.decoderResult().isFailure()) {
            throw new HttpException(HttpResponseStatus.BAD_REQUEST, "malformed or oversized request");
        }
        AccessPolicy.requireSameOrigin(request.headers());
        var target = new QueryStringDecoder(request.uri());
        String route = request.method() + " " + target.rawPath();
        QueryParameters query = decodeQuery(target);
        Content asset = ASSETS.get(route);
        if (asset != null) {
            sendResponse(channel, request, HttpResponseStatus.OK, asset);
        } else if (route.equals("GET /play")) {
            // A page cannot add a header to a WebSocket handshake.
            accessPolicy.requireAccessKey(query.getText("key"));
            GatewayRelay.startRelay(channel, request, backend.selectGateway(query));
        } else {
            accessPolicy.requireAccessKey(
                    request.headers().get(HttpHeaderNames.AUTHORIZATION, "").replaceFirst("^Bearer ", ""));
            sendResponse(channel, request, HttpResponseStatus.OK, backend.handleRequest(route, query));
        }
    }

    private static QueryParameters decodeQuery(QueryStringDecoder target) {
        try {
            return new QueryParameters(target.parameters());
        } catch (IllegalArgumentException _) {
            throw new HttpException(HttpResponseStatus.BAD_REQUEST, "malformed percent-encoding in the query");
        }
    }

    private void sendResponse(Channel channel, HttpRequest request, HttpResponseStatus status, Content content) {
        var response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content.bytes()));
        boolean keepsAlive = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
        HttpUtil.setKeepAlive(response, keepsAlive);
        HttpUtil.setContentLength(response, content.bytes().length);
        AccessPolicy.addSecurityHeaders(response.headers().set(HttpHeaderNames.CONTENT_TYPE, content.mediaType()));
        channel.eventLoop().execute(() -> {
            hasPendingRequest = false;
            var _ = channel.writeAndFlush(response)
                    .addListener(keepsAlive ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
        });
    }
}
