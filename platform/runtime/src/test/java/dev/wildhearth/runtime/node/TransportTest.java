package dev.wildhearth.runtime.node;

import static dev.wildhearth.runtime.node.TestNodes.CLIENT_ID;
import static dev.wildhearth.runtime.node.TestNodes.CLOSED;
import static dev.wildhearth.runtime.node.TestNodes.PROTOCOL;
import static dev.wildhearth.runtime.node.TestNodes.SERVER_ID;
import static dev.wildhearth.runtime.node.TestNodes.connectAndSend;
import static dev.wildhearth.runtime.node.TestNodes.exchangeGreeting;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.runtime.transport.TransportLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
    private final TestNodes.Recorder recorder = new TestNodes.Recorder();
    private TestNodes nodes;
    private NodeRuntime server;
    private NodeRuntime client;

    @BeforeEach
    void startNodes(@TempDir Path root) throws IOException {
        nodes = new TestNodes(root);
        server = nodes.startServer();
        client = nodes.startRuntime(CLIENT_ID);
    }

    @AfterEach
    void closeNodes() {
        nodes.close();
    }

    @Test
    void deliversQueuedMessagesInOrderBeforeClosing() throws InterruptedException {
        client.getContext().loop().execute(() -> {
            Connection<String> connection = client.getContext().network().connect(SERVER_ID, PROTOCOL, recorder);
            IntStream.range(0, 1000).forEach(index -> connection.send("message " + index));
            connection.close();
        });

        for (int index = 0; index < 1000; index++) {
            assertThat(nodes.serverEvents.takeEvent()).isEqualTo("message " + index);
        }
        assertThat(nodes.serverEvents.takeEvent()).isEqualTo(CLOSED);
        assertThat(recorder.events).isEmpty();
    }

    @Test
    void deliversBacklogBeforeClosing() throws InterruptedException {
        String message = "x".repeat(10 << 20);
        client.getContext().loop().execute(() -> {
            Connection<String> connection = client.getContext().network().connect(SERVER_ID, PROTOCOL, recorder);
            connection.send(message);
            connection.close();
        });

        assertThat(nodes.serverEvents.takeEvent()).hasSameSizeAs(message);
    }

    @Test
    void reportsWritabilityAfterLargeMessage() throws InterruptedException {
        String message = "x".repeat(10 << 20);
        connectAndSend(client, PROTOCOL, recorder, message);
        assertThat(recorder.takeEvent()).isEqualTo(TestNodes.WRITABLE);
        assertThat(recorder.takeEvent()).hasSameSizeAs(message);
    }

    @Test
    void closesWhenSendQueueExceedsLimit() throws InterruptedException {
        String message = "x".repeat(1 << 20);
        client.getContext().loop().execute(() -> {
            Connection<String> connection = client.getContext().network().connect(SERVER_ID, PROTOCOL, recorder);
            IntStream.range(0, 70).forEach(_ -> connection.send(message));
        });
        assertThat(recorder.takeEvent()).isEqualTo(CLOSED);
    }

    @Test
    void reportsClosedAndAbsentPeer() throws InterruptedException {
        connectAndSend(client, PROTOCOL, recorder, "hello");
        assertThat(recorder.takeEvent()).isEqualTo("hello");
        server.close();
        assertThat(recorder.takeEvent()).isEqualTo(CLOSED);
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo(CLOSED);
    }

    /** The server closes the silent connection after the second padding, and its plain pings have a few bytes. */
    @Test
    void sendsFullSegmentOfPingsBeforeFirstFrameAndPeriodically() throws IOException {
        var tls = new TlsContexts(
                nodes.directory.getCredentialFile(CLIENT_ID), nodes.directory.getTrustedCertificatesFile());
        int port = nodes.directory.loadConfig().getNode(SERVER_ID).getPort();
        int expectedBytes = 2 * TransportLimits.MIN_PADDING_BYTES;

        try (var socket =
                tls.createJdkContext().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
            assertThat(socket.getInputStream().readNBytes(expectedBytes))
                    .isEqualTo(HexFormat.of().parseHex("0000000002".repeat(expectedBytes / 5)));
        }
    }

    @Test
    void reportsRefusalOnlyOfClosedPort() {
        assertThat(probePort(SERVER_ID)).isFalse();
        assertThat(probePort(NodeId.parse("worker-99"))).isFalse();

        server.close();

        assertThat(probePort(SERVER_ID)).isTrue();
    }

    private boolean probePort(NodeId peer) {
        var isRefused = new CompletableFuture<Boolean>();
        client.getContext().loop().execute(() -> client.getContext().network().probePort(peer, isRefused::complete));
        return isRefused.orTimeout(1, TimeUnit.MINUTES).join();
    }

    @Test
    void refusesUnlistedRole() throws InterruptedException {
        assertRefusal(nodes.startRuntime(NodeId.parse("gateway-0")), PROTOCOL);
    }

    @Test
    void refusesOtherVersionAndUnknownProtocol() throws InterruptedException {
        assertRefusal(client, Protocol.of("echo", 2, String.class, String.class, Role.WORKER));
        assertRefusal(client, Protocol.of("other", 1, String.class, String.class, Role.WORKER));
    }

    @Test
    void refusesClientOfAnotherWorldWithTheSameAuthority() throws InterruptedException {
        nodes.directory.saveConfig(nodes.directory.loadConfig().withField("world.instance_id", "7"));
        assertRefusal(nodes.startRuntime(CLIENT_ID), PROTOCOL);
    }

    @Test
    void refusesClientOfForeignAuthority() throws InterruptedException {
        nodes.issueCredential(CertificateAuthority.generate(), CLIENT_ID, CLIENT_ID.toString());

        assertRefusal(nodes.startRuntime(CLIENT_ID), PROTOCOL);
    }

    @Test
    void refusesKnownClientAfterItsAuthorityIsRemoved() throws InterruptedException {
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo("hello");
        var newAuthority = CertificateAuthority.generate();
        Credential.saveCertificates(
                nodes.directory.getTrustedCertificatesFile(),
                newAuthority.credential().chain());
        nodes.issueCredential(newAuthority, SERVER_ID, SERVER_ID.toString());
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo(CLOSED);
        nodes.issueCredential(newAuthority, CLIENT_ID, CLIENT_ID.toString());
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo("hello");
    }

    /** Uses the JDK client, because BoringSSL does not load a key that mismatches its certificate. */
    @Test
    void refusesKnownCertificateWithWrongKey() throws Exception {
        Path file = nodes.directory.getCredentialFile(CLIENT_ID);
        var tls = new TlsContexts(file, nodes.directory.getTrustedCertificatesFile());
        assertThat(fetchPath(tls, "/metrics").statusCode()).isEqualTo(200);
        SSLContext context = tls.createJdkContext(new Credential(
                CertificateAuthority.generate().credential().privateKey(), Credential.loadCertificates(file)));

        assertThatThrownBy(() -> fetchPath(context, "/metrics")).isInstanceOf(IOException.class);
    }

    @Test
    void refusesMonitorCredential() throws InterruptedException {
        nodes.issueCredential(nodes.authority, CLIENT_ID, "monitor");

        assertRefusal(nodes.startRuntime(CLIENT_ID), PROTOCOL);
    }

    @Test
    void sendsNothingToServerWithWrongCertificate() throws InterruptedException {
        nodes.issueCredential(nodes.authority, SERVER_ID, "lock-1");
        restartServer();
        assertRefusal(client, PROTOCOL);
        nodes.issueCredential(CertificateAuthority.generate(), SERVER_ID, SERVER_ID.toString());
        restartServer();
        assertRefusal(client, PROTOCOL);

        nodes.issueCredential(nodes.authority, SERVER_ID, SERVER_ID.toString());
        restartServer();
        assertThat(exchangeGreeting(client, PROTOCOL)).isNotEqualTo(CLOSED);
    }

    @Test
    void closesOnlyConnectionWithMalformedMessage() throws InterruptedException {
        connectAndSend(client, Protocol.of("echo", 1, Long.class, String.class, Role.WORKER), recorder, 1000L);
        assertThat(recorder.takeEvent()).isEqualTo(CLOSED);
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo("hello");
    }

    @Test
    void servesReadinessAndMetrics() throws Exception {
        server.getContext()
                .metrics()
                .getHistogram("delay_seconds", "A delay", "kind", "test")
                .recordNanos(45_000_000);
        var tls = new TlsContexts(
                nodes.directory.getCredentialFile(CLIENT_ID), nodes.directory.getTrustedCertificatesFile());
        assertThat(fetchPath(tls, "/metrics").body())
                .contains(
                        "wildhearth_delay_seconds_bucket{kind=\"test\",le=\"0.042\"} 0",
                        "wildhearth_delay_seconds_bucket{kind=\"test\",le=\"0.05\"} 1",
                        "process_cpu_seconds_total");
        assertThat(fetchPath(tls, "/metrics").body())
                .contains(
                        "wildhearth_build_info{version=",
                        "wildhearth_certificate_expiration_timestamp_seconds{file=\"lock-0.pem\"}");
        assertThat(fetchPath(tls, "/ready").statusCode()).isEqualTo(200);

        nodes.serverProblems.add("cannot write: cause=\"disk full\"");
        assertThat(fetchPath(tls, "/ready"))
                .returns(503, HttpResponse::statusCode)
                .returns("failing\ncannot write: cause=\"disk full\"\n", HttpResponse::body);
        assertThat(new ObjectMapper()
                        .readTree(fetchPath(tls, "/status").body())
                        .at("/problems/0")
                        .asText())
                .isEqualTo(nodes.serverProblems.getFirst());

        nodes.serverProblems.clear();
        nodes.serverState.set(Server.State.RECOVERING);
        assertThat(fetchPath(tls, "/ready").statusCode()).isEqualTo(503);

        // The JDK client presents no certificate unless the server lists its authority.
        nodes.issueCredential(CertificateAuthority.generate(), CLIENT_ID, CLIENT_ID.toString());
        assertThat(fetchPath(tls, "/health").statusCode()).isEqualTo(200);
        assertThat(fetchPath(tls, "/metrics").statusCode()).isEqualTo(403);
    }

    /** A running node refuses a wrong credential, so one has to start with it. */
    private void restartServer() {
        server.close();
        server = nodes.startServer();
    }

    private HttpResponse<String> fetchPath(TlsContexts tls, String path) throws IOException, InterruptedException {
        return fetchPath(tls.createJdkContext(), path);
    }

    private HttpResponse<String> fetchPath(SSLContext context, String path) throws IOException, InterruptedException {
        URI uri = nodes.directory
                .loadConfig()
                .getNode(SERVER_ID)
                .getOperationsUri()
                .resolve(path);
        try (var httpClient = HttpClient.newBuilder().sslContext(context).build()) {
            return httpClient.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private void assertRefusal(NodeRuntime runtime, Protocol<String, String> protocol) throws InterruptedException {
        assertThat(exchangeGreeting(runtime, protocol)).isEqualTo(CLOSED);
        assertThat(nodes.serverEvents.events).isEmpty();
    }
}
