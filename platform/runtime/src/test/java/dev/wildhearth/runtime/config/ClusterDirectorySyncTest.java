package dev.wildhearth.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes syncs through the JDK's flight recorder. */
class ClusterDirectorySyncTest {
    private final Path root;
    private final ClusterDirectory directory;
    private final FileMonitor monitor = new FileMonitor();

    ClusterDirectorySyncTest(@TempDir Path root) {
        this.root = root;
        directory = new ClusterDirectory(root);
    }

    @Test
    void syncsOnlyFilesThatNodeReads() throws IOException {
        createFiles("cluster.yaml", "world-identity", "keys/ca.crt", "keys/worker-0.pem", "plugins/game.jar");
        createFiles("keys/worker-1.pem", "keys/authority.pem", "keys/token-signing-keys.json");

        assertThat(recordSyncedPaths(() -> startSyncing("worker-0")))
                .containsOnly(
                        "",
                        "cluster.yaml",
                        "world-identity",
                        "keys",
                        "keys/ca.crt",
                        "keys/worker-0.pem",
                        "plugins",
                        "plugins/game.jar");
    }

    @Test
    void syncsGatewayKeysAlthoughPluginsCannotBeListed() throws IOException {
        createFiles("keys/gateway-0-players.pem", "keys/token-public-keys.json", "issuer.json", "plugins");

        assertThat(recordSyncedPaths(() -> startSyncing("gateway-0", "issuer.json")))
                .containsOnly("", "issuer.json", "keys", "keys/gateway-0-players.pem", "keys/token-public-keys.json");
    }

    @Test
    void syncsTerrainJar() throws IOException {
        createFiles("terrain.jar");

        assertThat(recordSyncedPaths(() -> startSyncing("lock-0"))).contains("terrain.jar");
    }

    @Test
    void syncsBootstrapStateThroughSymbolicLinks() throws IOException {
        var nodeId = NodeId.parse("lock-0");
        createFiles("volume/state");
        Path bootstrapDirectory = Files.createDirectories(directory.getBootstrapDirectory(nodeId));
        Files.createSymbolicLink(bootstrapDirectory.resolve("raft"), root.resolve("volume"));
        Files.createSymbolicLink(bootstrapDirectory.resolve("dangling"), root.resolve("absent"));

        assertThat(recordSyncedPaths(() -> directory.lockDataDirectory(nodeId).close()))
                .contains("bootstrap/lock-0/raft/state");
    }

    @Test
    void syncsFilesThatChangeWhileNodeRuns() throws IOException {
        createFiles("cluster.yaml");
        startSyncing("worker-0");
        assertThat(recordSyncedPaths(monitor::pollFiles)).isEmpty();

        Files.writeString(directory.getConfigFile(), "new version");
        assertThat(recordSyncedPaths(monitor::pollFiles)).contains("", "cluster.yaml");

        createFiles("plugins/game.jar");
        assertThat(recordSyncedPaths(monitor::pollFiles)).contains("plugins", "plugins/game.jar");
    }

    private void startSyncing(String nodeId, String... issuerFiles) {
        monitor.startSyncing(() -> directory.listCopiedFiles(NodeId.parse(nodeId), List.of(issuerFiles)));
    }

    private void createFiles(String... relativePaths) throws IOException {
        for (String relativePath : relativePaths) {
            Path file = root.resolve(relativePath);
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
    }

    private List<String> recordSyncedPaths(Runnable action) throws IOException {
        Path recordingFile = root.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(root))
                .map(path -> root.relativize(path).toString())
                .toList();
    }
}
