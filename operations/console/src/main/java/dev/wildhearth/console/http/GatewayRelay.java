package dev.wildhearth.console.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One direction of a tunnel between a browser and a gateway. The tunnel adds only TLS, so the browser uses the player
 * protocol without having to trust the cluster's certificate authority.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches exceptionCaught or channelInactive.
final class GatewayRelay extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayRelay.class);
    private static final List<CharSequence> FORWARDED_HEADERS = List.of(
            HttpHeaderNames.CONNECTION,
            HttpHeaderNames.UPGRADE,
            HttpHeaderNames.SEC_WEBSOCKET_KEY,
            HttpHeaderNames.SEC_WEBSOCKET_VERSION);

    private final Channel destination;

    private GatewayRelay(Channel destination) {
        this.destination = destination;
    }

    /** Forwards the WebSocket handshake {@code request}, and then all bytes in both directions. */
    static void startRelay(Channel browser, HttpRequest request, Backend.GatewayTarget target) throws IOException {
        URI uri = target.uri();
        SslContext sslContext = SslContextBuilder.forClient()
                .trustManager(loadTrustedCertificates(target.trustedCertificatesFile()))
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols("TLSv1.3")
                .build();
        var handshake = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri.getPath());
        handshake.headers().set(HttpHeaderNames.HOST, uri.getAuthority());
        FORWARDED_HEADERS.forEach(
                name -> handshake.headers().set(name, request.headers().getAll(name)));
        ChannelFutureListener onConnect = connection -> {
            Channel gateway = connection.channel();
            if (!connection.isSuccess() || !browser.isActive()) {
                browser.close();
                gateway.close();
                return;
            }
            browser.pipeline().replace(RequestHandler.class, "relay", new GatewayRelay(gateway));
            browser.pipeline().remove(HttpObjectAggregator.class);
            browser.pipeline().remove(HttpServerCodec.class);
            gateway.pipeline()
                    .addFirst(
                            sslContext.newHandler(gateway.alloc(), uri.getHost(), uri.getPort()),
                            new HttpRequestEncoder());
            gateway.writeAndFlush(handshake);
            gateway.pipeline().remove(HttpRequestEncoder.class);
        };
        new Bootstrap()
                .group(browser.eventLoop())
                .channel(NioSocketChannel.class)
                .handler(new GatewayRelay(browser))
                .connect(uri.getHost(), uri.getPort())
                .addListener(onConnect);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        context.channel().config().setAutoRead(false);
        destination
                .writeAndFlush(bytes)
                .addListener(_ -> context.channel().config().setAutoRead(true));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        destination.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException tlsFailure) {
            LOGGER.warn("TLS failed: gateway={} cause={}", context.channel().remoteAddress(), tlsFailure.toString());
        }
        context.close();
    }

    /** Returns the authorities in {@code file} and the JDK's, since a gateway may have a public certificate. */
    private static List<X509Certificate> loadTrustedCertificates(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init((KeyStore) null);
            var defaultManager = (X509TrustManager) factory.getTrustManagers()[0];
            var certificates = new ArrayList<>(List.of(defaultManager.getAcceptedIssuers()));
            CertificateFactory.getInstance("X.509")
                    .generateCertificates(input)
                    .forEach(certificate -> certificates.add((X509Certificate) certificate));
            return certificates;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot load trusted certificates: file=" + file, e);
        }
    }
}
