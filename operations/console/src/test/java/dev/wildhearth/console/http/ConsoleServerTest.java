package dev.wildhearth.console.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConsoleServerTest {
    private final AtomicInteger backendCallCount = new AtomicInteger();
    private final Backend backend = new Backend() {
        @Override
        public Content handleRequest(String route, QueryParameters query) throws IOException {
            backendCallCount.incrementAndGet();
            return Content.ofJson(query.getInt("x", 0, 9));
        }

        @Override
        public GatewayTarget selectGateway(QueryParameters query) {
            backendCallCount.incrementAndGet();
            throw new IllegalStateException("the test has no gateway");
        }
    };
    private final ConsoleServer server = new ConsoleServer(0, backend);
    private final URI address = server.getAddress();
    private final String host = "Host: " + address.getAuthority();
    private final String authorization = "Authorization: Bearer " + address.getFragment();

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void servesPageWithContentSecurityPolicyAndWithoutAccessKey() throws IOException {
        assertThat(sendRequest("/", host))
                .startsWith("HTTP/1.1 200")
                .contains("content-security-policy: default-src 'none'")
                .doesNotContain(address.getFragment());
    }

    @Test
    void answersAuthorizedRequestThroughTunnel() throws IOException {
        assertThat(sendRequest("/api/test?x=7", "Host: localhost:8000", "Origin: http://localhost:8000", authorization))
                .startsWith("HTTP/1.1 200")
                .endsWith("\n7");
    }

    @Test
    void refusesMissingOrWrongAccessKey() throws IOException {
        assertThat(List.of(
                        sendRequest("/api/test?x=7", host),
                        sendRequest("/api/test?x=7", host, authorization + "0"),
                        sendRequest("/play?key=0", host)))
                .allMatch(response -> response.startsWith("HTTP/1.1 401"));
        assertThat(backendCallCount).hasValue(0);
    }

    @Test
    void refusesOtherHostOrOrigin() throws IOException {
        assertThat(List.of(
                        sendRequest("/api/test?x=7", "Host: localhost.invalid", authorization),
                        sendRequest("/api/test?x=7", host, "Origin: null", authorization),
                        sendRequest("/play?key=" + address.getFragment(), host, "Origin: http://127.0.0.1:1")))
                .allMatch(response -> response.startsWith("HTTP/1.1 403"));
        assertThat(backendCallCount).hasValue(0);
    }

    @Test
    void reportsInvalidParameterAsPlainText() throws IOException {
        assertThat(sendRequest("/api/test?x=%3Cb%3E", host, authorization))
                .startsWith("HTTP/1.1 400")
                .contains("text/plain", "nosniff", "x=<b>");
        assertThat(sendRequest("/api/test?x=10", host, authorization)).contains("from 0 to 9: x=10");
        assertThat(sendRequest("/api/test?x=%", host, authorization)).startsWith("HTTP/1.1 400");
    }

    @Test
    void namesPortThatIsInUse() {
        assertThatThrownBy(() -> new ConsoleServer(address.getPort(), backend))
                .hasMessageContaining("port=" + address.getPort());
    }

    private String sendRequest(String target, String... headers) throws IOException {
        try (var socket = new Socket(address.getHost(), address.getPort())) {
            String request =
                    "GET " + target + " HTTP/1.1\r\nConnection: close\r\n" + String.join("\r\n", headers) + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
