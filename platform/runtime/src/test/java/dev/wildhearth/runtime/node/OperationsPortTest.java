package dev.wildhearth.runtime.node;

import static dev.wildhearth.runtime.node.TestNodes.SERVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.runtime.tls.TlsContexts;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationsPortTest {
    private final List<Socket> sockets = new ArrayList<>();
    private final TestNodes nodes;
    private final Credential monitorCredential;
    private final int port;

    OperationsPortTest(@TempDir Path root) throws IOException {
        nodes = new TestNodes(root);
        nodes.startServer();
        monitorCredential = nodes.authority.issueCredential("monitor", List.of());
        port = nodes.directory.loadConfig().getNode(SERVER_ID).getOperationsPort();
    }

    @AfterEach
    void closeNodes() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        nodes.close();
    }

    @Test
    void evictsOldestAnonymousConnectionAtLimit() throws IOException {
        Socket monitor = connectTls(monitorCredential);
        assertThat(fetchStatusCode(monitor, "/health")).isEqualTo(200);
        Socket oldestAnonymous = connectSocket(SocketFactory.getDefault());
        for (int count = 0; count < 300; count++) {
            connectSocket(SocketFactory.getDefault());
        }

        assertThat(fetchStatusCode(connectTls(monitorCredential), "/health")).isEqualTo(200);
        assertThat(fetchStatusCode(monitor, "/status")).isEqualTo(200);
        oldestAnonymous.getInputStream().readAllBytes();
    }

    @Test
    void refusesPlayerEndpointCredential() throws IOException {
        Credential credential = nodes.authority.issuePlayerCredential(List.of("127.0.0.1"));

        assertThat(fetchStatusCode(connectTls(credential), "/status")).isEqualTo(403);
        assertThat(fetchStatusCode(connectTls(credential), "/metrics")).isEqualTo(403);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void isNotReadyAfterRemoval(boolean isRetiring) throws Exception {
        Socket socket = connectTls(monitorCredential);
        assertThat(fetchStatusCode(socket, "/ready")).isEqualTo(200);

        String yaml = nodes.directory.loadConfig().toYaml();
        DurableFiles.replaceFile(
                nodes.directory.getConfigFile(),
                isRetiring ? yaml + "\nretiring_nodes: [lock-0]\n" : yaml.replace("lock-0", "lock-1"));

        for (int attempt = 0; attempt < 200 && fetchStatusCode(socket, "/ready") == 200; attempt++) {
            Thread.sleep(100);
        }
        assertThat(fetchStatusCode(connectTls(monitorCredential), "/ready")).isEqualTo(503);
        assertThat(fetchStatusCode(connectTls(monitorCredential), "/health")).isEqualTo(200);
    }

    private Socket connectTls(Credential credential) throws IOException {
        var contexts = new TlsContexts(
                nodes.directory.getCredentialFile(SERVER_ID), nodes.directory.getTrustedCertificatesFile());
        return connectSocket(contexts.createJdkContext(credential).getSocketFactory());
    }

    private Socket connectSocket(SocketFactory factory) throws IOException {
        Socket socket = factory.createSocket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.setSoTimeout(30_000);
        return socket;
    }

    /** Skips what remains of the previous response on {@code socket}. */
    private static int fetchStatusCode(Socket socket, String path) throws IOException {
        socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
        String statusLine = reader.lines()
                .filter(line -> line.startsWith("HTTP/1.1 "))
                .findFirst()
                .orElseThrow();
        return Integer.parseInt(statusLine.split(" ", -1)[1]);
    }
}
