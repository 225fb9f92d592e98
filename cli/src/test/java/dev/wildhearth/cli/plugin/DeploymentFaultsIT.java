package dev.wildhearth.cli.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cli.CommandResult;
import dev.wildhearth.cli.RunningCluster;
import dev.wildhearth.cli.TestClusters;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.plugin.PluginFetcher;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentFaultsIT {
    private static final NodeId WORKER_ID = NodeId.parse("worker-0");
    private static final String SOURCE = """
            import dev.wildhearth.api.*;
            public class TestPlugin implements GamePlugin {
                public void registerRules(GameRegistry registry) { STATEMENTS }
            }
            """;

    private final Path root;
    private final RunningCluster cluster;

    DeploymentFaultsIT(@TempDir Path root) throws IOException {
        this.root = root;
        CommandResult.runCommand(root.resolve("cluster"), "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        cluster = new RunningCluster(root.resolve("cluster"));
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void deploysAndRollsBackWhileEarlierRegistrationBlocks() throws IOException {
        Path markerFile = root.resolve("registering");
        Path blockingJars = buildVersion("blocking", """
                var marker = new java.io.File("%s");
                marker.mkdir();
                while (marker.exists()) { java.util.concurrent.locks.LockSupport.parkNanos(10_000_000); }
                throw new Error("unblocked");
                """.formatted(markerFile));
        CompletableFuture<CommandResult> blockedDeployment = CompletableFuture.supplyAsync(
                () -> cluster.runCommand("plugins deploy", "--from", blockingJars), Thread.ofPlatform()::start);
        Polling.waitUntil(() -> Files.exists(markerFile), RunningCluster.TIMEOUT, () -> "registerRules was not called");

        deployVersion("correct");
        cluster.runCommand("plugins rollback").assertSuccess();

        Files.delete(markerFile);
        blockedDeployment.join().assertFailure("blocking.jar", "java.lang.Error: unblocked");
    }

    @Test
    void ignoresDamagedPluginDirectoryAfterDeployment() throws IOException {
        cluster.runCommand("cluster add --role worker --host local-0").assertSuccess();
        Files.writeString(
                Files.createDirectories(root.resolve("cluster/plugins")).resolve("damaged.jar"), "truncated");
        cluster.getCluster().killNodes(List.of(WORKER_ID));
        cluster.runCommand("cluster up --no-console").assertFailure("damaged.jar");

        // The worker misses the deployment, so only the lock service can tell it.
        deployVersion("correct");
        startWorker();
        cluster.waitForJson(
                "cluster status", status -> !status.at("/plugins/mismatch").asBoolean());
        Path activations =
                cluster.getCluster().getDirectory().getDataDirectory(WORKER_ID).resolve("plugin-activations");
        Polling.waitUntil(
                () -> DurableFiles.listDirectory(activations).stream()
                        .anyMatch(file -> !file.toString().endsWith(".tmp")),
                RunningCluster.TIMEOUT,
                () -> "no activation was recorded");

        cluster.runCommand("cluster restart --id worker-0").assertSuccess();
        assertThat(cluster.runCommand("cluster status").assertSuccess())
                .contains("jars=[correct.jar] ids=[worker-0, worker-1]");
    }

    @Test
    @KnownBug(id = "rule-8", failure = "no worker has the deployed plug-ins")
    void keepsDeployedVersionAfterAllWorkersLoseTheirDisks() throws IOException {
        deployVersion("first");

        cluster.getCluster().killNodes(List.of(WORKER_ID));
        DurableFiles.deleteRecursively(cluster.getCluster().getDirectory().getDataDirectory(WORKER_ID));
        cluster.getCluster().startNodes(List.of(WORKER_ID));
        Polling.waitUntil(
                () -> cluster.getCluster().fetchStatus(WORKER_ID).hasAnswered(),
                RunningCluster.TIMEOUT,
                () -> "the worker has not started");

        var fetcher = new PluginFetcher(cluster.getCluster());
        fetcher.copyVersion(fetcher.fetchRollout(RunningCluster.TIMEOUT).version(), root.resolve("fetched"));
        assertThat(root.resolve("fetched/first.jar")).exists();
    }

    @Test
    @KnownBug(id = "rule-14", failure = "no worker has the plug-ins")
    void rollsBackAfterAllWorkersAreReplaced() throws IOException {
        deployVersion("first");
        deployVersion("second");

        cluster.runCommand("cluster add --role worker --host local-0").assertSuccess();
        cluster.waitForJson(
                "cluster status", status -> !status.at("/plugins/mismatch").asBoolean());
        cluster.runCommand("cluster remove --id worker-0").assertSuccess();

        cluster.runCommand("plugins rollback").assertSuccess();
    }

    private void startWorker() {
        cluster.getCluster().startNodes(List.of(WORKER_ID));
        cluster.getCluster().waitUntilServing(List.of(WORKER_ID), RunningCluster.TIMEOUT);
    }

    private void deployVersion(String name) throws IOException {
        cluster.runCommand("plugins deploy", "--from", buildVersion(name, "")).assertSuccess();
    }

    /** Returns a directory with the jar {@code name}, whose {@code registerRules} runs {@code statements}. */
    private Path buildVersion(String name, String statements) throws IOException {
        Path buildDirectory = Files.createDirectory(root.resolve(name));
        Path jar = PluginJars.buildJar(buildDirectory, "TestPlugin", SOURCE.replace("STATEMENTS", statements));
        Files.move(jar, buildDirectory.resolve(name + ".jar"));
        return buildDirectory;
    }
}
