package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.testing.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EditedPortTest {
    /** Its operations port follows {@code base_port} directly. */
    private static final NodeId NODE_ID = NodeId.parse("lock-0");

    @Test
    @KnownBug(id = "operator-23", failure = "status of a node that runs on other ports")
    void namesBasePortThatDiffersFromRunningNode(@TempDir Path root) throws IOException {
        ClusterDirectory directory = ClusterInitializer.initializeCluster(
                root.resolve("cluster"), new ClusterSpec(3, 3, 2, 2, 3, 7000, false, Map.of()));
        // The lock marks the node as running. The socket does not listen, so its port refuses connections.
        try (var _ = directory.lockDataDirectory(NODE_ID);
                var socket = new Socket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Path file = directory.getConfigFile();
            Files.writeString(
                    file,
                    Files.readString(file).replace("base_port: 7000", "base_port: " + (socket.getLocalPort() - 1)));

            try (var cluster = new Cluster(directory)) {
                NodeStatus status = cluster.fetchStatus(NODE_ID);

                assertThat(status.state()).isEqualTo(NodeStatus.State.UNREACHABLE);
                assertThat(status.toString())
                        .as("status of a node that runs on other ports")
                        .contains("base_port");
            }
        }
    }
}
