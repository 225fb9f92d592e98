package dev.wildhearth.runtime.operations;

import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.runtime.transport.NativeTransport;
import dev.wildhearth.runtime.transport.NettyEventLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTPS port for monitoring, on its own thread. {@code /health} and {@code /ready} are public;
 * {@code /status} and {@code /metrics} need a client certificate from the cluster's authority.
 */
public final class OperationsServer {

    private static final Logger LOGGER = LoggerFactory.getLogger(OperationsServer.class);
    private static final String TEXT_TYPE = "text/plain; charset=utf-8";
    private static final int MAX_BODY_BYTES = 1024;
    private static final int MAX_CONNECTION_COUNT = 256;
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final int STATUS_TIMEOUT_SECONDS = 2;
    private static final AttributeKey<Boolean> IS_AUTHENTICATED =
            AttributeKey.valueOf(OperationsServer.class, "isAuthenticated");

    private final PrometheusMetrics metrics;
    private final Supplier<CompletableFuture<StatusReport>> statusSource;

    /** In the order of their acceptance. */
    private final SequencedSet<Channel> connections = new LinkedHashSet<>();

    public OperationsServer(PrometheusMetrics metrics, Supplier<CompletableFuture<StatusReport>> statusSource) {
        this.metrics = metrics;
        this.statusSource = statusSource;
    }

    /** Serves on {@code loop} until that closes. */
    public void bindPort(NettyEventLoop loop, InetSocketAddress address, TlsContexts tlsContexts) {
        Supplier<SslContext> contexts = tlsContexts.createServerContexts(ClientAuth.OPTIONAL);
        NativeTransport.bindPort(loop, address, channel -> {
            if (connections.size() == MAX_CONNECTION_COUNT) {
                evictConnection();
            }
            connections.add(channel);
            var _ = channel.closeFuture().addListener(_ -> connections.remove(channel));
            SslHandler tlsHandler = contexts.get().newHandler(channel.alloc());
            var _ = tlsHandler.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()
                        && hasClusterCredential(tlsHandler.engine().getSession())) {
                    channel.attr(IS_AUTHENTICATED).set(true);
                }
            });
            channel.pipeline()
                    .addLast(
                            tlsHandler,
                            new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                            new HttpServerCodec(),
                            new HttpServerKeepAliveHandler(),
                            new HttpObjectAggregator(MAX_BODY_BYTES),
                            new RequestHandler());
        });
    }

    /** Refusing the new connection instead would let idle ones block the liveness probe, which has no certificate. */
    private void evictConnection() {
        Channel evicted = connections.stream()
                .filter(channel -> !channel.hasAttr(IS_AUTHENTICATED))
                .findFirst()
                .orElseGet(connections::getFirst);
        connections.remove(evicted);
        var _ = evicted.close();
    }

    /** The authority also issues the players' endpoint credential, which a proxy outside the cluster may hold. */
    private static boolean hasClusterCredential(SSLSession session) {
        return TlsContexts.findPeerName(session)
                .filter(name -> !name.equals(CertificateAuthority.PLAYER_COMMON_NAME))
                .isPresent();
    }

    private CompletableFuture<FullHttpResponse> routeRequest(String path, boolean isAuthenticated) {
        if (!isAuthenticated && !path.equals("/health") && !path.equals("/ready")) {
            return createError(
                    HttpResponseStatus.FORBIDDEN, "this path needs a client certificate, such as keys/monitor.pem");
        }
        return switch (path) {
            case "/health" -> mapStatus(_ -> createResponse(HttpResponseStatus.OK, TEXT_TYPE, "healthy"));
            case "/ready" ->
                mapStatus(status -> createResponse(
                        status.isReady() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                        TEXT_TYPE,
                        status.formatReadiness()));
            case "/status" ->
                mapStatus(status -> createResponse(HttpResponseStatus.OK, "application/json", status.toJson()));
            case "/metrics" ->
                CompletableFuture.completedFuture(
                        createResponse(HttpResponseStatus.OK, PrometheusMetrics.CONTENT_TYPE, metrics.formatSamples()));
            default -> createError(HttpResponseStatus.NOT_FOUND, "paths: /health /ready /status /metrics");
        };
    }

    private CompletableFuture<FullHttpResponse> mapStatus(Function<StatusReport, FullHttpResponse> formatter) {
        return statusSource
                .get()
                .thenApply(formatter)
                .completeOnTimeout(
                        createResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, TEXT_TYPE, "event loop is unresponsive"),
                        STATUS_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    private static CompletableFuture<FullHttpResponse> createError(HttpResponseStatus status, String message) {
        return CompletableFuture.completedFuture(createResponse(status, TEXT_TYPE, message));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, String line) {
        return createResponse(status, contentType, (line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        HttpUtil.setContentLength(response, body.length);
        return response;
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        /** Pipelining is refused, which keeps responses in order and bounds their memory. */
        private boolean isResponding;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (isResponding || request.decoderResult().isFailure()) {
                var _ = context.close();
                return;
            }
            isResponding = true;

            CompletableFuture<FullHttpResponse> pendingResponse =
                    request.method().equals(HttpMethod.GET)
                            ? routeRequest(
                                    new QueryStringDecoder(request.uri()).rawPath(),
                                    context.channel().hasAttr(IS_AUTHENTICATED))
                            : createError(HttpResponseStatus.METHOD_NOT_ALLOWED, "method must be GET");
            var _ = pendingResponse.thenAccept(response -> {
                var _ = context.writeAndFlush(response).addListener(_ -> isResponding = false);
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
                LOGGER.warn(
                        "operations request failed: address={}",
                        context.channel().remoteAddress(),
                        cause);
            }
            var _ = context.close();
        }
    }
}
