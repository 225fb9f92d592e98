package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginMismatchIT {
    @Test
    void statusWarnsOfMismatchUntilDeployment(@TempDir Path root) throws IOException {
        CommandResult.runCommand(
                        root, "cluster init --workers 2 --gateways 1 " + String.join(" ", TestClusters.OPTIONS))
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            DurableFiles.copyFile(Path.of(System.getProperty("auction.jar")), root.resolve("plugins/auction.jar"));
            cluster.runCommand("cluster restart --id worker-1").assertSuccess();

            cluster.waitForJson(
                    "cluster status", status -> status.at("/plugins/mismatch").asBoolean());
            assertThat(cluster.runCommand("cluster status").assertSuccess())
                    .contains(
                            "plug-in version mismatch", "jars=[] ids=[worker-0]", "jars=[auction.jar] ids=[worker-1]");

            cluster.runCommand("plugins deploy").assertSuccess();

            assertThat(cluster.runCommand("cluster status").assertSuccess())
                    .contains("jars=[auction.jar] ids=[worker-0, worker-1]")
                    .doesNotContain("mismatch");

            // The jar is in a subdirectory of this one.
            cluster.runCommand("plugins deploy", "--from", root)
                    .assertFailure("has no jar", "running_jars=[auction.jar]");
            assertThat(cluster.runCommand("cluster status").assertSuccess()).contains("jars=[auction.jar]");
            assertThat(cluster.runCommand("plugins deploy --allow-empty", "--from", root)
                            .assertSuccess())
                    .contains("Removed: jars=[auction.jar]");
        }
    }
}
