package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TlsSocketTest {
    private final CertificateAuthority authority = CertificateAuthority.generate();
    private final TlsSocket.Buffers buffers = new TlsSocket.Buffers();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Endpoint> endpoints = new ArrayList<>();

    @AfterEach
    void closeChannels() {
        endpoints.forEach(endpoint -> endpoint.channel.finishAndReleaseAll());
    }

    @ParameterizedTest
    @EnumSource(names = {"OPENSSL", "JDK"})
    void deliversInterleavedSegmentsOfSocketsThatShareBuffers(SslProvider provider) throws SSLException {
        Endpoint client = createClient(provider, authority);
        Endpoint server = createServer(provider);
        transferAll(client, server, 7);
        var request = new byte[300_000];
        var response = new byte[200_000];
        random.nextBytes(request);
        random.nextBytes(response);

        client.socket.writePlaintext(ByteBuffer.wrap(request));
        server.socket.writePlaintext(ByteBuffer.wrap(response));
        transferAll(client, server, 40_000);

        assertThat(List.of(client.failures, server.failures)).allMatch(List::isEmpty);
        assertThat(ByteBufUtil.getBytes(server.plaintext)).isEqualTo(request);
        assertThat(ByteBufUtil.getBytes(client.plaintext)).isEqualTo(response);
        assertThat(List.of(client.handshakeCount, server.handshakeCount)).containsExactly(1, 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPENSSL", "JDK"})
    void closesAtAlteredRecord(SslProvider provider) throws SSLException {
        Endpoint client = createClient(provider, authority);
        Endpoint server = createServer(provider);
        transferAll(client, server, 1000);
        assertThat(server.handshakeCount).isOne();

        client.socket.writePlaintext(ByteBuffer.allocate(100));
        client.collectOutput();
        client.output.setByte(
                client.output.writerIndex() - 50, ~client.output.getByte(client.output.writerIndex() - 50));
        client.socket.writePlaintext(ByteBuffer.allocate(100));
        transferAll(client, server, 1000);

        assertThat(server.plaintext.readableBytes()).isZero();
        assertThat(server.failures).first().isInstanceOf(SSLException.class);
        assertThat(server.channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"OPENSSL", "JDK"})
    void reportsNoHandshakeWithForeignClientAndTellsIt(SslProvider provider) throws SSLException {
        Endpoint client = createClient(provider, CertificateAuthority.generate());
        Endpoint server = createServer(provider);

        transferAll(client, server, 1000);

        assertThat(server.handshakeCount).isZero();
        assertThat(server.channel.isOpen()).isFalse();
        assertThat(client.failures).first().isInstanceOf(SSLException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPENSSL", "JDK"})
    void closesAtInputThatIsNotTls(SslProvider provider) throws SSLException {
        Endpoint server = createServer(provider);

        server.receiveSegment(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", StandardCharsets.US_ASCII));

        assertThat(server.handshakeCount).isZero();
        assertThat(server.failures).first().isInstanceOf(SSLException.class);
        assertThat(server.channel.isOpen()).isFalse();
    }

    private Endpoint createClient(SslProvider provider, CertificateAuthority issuer) throws SSLException {
        Credential credential = issuer.issueCredential("worker-0", List.of());
        return createEndpoint(
                provider,
                SslContextBuilder.forClient()
                        .keyManager(credential.privateKey(), credential.chain())
                        .endpointIdentificationAlgorithm(null));
    }

    private Endpoint createServer(SslProvider provider) throws SSLException {
        Credential credential = authority.issueCredential("lock-0", List.of("127.0.0.1"));
        return createEndpoint(
                provider,
                SslContextBuilder.forServer(credential.privateKey(), credential.chain())
                        .clientAuth(ClientAuth.REQUIRE));
    }

    private Endpoint createEndpoint(SslProvider provider, SslContextBuilder builder) throws SSLException {
        var endpoint = new Endpoint(builder.sslProvider(provider)
                .protocols("TLSv1.3")
                .keyStoreType("JKS")
                .trustManager(authority.credential().chain())
                .build());
        endpoints.add(endpoint);
        endpoint.socket.startHandshake();
        return endpoint;
    }

    /** Alternates between the directions until neither has output left. */
    private void transferAll(Endpoint first, Endpoint second, int maxSegmentBytes) {
        boolean hasOutput = true;
        while (hasOutput) {
            hasOutput = transferSegment(first, second, maxSegmentBytes);
            hasOutput |= transferSegment(second, first, maxSegmentBytes);
        }
    }

    private boolean transferSegment(Endpoint sender, Endpoint receiver, int maxSegmentBytes) {
        sender.collectOutput();
        int segmentBytes = Math.min(sender.output.readableBytes(), 1 + random.nextInt(maxSegmentBytes));
        ByteBuf segment = sender.output.readSlice(segmentBytes);
        if (segmentBytes > 0 && receiver.channel.isOpen()) {
            receiver.receiveSegment(segment);
        }
        return segmentBytes > 0;
    }

    private final class Endpoint implements TlsSocket.Listener {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final ByteBuf output = Unpooled.buffer();
        final ByteBuf plaintext = Unpooled.buffer();
        final List<Throwable> failures = new ArrayList<>();
        final TlsSocket socket;
        int handshakeCount;

        Endpoint(SslContext tlsContext) {
            socket = new TlsSocket(channel, tlsContext, buffers, this);
        }

        void collectOutput() {
            for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
                output.writeBytes(bytes);
                bytes.release();
            }
        }

        void receiveSegment(ByteBuf segment) {
            ByteBuf input =
                    channel.config().getRecvByteBufAllocator().newHandle().allocate(channel.alloc());
            channel.writeInbound(input.writeBytes(segment));
        }

        @Override
        public void onHandshakeFinished(SSLSession session) {
            handshakeCount++;
        }

        @Override
        public void onPlaintext(ByteBuffer bytes) {
            plaintext.writeBytes(bytes);
        }

        @Override
        public void onFailure(Throwable cause) {
            failures.add(cause);
        }

        @Override
        public void onBacklogReduced() {}

        @Override
        public void onInputEnded() {}

        @Override
        public void onChannelClosed() {}
    }
}
