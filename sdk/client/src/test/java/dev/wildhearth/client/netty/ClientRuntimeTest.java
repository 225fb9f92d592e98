package dev.wildhearth.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientRuntimeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String TRUST_STORE_PROPERTY = "javax.net.ssl.trustStore";
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final ClientSettings SETTINGS = ClientSettings.DEFAULTS
            .withInitialGatewayIndex(0)
            .withEditTimeout(TIMEOUT)
            .withLoginTimeout(TIMEOUT);

    /** Welcomes every client and saves every edit. */
    private final class GatewayHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame message)
                throws InvalidProtocolBufferException {
            ClientFrame request = ClientFrame.parseFrom(message.content().nioBuffer());
            var response = ServerFrame.newBuilder();
            if (request.hasHello()) {
                receivedTokenCount.incrementAndGet();
                response.setWelcome(Welcome.newBuilder().setMaxOutstandingEdits(1));
            }
            request.getEditsList()
                    .forEach(edit -> response.addEditReplies(EditReply.newBuilder()
                            .setSequenceNumber(edit.getSequenceNumber())
                            .setOutcome(Outcome.SAVED)));
            if (isLinkSlow && !request.hasHello()) {
                sendSlowly(context, response.build().toByteArray());
                return;
            }
            var _ = context.writeAndFlush(new BinaryWebSocketFrame(
                    Unpooled.wrappedBuffer(response.build().toByteArray())));
        }

        /** Sends one message at two bytes per second. */
        private static void sendSlowly(ChannelHandlerContext context, byte[] message) {
            for (int index = 0; index < message.length; index++) {
                var data = Unpooled.wrappedBuffer(message, index, 1);
                var part = index == 0
                        ? new BinaryWebSocketFrame(false, 0, data)
                        : new ContinuationWebSocketFrame(index == message.length - 1, 0, data);
                var _ = context.executor()
                        .schedule(
                                () -> {
                                    var _ = context.writeAndFlush(part);
                                },
                                500L * index,
                                TimeUnit.MILLISECONDS);
            }
        }
    }

    private final CertificateAuthority authority = CertificateAuthority.generate();
    private final EventLoopGroup serverGroup = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final AtomicInteger receivedTokenCount = new AtomicInteger();
    private Path authorityFile;
    private volatile boolean isLinkSlow;

    @BeforeEach
    void saveAuthority(@TempDir Path directory) {
        authorityFile = directory.resolve("authority.pem");
        Credential.saveCertificates(authorityFile, authority.credential().chain());
    }

    @AfterEach
    void stopGateways() {
        serverGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(TIMEOUT.toMillis());
    }

    @Test
    void savesEditAfterFirstGatewayRefusesConnection() throws IOException {
        try (var refusingSocket = new Socket()) {
            refusingSocket.bind(new InetSocketAddress(LOOPBACK, 0));
            var gateways = List.of(
                    (InetSocketAddress) refusingSocket.getLocalSocketAddress(),
                    startGateway(authority, LOOPBACK.getHostAddress()));
            try (var runtime = new ClientRuntime(gateways, authorityFile, 1)) {
                WildhearthClient client = runtime.selectLoop().startClient(() -> "token", SETTINGS);

                assertThat(client.submitAsync(Actions.craftItems("planks", 1)))
                        .succeedsWithin(TIMEOUT)
                        .isEqualTo(new EditResult(EditResult.Status.SAVED, 1, "", 0));
            }
        }
    }

    @Test
    void completesEveryEditWhenRuntimeCloses() throws IOException {
        try (var refusingSocket = new Socket()) {
            refusingSocket.bind(new InetSocketAddress(LOOPBACK, 0));
            var runtime = new ClientRuntime(
                    List.of((InetSocketAddress) refusingSocket.getLocalSocketAddress()), authorityFile, 2);
            WildhearthClient client = runtime.selectLoop().startClient(() -> "token", SETTINGS);
            CompletableFuture<EditResult> pendingResult = client.submitAsync(Actions.craftItems("planks", 1));

            runtime.close();

            assertThat(List.of(pendingResult, client.submitAsync(Actions.craftItems("planks", 1))))
                    .allSatisfy(result -> assertThat(result)
                            .succeedsWithin(TIMEOUT)
                            .isEqualTo(new EditResult(EditResult.Status.NOT_SENT, 0, "client is closed", 0)));
        }
    }

    @Test
    void resolvesNameForEachAttemptOutsideEventLoop() throws IOException {
        int port = startGateway(authority, "gateway.example").getPort();
        var formerAddress = InetAddress.getByAddress("gateway.example", new byte[] {127, 0, 0, 2});
        var threadNames = new LinkedBlockingQueue<String>();
        GatewayAddress.NameService nameService = _ -> {
            threadNames.add(Thread.currentThread().getName());
            return new InetAddress[] {threadNames.size() == 1 ? formerAddress : LOOPBACK};
        };
        try (var runtime =
                new ClientRuntime(List.of(new InetSocketAddress(formerAddress, port)), authorityFile, 1, nameService)) {
            WildhearthClient client = runtime.selectLoop().startClient(() -> "token", SETTINGS);

            assertThat(client.submitAsync(Actions.craftItems("planks", 1)))
                    .succeedsWithin(TIMEOUT)
                    .matches(EditResult::isSaved);
            assertThat(threadNames).containsExactly("wildhearth-resolver", "wildhearth-resolver");
        }
    }

    @Test
    void refusesCertificateForAnotherHost() throws IOException {
        assertHandshakeFails(startGateway(authority, "gateway.example"));
    }

    @Test
    void refusesCertificateOfAnotherAuthority() throws IOException {
        assertHandshakeFails(startGateway(CertificateAuthority.generate(), LOOPBACK.getHostAddress()));
    }

    @Test
    void trustsOnlyAuthoritiesOfDefaultTrustStore() throws Exception {
        InetSocketAddress gateway = startGateway(authority, LOOPBACK.getHostAddress());
        assertHandshakeFails(new ClientRuntime(List.of(gateway), 1));
        KeyStore trustStore = KeyStore.getInstance("JKS");
        trustStore.load(null, null);
        trustStore.setCertificateEntry("public", authority.credential().chain().getFirst());
        Path trustStoreFile = authorityFile.resolveSibling("trust-store");
        try (OutputStream output = Files.newOutputStream(trustStoreFile)) {
            trustStore.store(output, new char[0]);
        }

        System.setProperty(TRUST_STORE_PROPERTY, trustStoreFile.toString());
        try (var runtime = new ClientRuntime(List.of(gateway), 1)) {
            assertHandshakeFails(new ClientRuntime(List.of(startGateway(authority, "gateway.example")), 1));
            WildhearthClient client = runtime.selectLoop().startClient(() -> "token", SETTINGS);

            assertThat(client.submitAsync(Actions.craftItems("planks", 1)))
                    .succeedsWithin(TIMEOUT)
                    .matches(EditResult::isSaved);
        } finally {
            System.clearProperty(TRUST_STORE_PROPERTY);
        }
    }

    @Test
    void receivesMessageThatTakesLongerThanSilenceTimeout() throws IOException {
        isLinkSlow = true;
        try (var runtime =
                new ClientRuntime(List.of(startGateway(authority, LOOPBACK.getHostAddress())), authorityFile, 1)) {
            WildhearthClient client = runtime.selectLoop()
                    .startClient(() -> "token", SETTINGS.withSilenceTimeout(Duration.ofMillis(1500)));

            assertThat(client.submitAsync(Actions.craftItems("planks", 1)))
                    .succeedsWithin(TIMEOUT)
                    .matches(EditResult::isSaved);
        }
    }

    private void assertHandshakeFails(InetSocketAddress gateway) throws IOException {
        assertHandshakeFails(new ClientRuntime(List.of(gateway), authorityFile, 1));
    }

    private void assertHandshakeFails(ClientRuntime runtime) {
        var failureReason = new CompletableFuture<String>();
        try (runtime) {
            runtime.selectLoop().startClient(() -> "token", SETTINGS, new ClientListener() {
                @Override
                public void onConnectionFailed(int gatewayIndex, String reason) {
                    failureReason.complete(reason);
                }
            });

            assertThat(failureReason).succeedsWithin(TIMEOUT).asString().contains("SSLHandshakeException");
            assertThat(receivedTokenCount).hasValue(0);
        }
    }

    private InetSocketAddress startGateway(CertificateAuthority issuer, String certifiedAddress) throws IOException {
        Credential credential = issuer.issueCredential("gateway-1", List.of(certifiedAddress));
        SslContext sslContext = SslContextBuilder.forServer(credential.privateKey(), credential.chain())
                .build();
        var bootstrap = new ServerBootstrap()
                .group(serverGroup)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        sslContext.newHandler(channel.alloc()),
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(8192),
                                        new WebSocketServerProtocolHandler("/play"),
                                        new GatewayHandler());
                    }
                });
        return (InetSocketAddress)
                bootstrap.bind(LOOPBACK, 0).syncUninterruptibly().channel().localAddress();
    }
}
