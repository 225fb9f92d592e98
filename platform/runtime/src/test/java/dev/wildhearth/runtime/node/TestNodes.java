package dev.wildhearth.runtime.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Real runtimes on the loopback interface: one server that echoes messages, and its clients. */
final class TestNodes implements Closeable {
    private static final int MIN_PORT = 2000;
    private static final int PORT_PAIR_COUNT = 8000;
    private static final AtomicInteger NEXT_PAIR_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_PAIR_COUNT));

    /** Records a connection's events as strings. */
    static final class Recorder implements ConnectionHandler<String> {
        final BlockingQueue<String> events = new LinkedBlockingQueue<>();

        @Override
        public void onMessage(String message) {
            events.add(message);
        }

        @Override
        public void onClose() {
            events.add(CLOSED);
        }

        @Override
        public void onWritable() {
            events.add(WRITABLE);
        }

        String takeEvent() throws InterruptedException {
            return events.poll(30, TimeUnit.SECONDS);
        }
    }

    static final String CLOSED = "(closed)";
    static final String WRITABLE = "(writable)";
    static final NodeId SERVER_ID = NodeId.parse("lock-0");
    static final NodeId CLIENT_ID = NodeId.parse("worker-0");
    static final Protocol<String, String> PROTOCOL =
            Protocol.of("echo", 1, String.class, String.class, Role.WORKER, Role.ADMIN);

    final ClusterDirectory directory;
    final CertificateAuthority authority = CertificateAuthority.generate();
    final Recorder serverEvents = new Recorder();
    final AtomicReference<Server.State> serverState = new AtomicReference<>(Server.State.SERVING);
    final List<String> serverProblems = new CopyOnWriteArrayList<>();
    private final List<NodeRuntime> runtimes = new ArrayList<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    TestNodes(Path root) throws IOException {
        directory = new ClusterDirectory(root);
        var host = new HostConfig("local", "127.0.0.1", "", "", "a", List.of("lock-0", "worker-0"));
        directory.saveConfig(ClusterConfig.create(directory.getConfigFile(), findPortPair(), List.of(host)));
        Credential.saveCertificates(
                directory.getTrustedCertificatesFile(), authority.credential().chain());
    }

    void issueCredential(CertificateAuthority issuer, NodeId nodeId, String commonName) {
        issuer.issueCredential(commonName, List.of("127.0.0.1")).save(directory.getCredentialFile(nodeId));
    }

    NodeRuntime startRuntime(NodeId nodeId) {
        return startRuntime(nodeId, Release.CURRENT);
    }

    NodeRuntime startRuntime(NodeId nodeId, Release release) {
        DurableFiles.createDirectories(directory.getDataDirectory(nodeId));
        if (!Files.exists(directory.getCredentialFile(nodeId))) {
            issueCredential(authority, nodeId, nodeId.toString());
        }
        var runtime = new NodeRuntime(
                directory,
                nodeId,
                nodeId.role() == Role.ADMIN
                        ? ClusterVersion.createForTool(release)
                        : ClusterVersion.loadFromDisk(release, new FileDisk(directory.getDataDirectory(nodeId))),
                Duration.ZERO,
                _ -> {},
                failures::add);
        runtimes.add(runtime);
        return runtime;
    }

    NodeRuntime startServer() {
        return startServer(Release.CURRENT);
    }

    NodeRuntime startServer(Release release) {
        NodeRuntime runtime = startRuntime(SERVER_ID, release);
        runtime.submitTask(() -> {
                    runtime.getContext().network().listen(PROTOCOL, this::createEchoHandler);
                    return true;
                })
                .join();
        runtime.bindPorts(new Server() {
            @Override
            public List<String> getProblems() {
                return List.copyOf(serverProblems);
            }

            @Override
            public State getState() {
                return serverState.get();
            }

            @Override
            public void stop(Runnable onStopped) {
                onStopped.run();
            }
        });
        return runtime;
    }

    static <Q, R> Connection<Q> connectAndSend(
            NodeRuntime client, Protocol<Q, R> protocol, ConnectionHandler<R> handler, Q message) {
        return client.submitTask(() -> {
                    Connection<Q> connection = client.getContext().network().connect(SERVER_ID, protocol, handler);
                    connection.send(message);
                    return connection;
                })
                .join();
    }

    /** Sends "hello" on a new connection, and returns the connection's first event. */
    static String exchangeGreeting(NodeRuntime client, Protocol<String, String> protocol) throws InterruptedException {
        var recorder = new Recorder();
        connectAndSend(client, protocol, recorder, "hello");
        return recorder.takeEvent();
    }

    @Override
    public void close() {
        runtimes.forEach(NodeRuntime::close);
        assertThat(failures).isEmpty();
    }

    private ConnectionHandler<String> createEchoHandler(Connection<String> connection) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(String message) {
                serverEvents.onMessage(message);
                connection.send(message);
            }

            @Override
            public void onClose() {
                serverEvents.onClose();
            }
        };
    }

    /** Avoids the ephemeral range, where an outgoing connection could take a port before the node binds it. */
    private static int findPortPair() throws IOException {
        while (true) {
            int port = MIN_PORT + 2 * (NEXT_PAIR_INDEX.getAndIncrement() % PORT_PAIR_COUNT);
            try (var first = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                    var _ = new ServerSocket(first.getLocalPort() + 1, 1, InetAddress.getLoopbackAddress())) {
                return first.getLocalPort();
            } catch (BindException _) {
                // The second port is in use.
            }
        }
    }
}
