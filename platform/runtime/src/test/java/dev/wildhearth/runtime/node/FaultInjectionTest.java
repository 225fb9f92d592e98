package dev.wildhearth.runtime.node;

import static dev.wildhearth.runtime.node.TestNodes.CLIENT_ID;
import static dev.wildhearth.runtime.node.TestNodes.CLOSED;
import static dev.wildhearth.runtime.node.TestNodes.PROTOCOL;
import static dev.wildhearth.runtime.node.TestNodes.connectAndSend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.fault.FaultCommand;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultInjectionTest {
    private final TestNodes.Recorder recorder = new TestNodes.Recorder();
    private TestNodes nodes;
    private NodeRuntime client;
    private NodeRuntime admin;

    @BeforeEach
    void startClients(@TempDir Path root) throws IOException {
        nodes = new TestNodes(root);
        client = nodes.startRuntime(CLIENT_ID);
        admin = nodes.startRuntime(NodeRuntime.ADMIN_ID);
    }

    @AfterEach
    void closeNodes() {
        nodes.close();
    }

    @Test
    void refusesFaultsByDefault() {
        nodes.startServer();
        assertThat(injectFault(admin, new FaultCommand.SetDiskFull(true))).isFalse();
    }

    @Test
    void refusesFaultsFromNodes() {
        startTestServer();
        assertThat(injectFault(client, new FaultCommand.SetDiskFull(true))).isFalse();
    }

    @Test
    void deliversHeldMessageAndCloseAfterHeal() throws InterruptedException {
        startTestServer();
        Connection<String> connection = connectAndSend(client, PROTOCOL, recorder, "before");
        assertThat(nodes.serverEvents.takeEvent()).isEqualTo("before");
        // Closing a socket before its echo is read would reset it, and a partition cannot hold a reset.
        assertThat(recorder.takeEvent()).isEqualTo("before");
        injectFault(admin, new FaultCommand.BlockTraffic(List.of(CLIENT_ID), List.of()));
        client.getContext().loop().execute(() -> {
            connection.send("during");
            connection.close();
        });
        assertThat(nodes.serverEvents.events.poll(500, TimeUnit.MILLISECONDS)).isNull();

        injectFault(admin, new FaultCommand.ClearFaults());
        assertThat(nodes.serverEvents.takeEvent()).isEqualTo("during");
        assertThat(nodes.serverEvents.takeEvent()).isEqualTo(CLOSED);
    }

    @Test
    void delaysSendsAndKeepsTheirOrderWhenTheDelayEnds() throws InterruptedException {
        startTestServer();
        Connection<String> connection = connectAndSend(client, PROTOCOL, recorder, "before");
        assertThat(recorder.takeEvent()).isEqualTo("before");
        assertThat(nodes.serverEvents.takeEvent()).isEqualTo("before");
        Duration delay = Duration.ofMillis(300);
        injectFault(admin, new FaultCommand.SetSendDelay(delay.toNanos()));

        long startNanos = System.nanoTime();
        client.getContext().loop().execute(() -> connection.send("delayed"));
        assertThat(recorder.takeEvent()).isEqualTo("delayed");
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delay.toNanos());

        client.getContext().loop().execute(() -> connection.send("first"));
        assertThat(List.of(nodes.serverEvents.takeEvent(), nodes.serverEvents.takeEvent()))
                .containsExactly("delayed", "first");
        injectFault(admin, new FaultCommand.ClearFaults());
        client.getContext().loop().execute(() -> connection.send("second"));
        assertThat(List.of(recorder.takeEvent(), recorder.takeEvent())).containsExactly("first", "second");
    }

    @Test
    void delaysBothDirectionsBetweenZonesWithoutAcceptingFaults() throws InterruptedException {
        nodes.directory.saveConfig(nodes.directory
                .loadConfig()
                .withHost(new HostConfig("local", "127.0.0.1", "", "", "a", List.of("lock-0")))
                .withHost(new HostConfig("distant", "127.0.0.1", "", "", "b", List.of("worker-0")))
                .withField("testing.inter_zone_round_trip", "300ms"));
        nodes.startServer();
        NodeRuntime distantClient = nodes.startRuntime(CLIENT_ID);
        Connection<String> connection = connectAndSend(distantClient, PROTOCOL, recorder, "first");
        assertThat(recorder.takeEvent()).isEqualTo("first");

        long startNanos = System.nanoTime();
        distantClient.getContext().loop().execute(() -> connection.send("second"));

        assertThat(recorder.takeEvent()).isEqualTo("second");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(300));
        assertThat(injectFault(admin, new FaultCommand.SetDiskFull(true))).isFalse();
    }

    @Test
    void holdsNewConnectionInOneWayPartition() throws InterruptedException {
        startTestServer();
        injectFault(admin, new FaultCommand.BlockTraffic(List.of(), List.of(CLIENT_ID)));
        connectAndSend(client, PROTOCOL, recorder, "hello");
        assertThat(nodes.serverEvents.events.poll(500, TimeUnit.MILLISECONDS)).isNull();

        injectFault(admin, new FaultCommand.ClearFaults());
        assertThat(recorder.takeEvent()).isEqualTo("hello");
    }

    @Test
    void closesSilentConnectionButNotIdleOne() throws InterruptedException {
        startTestServer();
        var idleRecorder = new TestNodes.Recorder();
        connectAndSend(nodes.startRuntime(NodeId.parse("worker-1")), PROTOCOL, idleRecorder, "idle");
        assertThat(idleRecorder.takeEvent()).isEqualTo("idle");
        connectAndSend(client, PROTOCOL, recorder, "hello");
        assertThat(recorder.takeEvent()).isEqualTo("hello");

        injectFault(admin, new FaultCommand.BlockTraffic(List.of(), List.of(CLIENT_ID)));
        assertThat(recorder.takeEvent()).isEqualTo(CLOSED);
        assertThat(idleRecorder.events.poll(1500, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void keepsUnsyncedWritesInMemory() throws IOException {
        Disk disk = startTestServer().getContext().disk();
        Path dataDirectory = Files.createDirectories(nodes.directory.getDataDirectory(TestNodes.SERVER_ID));
        try (Disk.File writer = disk.openFile("log");
                Disk.File reader = disk.openFile("log")) {
            writer.write(0, ByteBuffer.wrap(new byte[] {1, 2}));
            writer.sync();
            writer.write(1, ByteBuffer.wrap(new byte[] {3, 4}));
            assertThat(reader.read(0, 3)).containsExactly(1, 3, 4);
            assertThat(dataDirectory.resolve("log")).hasBinaryContent(new byte[] {1, 2});

            injectFault(admin, new FaultCommand.SetDiskFull(true));
            assertThatThrownBy(() -> writer.write(3, ByteBuffer.allocate(1))).hasMessageContaining("No space");
        }
    }

    private NodeRuntime startTestServer() {
        nodes.directory.saveConfig(nodes.directory.loadConfig().withField("testing.fault_injection", "true"));
        return nodes.startServer();
    }

    /** Returns whether the server accepted {@code command}. */
    private static boolean injectFault(NodeRuntime sender, FaultCommand command) {
        var isAccepted = new CompletableFuture<Boolean>();
        var handler = new ConnectionHandler<FaultCommand>() {
            @Override
            public void onMessage(FaultCommand echo) {
                isAccepted.complete(true);
            }

            @Override
            public void onClose() {
                isAccepted.complete(false);
            }
        };
        connectAndSend(sender, FaultCommand.PROTOCOL, handler, command);
        return isAccepted.join();
    }
}
