package dev.wildhearth.cli.cluster;

import static dev.wildhearth.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
