package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.wildhearth.gateway.GatewaySettings;
import dev.wildhearth.gateway.PlayerConnection;
import dev.wildhearth.gateway.admission.HandshakeLimit;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.runtime.transport.NettyEventLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the front end on loopback sockets, against the JDK's WebSocket client and a handler that echoes frames. */
@Timeout(60)
class WebSocketServerTest {
    private static final int READ_SEPARATION_MILLIS = 30;

    private final List<Throwable> loopFailures = new ArrayList<>();
    private final NettyEventLoop loop = new NettyEventLoop("gateway", loopFailures::add);
    private final BlockingQueue<PlayerConnection> openedConnections = new LinkedBlockingQueue<>();
    private final BlockingQueue<PlayerConnection> closedConnections = new LinkedBlockingQueue<>();
    private final BlockingQueue<byte[]> receivedFrames = new LinkedBlockingQueue<>();
    private volatile Runnable onHandshakeStart = () -> {};
    private Supplier<SslContext> sslContexts;
    private WebSocketServer server;
    private HttpClient httpClient;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        var authority = CertificateAuthority.generate();
        var tls = new TlsContexts(directory.resolve("gateway.pem"), directory.resolve("authority.pem"));
        authority.issueCredential("gateway-0", List.of("127.0.0.1")).save(tls.credentialFile());
        Credential.saveCertificates(
                tls.trustedCertificatesFile(), List.of(authority.credential().getCertificate()));
        sslContexts = tls.createPlayerContexts();
        server = startServer(GatewaySettings.DEFAULTS);
        httpClient = HttpClient.newBuilder().sslContext(tls.createJdkContext()).build();
    }

    @AfterEach
    void stopServer() {
        httpClient.shutdownNow();
        server.close();
        loop.close();
        assertThat(loopFailures).isEmpty();
    }

    @Test
    void deliversFramesInOrderAcrossReadWindows() throws Exception {
        WebSocket socket = openSocket("/play");
        socket.request(Long.MAX_VALUE);
        var random = new Random(1);
        var expectedFrames = new ArrayList<byte[]>();
        for (int index = 0; index < 200; index++) {
            byte[] frame = new byte[index % 20 == 0 ? PlayerConnection.MAX_CLIENT_FRAME_BYTES : random.nextInt(300)];
            random.nextBytes(frame);
            expectedFrames.add(frame);
            socket.sendBinary(ByteBuffer.wrap(frame), true).get();
        }

        for (byte[] expectedFrame : expectedFrames) {
            assertThat(receivedFrames.take()).isEqualTo(expectedFrame);
        }
        socket.abort();
        assertThat(closedConnections.take()).isSameAs(openedConnections.take());
    }

    @Test
    void reportsBacklogOfClientThatDoesNotRead() throws Exception {
        WebSocket socket = openSocket("/play");
        PlayerConnection connection = openedConnections.take();
        loop.execute(() -> IntStream.range(0, 512).forEach(_ -> connection.send(new byte[64 << 10], 64 << 10)));
        Thread.sleep(200);
        assertThat(CompletableFuture.supplyAsync(connection::getQueuedBytes, loop::execute)
                        .get())
                .isGreaterThan(1 << 20);

        socket.request(Long.MAX_VALUE);

        while (CompletableFuture.supplyAsync(connection::getQueuedBytes, loop::execute)
                                .get()
                        > 0
                || receivedFrames.size() < 512) {
            Thread.sleep(10);
        }
    }

    @Test
    void keepsFramesIntactAcrossBacklogAndPongs() throws Exception {
        WebSocket socket = openSocket("/play");
        PlayerConnection connection = openedConnections.take();
        int[] lengths = {0, 125, 126, 16_384, 65_535, 65_536, 1 << 20};
        var random = new Random(2);
        var expectedFrames = new ArrayList<byte[]>();

        for (int index = 0; index < 20 * lengths.length; index++) {
            byte[] frame = new byte[lengths[index % lengths.length]];
            random.nextBytes(frame);
            expectedFrames.add(frame);
            loop.execute(() -> connection.send(frame, frame.length));
            socket.sendPing(ByteBuffer.allocate(8)).get();
            if (index == 10 * lengths.length) {
                socket.request(Long.MAX_VALUE);
            }
        }

        for (byte[] expectedFrame : expectedFrames) {
            assertThat(ByteBuffer.wrap(receivedFrames.take())).isEqualTo(ByteBuffer.wrap(expectedFrame));
        }
    }

    @Test
    void echoesFramesBeforeUpgradeResponseAndAfterKeyUpdates() throws IOException {
        try (Socket socket = sendUpgradeRequest()) {
            socket.getOutputStream().write(HexFormat.of().parseHex("8281000000002a"));

            BufferedReader response = readUpgradeResponse(socket);
            assertThat(List.of(response.read(), response.read(), response.read()))
                    .containsExactly(0x82, 1, 0x2a);

            for (int count = 0; count < 3; count++) {
                // In TLS 1.3 this sends a KeyUpdate, which the server must answer before its next record.
                ((SSLSocket) socket).startHandshake();
                socket.getOutputStream().write(HexFormat.of().parseHex("8281000000002b"));
                assertThat(List.of(response.read(), response.read(), response.read()))
                        .containsExactly(0x82, 1, 0x2b);
            }
        }
    }

    @Test
    void echoesFramesAfterKeyUpdatesThatArriveAlone() throws Exception {
        try (Socket socket = openAuthenticatedSocket()) {
            for (int count = 0; count < 3; count++) {
                ((SSLSocket) socket).startHandshake();
                Thread.sleep(READ_SEPARATION_MILLIS);
                sendSeparateRecords(socket, "8281000000002b");

                assertThat(readMessage(socket)).isEqualTo("2b");
            }
        }
    }

    @Test
    void echoesFrameInSameRecordAsUpgradeRequest() throws IOException {
        byte[] frame = HexFormat.of().parseHex("8281000000002a");
        try (Socket socket =
                sendUpgradeRequest(new Socket(InetAddress.getLoopbackAddress(), server.getPort()), frame)) {
            BufferedReader response = readUpgradeResponse(socket);

            assertThat(List.of(response.read(), response.read(), response.read()))
                    .containsExactly(0x82, 1, 0x2a);
        }
    }

    /** Each string is a record. The record 8281000000002a looks like a whole message, but continues a frame. */
    @ParameterizedTest
    @CsvSource({
        "828800000000 8281000000002a 2b, 8281000000002a2b",
        "82fe007f00000000 PADDING 8281000000002a, PADDING8281000000002a",
        "028100000000aa 808800000000 8281000000002a 2b, aa8281000000002a2b",
        "8a8700000000 8281000000002a 8281000000002b, 2b"
    })
    void keepsPartOfFrameThatResemblesMessage(String records, String expectedPayload) throws Exception {
        String padding = "00".repeat(120);
        try (Socket socket = openAuthenticatedSocket()) {
            sendSeparateRecords(socket, records.replace("PADDING", padding).split(" ", -1));

            assertThat(readMessage(socket)).isEqualTo(expectedPayload.replace("PADDING", padding));
            sendSeparateRecords(socket, "828501020304" + "0102030411");
            assertThat(readMessage(socket)).isEqualTo("0000000010");
        }
    }

    @Test
    void refusesWholeMessageBetweenFragments() throws Exception {
        try (Socket socket = openAuthenticatedSocket()) {
            sendSeparateRecords(socket, "028100000000aa", "8281000000002a");

            ServerFrame frame = ServerFrame.parseFrom(HexFormat.of().parseHex(readMessage(socket)));

            assertThat(frame.getDisconnect().getCode()).isEqualTo(Disconnect.Code.MALFORMED_REQUEST);
        }
    }

    @Test
    void endsSessionAtCloseNotifyOfIdleClient() throws Exception {
        try (Socket socket = openAuthenticatedSocket()) {
            socket.shutdownOutput();

            assertThat(closedConnections.take()).isSameAs(openedConnections.take());
        }
    }

    @Test
    void refusesMessageThatIsSentInRecordsOfOneByte() throws IOException {
        try (var tcpSocket = new BufferingSocket(server.getPort());
                Socket socket = sendUpgradeRequest(tcpSocket)) {
            var response = new Scanner(readUpgradeResponse(socket));
            socket.getOutputStream().write(HexFormat.of().parseHex("82feffff00000000"));

            tcpSocket.startBuffering();
            for (int count = 0; count < 20_000; count++) {
                socket.getOutputStream().write(0);
            }
            try {
                tcpSocket.sendBuffer();
            } catch (SocketException _) {
                // The server closes 1 s after its refusal, even with unread input. The refusal remains readable.
            }

            assertThat(response.tokens().collect(Collectors.joining(" "))).contains("too many small TLS records");
            assertThat(response.ioException() instanceof SocketTimeoutException)
                    .as("connection stayed open")
                    .isFalse();
        }
    }

    @Test
    void acceptsManyMessagesWithSeparateRecordsForHeaderAndPayload() throws IOException {
        try (Socket socket = sendUpgradeRequest()) {
            BufferedReader response = readUpgradeResponse(socket);

            for (int count = 0; count < 5000; count++) {
                socket.getOutputStream().write(HexFormat.of().parseHex("828100000000"));
                socket.getOutputStream().write(0x2a);
            }

            for (int count = 0; count < 5000; count++) {
                assertThat(List.of(response.read(), response.read(), response.read()))
                        .containsExactly(0x82, 1, 0x2a);
            }
        }
    }

    @Test
    void negotiatesSegmentsThatFitSmallReceiveWindow() throws InterruptedException {
        assumeTrue(Epoll.isAvailable());
        var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            var channel = (EpollSocketChannel) new Bootstrap()
                    .group(group)
                    .channel(EpollSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(InetAddress.getLoopbackAddress(), server.getPort())
                    .sync()
                    .channel();

            assertThat(channel.tcpInfo().sndMss()).isBetween(1000L, 8960L);
        } finally {
            var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void sendsLastFrameBeforeClosing() throws Exception {
        openSocket("/play").request(Long.MAX_VALUE);
        PlayerConnection connection = openedConnections.take();

        loop.execute(() -> {
            connection.send(new byte[] {1, 2, 3}, 2);
            connection.close();
        });

        assertThat(receivedFrames.take()).containsExactly(1, 2);
        assertThat(closedConnections.take()).isSameAs(connection);
    }

    @Test
    void refusesOversizedMessage() throws Exception {
        WebSocket socket = openSocket("/play");
        socket.sendBinary(ByteBuffer.allocate(PlayerConnection.MAX_CLIENT_FRAME_BYTES + 1), true)
                .get();

        assertRefused(socket, Disconnect.Code.LIMIT_EXCEEDED);
    }

    @Test
    void refusesOversizedFragmentedMessage() throws Exception {
        WebSocket socket = openSocket("/play");
        socket.sendBinary(ByteBuffer.allocate(PlayerConnection.MAX_CLIENT_FRAME_BYTES), false)
                .get();
        socket.sendBinary(ByteBuffer.allocate(1), true).get();

        assertRefused(socket, Disconnect.Code.LIMIT_EXCEEDED);
    }

    @Test
    void refusesTextMessage() throws Exception {
        assertRefused(openSocket("/play").sendText("hello", true).get(), Disconnect.Code.MALFORMED_REQUEST);
    }

    @Test
    void acceptsQueryStringAndReportsPingAsKeepalive() throws Exception {
        WebSocket socket = openSocket("/play?region=eu");
        socket.request(Long.MAX_VALUE);
        PlayerConnection connection = openedConnections.take();
        assertThat(connection.takeKeepalive()).isFalse();

        socket.sendPing(ByteBuffer.allocate(0)).get();
        socket.sendBinary(ByteBuffer.wrap(new byte[] {7}), true).get();

        assertThat(receivedFrames.take()).containsExactly(7);
        assertThat(List.of(connection.takeKeepalive(), connection.takeKeepalive()))
                .containsExactly(true, false);
    }

    @Test
    void echoesLargeFrameOverTls12() throws Exception {
        SSLContext context = httpClient.sslContext();
        httpClient.shutdownNow();
        httpClient = HttpClient.newBuilder()
                .sslContext(context)
                .sslParameters(new SSLParameters(null, new String[] {"TLSv1.2"}))
                .build();
        WebSocket socket = openSocket("/play");
        socket.request(Long.MAX_VALUE);
        byte[] frame = new byte[PlayerConnection.MAX_CLIENT_FRAME_BYTES];
        new Random(3).nextBytes(frame);

        socket.sendBinary(ByteBuffer.wrap(frame), true).get();

        assertThat(receivedFrames.take()).isEqualTo(frame);
    }

    @Test
    void refusesOtherPaths() {
        assertThatThrownBy(() -> openSocket("/other"))
                .cause()
                .isInstanceOfSatisfying(
                        WebSocketHandshakeException.class,
                        failure ->
                                assertThat(failure.getResponse().statusCode()).isEqualTo(404));
    }

    @Test
    void closesConnectionAtSecondHttpRequest() throws IOException {
        String request = "POST /play HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx";
        try (var socket = httpClient
                .sslContext()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.getOutputStream().write(request.repeat(10).getBytes(StandardCharsets.US_ASCII));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .containsOnlyOnce("HTTP/1.1 413");
        }
    }

    @Test
    void startsHandshakeBeforeBacklogOfAnotherAddress() throws Exception {
        int backlogCount = 1000;
        var startedCount = new AtomicInteger();
        onHandshakeStart = () -> {
            startedCount.incrementAndGet();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(40));
        };
        var sockets = new ArrayList<Socket>();
        try {
            while (sockets.size() < backlogCount) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(), server.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0));
            }

            try (Socket socket = sendUpgradeRequest()) {
                readUpgradeResponse(socket);
            }

            assertThat(startedCount).hasValueLessThan(backlogCount * 3 / 4);
            // The idle connections that have started must not block the rest of the backlog.
            onHandshakeStart = startedCount::incrementAndGet;
            while (startedCount.get() <= backlogCount) {
                Thread.sleep(10);
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** The backlog exceeds the socket limit. Its first connections become old enough to be evicted before the new one. */
    @Test
    void upgradesConnectionBehindBacklogOfSameAddressAboveSocketLimit() throws Exception {
        server.close();
        server = startServer(createSettings(1));
        var startedCount = new AtomicInteger();
        onHandshakeStart = () -> LockSupport.parkNanos(
                TimeUnit.MILLISECONDS.toNanos(startedCount.incrementAndGet() / 100 == 9 ? 60 : 0));
        var sockets = new ArrayList<Socket>();
        try {
            while (sockets.size() < 1400) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
            }

            try (Socket socket = sendUpgradeRequest()) {
                readUpgradeResponse(socket);
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** A proxy writes its header together with the client's first bytes, or in any number of parts. */
    @ParameterizedTest
    @CsvSource({
        "PROXY TCP4 192.0.2.7 192.0.2.1 4000 443, false, c0000207",
        "PROXY TCP4 192.0.2.7 192.0.2.1 4000 443, true, c0000207",
        "PROXY TCP6 2001:db8:0:5::7 2001:db8::1 4000 443, false, 20010db800000005",
        "PROXY UNKNOWN, false, 7f000001",
        "2111000cc0000207c00002010fa001bb, false, c0000207",
        "2111000cc0000207c00002010fa001bb, true, c0000207",
        "21110012c0000207c00002010fa001bb040003000000, false, c0000207",
        "20000000, false, 7f000001"
    })
    void takesSourceAddressFromProxyHeader(String header, boolean isSplit, String expectedAddress) throws Exception {
        restartBehindProxy("127.0.0.0/30", "10s");
        try (Socket socket = sendUpgradeRequest(connectThroughProxy(encodeProxyHeader(header), isSplit))) {
            readUpgradeResponse(socket);
            sendSeparateRecords(socket, "82810000000001");
            socket.getOutputStream().flush();

            assertThat(readMessage(socket)).isEqualTo("01");
            assertThat(openedConnections.take().getSourceAddress()).isEqualTo(expectedAddress);
        }
    }

    @Test
    void acceptsProxyHeaderOnlyFromConfiguredAddress() throws Exception {
        restartBehindProxy("127.0.0.2", "10s");
        byte[] header = encodeProxyHeader("PROXY TCP4 192.0.2.7 192.0.2.1 4000 443");

        try (Socket socket = connectThroughProxy(header, false)) {
            assertThatThrownBy(() -> sendUpgradeRequest(socket)).isInstanceOf(IOException.class);
        }
        try (Socket socket = sendUpgradeRequest()) {
            readUpgradeResponse(socket);
            assertThat(openedConnections.take().getSourceAddress()).isEqualTo("7f000001");
        }
    }

    @Test
    void closesProxyConnectionWithoutHeader() throws Exception {
        restartBehindProxy("127.0.0.1", "10m");

        assertThatThrownBy(this::sendUpgradeRequest)
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void closesProxyConnectionWithIncompleteHeaderAtLoginTimeout() throws Exception {
        restartBehindProxy("127.0.0.1", "1s");
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write("PROXY TCP4 192.0.2.7".getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    /** Under one address, the newest sockets would go first, so the login is in the middle of the backlog. */
    @Test
    void startsHandshakeBeforeBacklogOfAnotherClientOfTheProxy() throws Exception {
        restartBehindProxy("127.0.0.1", "10m");
        int backlogCount = 1000;
        var startedCount = new AtomicInteger();
        onHandshakeStart = () -> {
            startedCount.incrementAndGet();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(40));
        };
        var sockets = new ArrayList<Socket>();
        try {
            while (sockets.size() < backlogCount) {
                int clientNumber = sockets.size() == backlogCount / 2 ? 7 : 8;
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
                sockets.getLast()
                        .getOutputStream()
                        .write(encodeProxyHeader("PROXY TCP4 192.0.2.%d 192.0.2.1 4000 443".formatted(clientNumber)));
            }

            readUpgradeResponse(sendUpgradeRequest(sockets.get(backlogCount / 2)));

            assertThat(startedCount).hasValueLessThan(backlogCount * 2 / 5);
        } finally {
            onHandshakeStart = () -> {};
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private void restartBehindProxy(String proxyAddress, String loginTimeout) throws IOException {
        server.close();
        server = startServer(ClusterConfig.create(Path.of("cluster.yaml"), 1, List.of())
                .withField("gateway.proxy_addresses", "[%s]".formatted(proxyAddress))
                .withField("gateway.login_timeout", loginTimeout)
                .getSettings("gateway", GatewaySettings.DEFAULTS));
    }

    /** {@code header} is a line of version 1, or in hexadecimal what follows the signature of version 2. */
    private static byte[] encodeProxyHeader(String header) {
        return header.startsWith("PROXY")
                ? (header + "\r\n").getBytes(StandardCharsets.US_ASCII)
                : HexFormat.of().parseHex("0d0a0d0a000d0a515549540a" + header);
    }

    /** The socket writes {@code header} with its first output, or in two parts before it if {@code isSplit}. */
    private Socket connectThroughProxy(byte[] header, boolean isSplit) throws Exception {
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort()) {
            private final OutputStream output = new BufferedOutputStream(super.getOutputStream());

            @Override
            public OutputStream getOutputStream() {
                return output;
            }
        };
        socket.setTcpNoDelay(true);
        for (byte[] part : List.of(Arrays.copyOf(header, 14), Arrays.copyOfRange(header, 14, header.length))) {
            socket.getOutputStream().write(part);
            if (isSplit) {
                socket.getOutputStream().flush();
                Thread.sleep(READ_SEPARATION_MILLIS);
            }
        }
        return socket;
    }

    private WebSocketServer startServer(GatewaySettings settings) throws IOException {
        return WebSocketServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                () -> {
                    onHandshakeStart.run();
                    return sslContexts.get();
                },
                loop,
                settings,
                SocketLimits.fitDescriptors(settings.maxConnections(), Integer.MAX_VALUE),
                new HandshakeLimit(),
                this::createEchoHandler);
    }

    private static GatewaySettings createSettings(int maxConnections) {
        return GatewaySettings.DEFAULTS.withMaxConnections(maxConnections);
    }

    private void assertRefused(WebSocket socket, Disconnect.Code expectedCode) throws Exception {
        socket.request(Long.MAX_VALUE);
        assertThat(ServerFrame.parseFrom(receivedFrames.take()).getDisconnect().getCode())
                .isEqualTo(expectedCode);
        assertThat(closedConnections.take()).isSameAs(openedConnections.take());
    }

    private Socket openAuthenticatedSocket() throws Exception {
        Socket socket = sendUpgradeRequest();
        socket.setTcpNoDelay(true);
        readUpgradeResponse(socket);
        sendSeparateRecords(socket, "82810000000001");
        assertThat(readMessage(socket)).isEqualTo("01");
        return socket;
    }

    /** The server usually reads each record by itself. Its answers must be the same if it does not. */
    private static void sendSeparateRecords(Socket socket, String... hexRecords) throws Exception {
        for (String hexRecord : hexRecords) {
            socket.getOutputStream().write(HexFormat.of().parseHex(hexRecord));
            Thread.sleep(READ_SEPARATION_MILLIS);
        }
    }

    /** Returns the payload of the next binary message in hexadecimal. It must be shorter than 64 KiB. */
    private static String readMessage(Socket socket) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        assertThat(input.readUnsignedByte()).isEqualTo(0x82);
        int length = input.readUnsignedByte();
        return HexFormat.of().formatHex(input.readNBytes(length == 126 ? input.readUnsignedShort() : length));
    }

    private Socket sendUpgradeRequest() throws IOException {
        return sendUpgradeRequest(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
    }

    private Socket sendUpgradeRequest(Socket tcpSocket, byte... trailingBytes) throws IOException {
        String request = String.join(
                "\r\n",
                "GET /play HTTP/1.1",
                "Host: localhost",
                "Upgrade: websocket",
                "Connection: Upgrade",
                "Sec-WebSocket-Version: 13",
                "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
                "\r\n");
        Socket socket =
                httpClient.sslContext().getSocketFactory().createSocket(tcpSocket, "localhost", server.getPort(), true);
        socket.setSoTimeout(30_000);
        socket.getOutputStream()
                .write((request + new String(trailingBytes, StandardCharsets.ISO_8859_1))
                        .getBytes(StandardCharsets.ISO_8859_1));
        return socket;
    }

    /** Returns a reader of the bytes after the response. */
    private static BufferedReader readUpgradeResponse(Socket socket) throws IOException {
        var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
        assertThat(response.lines().takeWhile(line -> !line.isEmpty()))
                .first()
                .asString()
                .contains(" 101 ");
        return response;
    }

    private WebSocket openSocket(String path) throws Exception {
        var listener = new WebSocket.Listener() {
            private final ByteArrayOutputStream message = new ByteArrayOutputStream();

            @Override
            public void onOpen(WebSocket socket) {}

            @Override
            public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean isLast) {
                byte[] bytes = new byte[data.remaining()];
                data.get(bytes);
                message.writeBytes(bytes);
                if (isLast) {
                    receivedFrames.add(message.toByteArray());
                    message.reset();
                }
                return null;
            }
        };
        return httpClient
                .newWebSocketBuilder()
                .buildAsync(URI.create("wss://127.0.0.1:" + server.getPort() + path), listener)
                .get();
    }

    private ConnectionHandler<byte[]> createEchoHandler(PlayerConnection connection) {
        connection.markAuthenticated();
        openedConnections.add(connection);
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(byte[] frame) {
                if (frame.length % 2 == 0) {
                    connection.send(frame, frame.length);
                } else {
                    connection.sendReply(frame, frame.length);
                }
            }

            @Override
            public void onClose() {
                closedConnections.add(connection);
            }
        };
    }
}
