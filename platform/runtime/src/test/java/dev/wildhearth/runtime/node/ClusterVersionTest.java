package dev.wildhearth.runtime.node;

import static dev.wildhearth.runtime.node.TestNodes.CLIENT_ID;
import static dev.wildhearth.runtime.node.TestNodes.CLOSED;
import static dev.wildhearth.runtime.node.TestNodes.PROTOCOL;
import static dev.wildhearth.runtime.node.TestNodes.SERVER_ID;
import static dev.wildhearth.runtime.node.TestNodes.connectAndSend;
import static dev.wildhearth.runtime.node.TestNodes.exchangeGreeting;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Since;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterVersionTest {
    private static final Release OLD = new Release("old", 1, 1);
    private static final Release NEW = new Release("new", 1, 2);
    private static final Release NEXT = new Release("next", 2, 3);

    @Since(2)
    record Addition(int value) {}

    private TestNodes nodes;

    @BeforeEach
    void createNodes(@TempDir Path root) throws IOException {
        nodes = new TestNodes(root);
    }

    @AfterEach
    void closeNodes() {
        nodes.close();
    }

    @Test
    void connectsReleasesThatSupportTheActiveVersion() throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(NEW);
        getVersion(server).prepareVersion(2);

        assertThat(exchangeGreeting(nodes.startRuntime(CLIENT_ID, OLD), PROTOCOL))
                .isEqualTo("hello");
        assertThat(server.getContext().getClusterVersion()).isEqualTo(1);
    }

    @Test
    void storesVersionOfPeerBeforeItsNextMessage() throws InterruptedException, IOException {
        nodes.startServer(NEW);
        NodeRuntime client = nodes.startRuntime(CLIENT_ID, NEW);
        var recorder = new TestNodes.Recorder();
        Connection<String> connection = connectAndSend(client, PROTOCOL, recorder, "first");
        assertThat(recorder.takeEvent()).isEqualTo("first");

        getVersion(client).activateVersion(2);
        client.getContext().loop().execute(() -> connection.send("second"));

        assertThat(recorder.takeEvent()).isEqualTo("second");
        assertThat(loadVersion(SERVER_ID, NEW).getActiveVersion()).isEqualTo(2);
    }

    @Test
    void storesVersionOfServerOnEmptyDisk() throws InterruptedException, IOException {
        getVersion(nodes.startServer(NEW)).activateVersion(2);

        assertThat(exchangeGreeting(nodes.startRuntime(CLIENT_ID, NEXT), PROTOCOL))
                .isEqualTo("hello");
        assertThat(loadVersion(CLIENT_ID, NEXT).getActiveVersion()).isEqualTo(2);
    }

    @Test
    void refusesClientThatLacksTheActiveVersion() throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(NEW);
        getVersion(server).activateVersion(2);
        NodeRuntime client = nodes.startRuntime(CLIENT_ID, OLD);

        assertRefusal(
                client, client, "release=old supported_versions=1-1 cluster_version=2 peer=lock-0 peer_release=new");
        assertThat(getVersion(server).listProblems()).isEmpty();
    }

    @Test
    void refusesEveryClientIfServerLacksTheActiveVersion() throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(OLD);
        NodeRuntime client = nodes.startRuntime(CLIENT_ID, NEW);
        getVersion(client).activateVersion(2);

        assertRefusal(client, server, "release=old supported_versions=1-1 cluster_version=2 peer=worker-0");
    }

    @Test
    void refusesReleaseThatSkipsTheActiveVersion() throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(NEW);
        NodeRuntime client = nodes.startRuntime(CLIENT_ID, NEXT);

        assertRefusal(client, client, "release=next supported_versions=2-3 cluster_version=1");
        assertThat(server.getContext().getClusterVersion()).isEqualTo(1);
    }

    @Test
    void refusesToStartOnVersionThatWasPrepared() throws IOException {
        getVersion(nodes.startRuntime(CLIENT_ID, NEW)).prepareVersion(2);
        List<String> files = listFiles(CLIENT_ID);

        assertThatThrownBy(() -> nodes.startRuntime(CLIENT_ID, OLD))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("release=old supported_versions=1-1 prepared_version=2 cluster_version=1");
        assertThat(listFiles(CLIENT_ID)).isEqualTo(files);
    }

    @Test
    void storesNoVersionWhileWritesAreDeferred() throws IOException {
        Files.createDirectories(nodes.directory.getDataDirectory(SERVER_ID));
        ClusterVersion version = loadVersion(SERVER_ID, NEW);
        version.deferWrites();

        assertThatThrownBy(() -> version.prepareVersion(2)).isInstanceOf(IOException.class);
        assertThat(version.receiveAnnouncement(CLIENT_ID, new ClusterVersion.Announcement(NEW, 2)))
                .isEmpty();
        assertThat(loadVersion(SERVER_ID, NEW).getPreparedVersion()).isEqualTo(1);

        version.resumeWrites();
        assertThat(loadVersion(SERVER_ID, NEW).getActiveVersion()).isEqualTo(2);
    }

    @Test
    void deliversNothingIfTheVersionCannotBeStored() throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(NEW);
        NodeRuntime client = nodes.startRuntime(CLIENT_ID, NEW);
        getVersion(client).activateVersion(2);
        DurableFiles.deleteRecursively(nodes.directory.getDataDirectory(SERVER_ID));

        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo(CLOSED);
        assertThat(getVersion(server).listProblems()).singleElement().asString().contains("cannot store");

        DurableFiles.createDirectories(nodes.directory.getDataDirectory(SERVER_ID));
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo("hello");
        assertThat(getVersion(server).listProblems()).isEmpty();
    }

    @Test
    void encodesAdditionOnlyAfterActivation() throws IOException {
        NodeRuntime node = nodes.startRuntime(CLIENT_ID, NEW);
        getVersion(node).prepareVersion(2);
        assertThatThrownBy(encodeAddition(node)::join).hasCauseInstanceOf(ClusterVersionException.class);

        getVersion(node).activateVersion(2);
        assertThat(encodeAddition(node).join()).containsExactly(7);
    }

    /** The tool has learned version 2 from disks that were then put back. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void toolChangesNoNodeThatIsBehindIt(boolean isOldRelease) throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(isOldRelease ? OLD : NEW);
        NodeRuntime tool = nodes.startRuntime(NodeRuntime.ADMIN_ID, NEW);
        getVersion(tool).activateVersion(2);
        assertThat(encodeAddition(tool).join()).containsExactly(7);

        assertThat(exchangeGreeting(tool, PROTOCOL)).isEqualTo("hello");

        // A node of the previous release adopts whatever a tool announces.
        assertThat(getVersion(tool).getAnnouncement().activeVersion()).isEqualTo(1);
        assertThat(getVersion(server).listProblems()).isEmpty();
        assertThat(listFiles(SERVER_ID)).isEmpty();
    }

    @Test
    void refusesAdditionOfToolUntilItHasTheVersion() throws InterruptedException, IOException {
        NodeRuntime server = nodes.startServer(NEW);
        NodeRuntime tool = nodes.startRuntime(NodeRuntime.ADMIN_ID, NEW);
        getVersion(tool).activateVersion(2);
        var protocol = Protocol.of("addition", 1, Addition.class, String.class, Role.ADMIN);
        var recorder = new TestNodes.Recorder();
        ConnectionHandler<Addition> handler = new ConnectionHandler<>() {
            @Override
            public void onMessage(Addition addition) {
                recorder.onMessage("received");
            }

            @Override
            public void onClose() {}
        };
        server.submitTask(() -> {
                    server.getContext().network().listen(protocol, _ -> handler);
                    return true;
                })
                .join();

        connectAndSend(tool, protocol, recorder, new Addition(7));
        assertThat(recorder.takeEvent()).isEqualTo(CLOSED);
        assertThat(getVersion(server).listProblems()).isEmpty();
        assertThat(listFiles(SERVER_ID)).isEmpty();

        getVersion(server).activateVersion(2);
        connectAndSend(tool, protocol, recorder, new Addition(7));
        assertThat(recorder.takeEvent()).isEqualTo("received");
    }

    /** A continuous backup would otherwise record the higher version, and finalize the clusters restored from it. */
    @Test
    void toolReturnsToVersionOfRolledBackLog() {
        ClusterVersion tool = ClusterVersion.createForTool(NEW);
        var activeVersions = new ArrayList<Integer>();
        for (String step : List.of("0=2", "1=2", "2=2", "0=1", "0=2", "1=1", "2=1", "0=1", "1=2")) {
            var announcement = new ClusterVersion.Announcement(NEW, step.charAt(2) - '0');
            assertThat(tool.receiveAnnouncement(NodeId.parse("commitlog-" + step.charAt(0)), announcement))
                    .isEmpty();
            activeVersions.add(tool.getActiveVersion());
        }

        assertThat(activeVersions).containsExactly(2, 2, 2, 2, 2, 2, 1, 1, 2);
    }

    private void assertRefusal(NodeRuntime client, NodeRuntime unsupportedNode, String expectedProblem)
            throws InterruptedException, IOException {
        assertThat(exchangeGreeting(client, PROTOCOL)).isEqualTo(CLOSED);
        assertThat(nodes.serverEvents.events).isEmpty();
        assertThat(getVersion(unsupportedNode).listProblems())
                .singleElement()
                .asString()
                .contains(expectedProblem);
        assertThat(listFiles(unsupportedNode.getContext().nodeId())).isEmpty();
    }

    private static CompletableFuture<byte[]> encodeAddition(NodeRuntime node) {
        return node.submitTask(() -> Codecs.derive(Addition.class).encode(new Addition(7)));
    }

    private List<String> listFiles(NodeId nodeId) throws IOException {
        return new FileDisk(nodes.directory.getDataDirectory(nodeId)).listFiles();
    }

    private ClusterVersion loadVersion(NodeId nodeId, Release release) {
        return ClusterVersion.loadFromDisk(release, new FileDisk(nodes.directory.getDataDirectory(nodeId)));
    }

    private static ClusterVersion getVersion(NodeRuntime node) {
        return node.getContext().network().getClusterVersion();
    }
}
