package dev.wildhearth.system.cluster;

import static dev.wildhearth.system.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeListEditor;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCommandTest {
    @TempDir
    private Path root;

    @Test
    void createsNothingForInvalidSettings() {
        Path directory = root.resolve("cluster");
        runCommand(directory, "cluster init --set worker.partition_check=never")
                .assertFailure("cluster.yaml", "worker.partition_check", "value=never");
        runCommand(directory, "cluster init --set workers.count=3").assertFailure("field workers");
        runCommand(directory, "cluster init --replicas 2").assertFailure("3 or 5 replicas");
        runCommand(directory, "cluster status").assertFailure("cluster init");
        assertThat(directory).doesNotExist();
    }

    @Test
    void refusesToChangeExistingCluster() throws IOException {
        runCommand(root, "cluster init --base-port 7000").assertSuccess();
        String expectedFile = Files.readString(root.resolve("cluster.yaml"));

        runCommand(root, "cluster init").assertFailure("already holds a cluster");
        runCommand(root, "cluster init", "--config", root.resolve("cluster.yaml"))
                .assertFailure("already holds a cluster");
        runCommand(root, "cluster up --workers 5").assertFailure("only to a new directory");
        runCommand(root, "cluster add --role admin --host local-0").assertFailure("admin-1");
        runCommand(root, "cluster force-rejoin --id lock-0").assertFailure("--accept-data-loss");
        runCommand(root, "node --id worker-9").assertFailure("id=worker-9");

        assertThat(root.resolve("cluster.yaml")).hasContent(expectedFile);
    }

    @Test
    void initializesOnceForConcurrentCommands() {
        List<CompletableFuture<CommandResult>> results = IntStream.range(0, 4)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> runCommand(root, "cluster init --base-port 7000 --set world.seed=" + index),
                        Thread.ofPlatform()::start))
                .toList();

        List<Integer> exitCodes =
                results.stream().map(result -> result.join().exitCode()).toList();

        assertThat(exitCodes).containsExactlyInAnyOrder(0, 1, 1, 1);
        try (var cluster = new Cluster(new ClusterDirectory(root))) {
            assertThat(cluster.getWorldSettings().seed()).isEqualTo(exitCodes.indexOf(0));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://bucket/day", "backup@host:/backups/day", "~/day"})
    void refusesOutputThatIsNoLocalPath(String output) {
        runCommand(root, "backup create --output " + output).assertFailure("expected a local path", output);
    }

    @Test
    void namesZoneWithMajority() {
        assertThat(runCommand(root, "cluster init --base-port 7000 --zones 2").assertSuccess())
                .contains("role=commitlog zone=zone-0");
        assertThat(runCommand(root, "cluster status").assertSuccess())
                .contains("role=commitlog zone=zone-0", "Edits are not being saved");
        assertThat(runCommand(root, "cluster add --role lock --host local-0").assertSuccess())
                .contains("role=lock zone=zone-0");
        assertThat(runCommand(root, "cluster remove --id lock-1 --timeout 1ms").output())
                .contains("role=lock zone=zone-0 ids=[lock-0, lock-2, lock-3]");
    }

    @Test
    void repeatedRemovalOnStoppedClusterDoesNotCallTheNodeListed() {
        runCommand(root, "cluster init --base-port 7000").assertSuccess();
        runCommand(root, "cluster add --role lock --host local-0").assertSuccess();
        new NodeListEditor(new ClusterDirectory(root)).unlistNodes(List.of(NodeId.parse("lock-0")));

        CommandResult result = runCommand(root, "cluster remove --id lock-0 --timeout 1ms");

        result.assertFailure("the node is unlisted");
        assertThat(result.output()).doesNotContainIgnoringCase("retiring");
    }

    @Test
    void explainsWhyLeadershipCannotBeTransferred() {
        runCommand(root, "cluster init --base-port 7000").assertSuccess();

        runCommand(root, "cluster transfer-leadership --id worker-0").assertFailure("lock or commitlog replica");
        runCommand(root, "cluster transfer-leadership --id lock-9").assertFailure("lock-9");
        runCommand(root, "cluster transfer-leadership --id lock-1 --timeout 1ms")
                .assertFailure("has no leader");
    }

    @Test
    void namesMissingKeyOfNodeThatItStarts() throws IOException {
        runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS).assertSuccess();
        Files.delete(new ClusterDirectory(root).getCredentialFile(NodeId.parse("worker-0")));

        runCommand(root, "cluster up --id worker-0 --no-console").assertFailure("node is down", "worker-0.pem");
    }

    @Test
    void explainsWhyNoNodeIsSelected() {
        var admin = new ClusterDirectory(root.resolve("admin"));
        runCommand(admin.root(), "cluster init --base-port 7000").assertSuccess();
        runCommand(admin.root(), "cluster export", "--output", root.resolve("exports"))
                .assertSuccess();
        admin.saveConfig(
                admin.loadConfig().withHost(new HostConfig("empty", "127.0.0.1", "", "", "zone-0", List.of())));

        for (String command : List.of(
                "cluster restart",
                "cluster restart --host local-0",
                "cluster down",
                "cluster down --id lock-0",
                "cluster force-rejoin --id lock-0 --accept-data-loss",
                "cluster accept-rollback --id commitlog-0")) {
            runCommand(admin.root(), command).assertFailure("no node is selected", "from exports");
        }
        runCommand(admin.root(), "cluster down --host empty").assertFailure("no node is selected", "host=empty");
    }

    @Test
    void reportsStoppedNodesAsJson() throws IOException {
        runCommand(root, "cluster init --base-port 7000 --replicas 5").assertSuccess();

        JsonNode nodes = new ObjectMapper()
                .readTree(runCommand(root, "cluster status --json").assertSuccess())
                .get("nodes");

        assertThat(nodes.findValuesAsText("state")).hasSize(17).containsOnly("down");
        assertThat(nodes.get(0).fieldNames())
                .toIterable()
                .contains("id", "role", "pid", "address", "data_directory", "leader");
    }
}
