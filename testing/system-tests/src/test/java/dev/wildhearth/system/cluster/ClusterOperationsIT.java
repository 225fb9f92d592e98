package dev.wildhearth.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.TestClusters;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operates one cluster of real processes while a player edits. The steps share it, because starting it is slow. */
class ClusterOperationsIT {
    @TempDir
    private Path root;

    @Test
    void losesNoEditDuringOperations() throws Exception {
        var directory = new ClusterDirectory(root);
        try (var cluster = Cluster.openTemporary(directory)) {
            // Unlike the other tests, this one covers the default JVM settings.
            runCommand("cluster up --workers 1 --gateways 1 --set world.side_chunks=16 --set world.partition_count=8"
                    + " --base-port " + TestClusters.BASE_PORT);
            runCommand("keys add-ca");
            try (var player = new ContinuousPlayer(directory)) {
                player.waitForProgress();
                assertSecondProcessRefused(cluster);
                runCommand("keys renew");
                runCommand("keys retire-ca");
                runCommand("cluster restart --host local-0");
                player.waitForProgress();

                for (String replica : List.of("lock-2", "lock-1", "commitlog-2", "commitlog-1")) {
                    runCommand("cluster transfer-leadership --id " + replica);
                    assertThat(cluster.fetchStatus(NodeId.parse(replica)).leader())
                            .isTrue();
                    player.waitForProgress();
                }
                assertTransferWaitsForTarget(cluster);

                for (Role role : List.of(Role.WORKER, Role.CHUNKSTORE, Role.LOCK, Role.COMMITLOG)) {
                    runCommand("cluster add --host local-0 --role " + role);
                    runCommand("cluster remove --timeout 3m --id " + new NodeId(role, 0));
                    assertThat(cluster.findPid(new NodeId(role, 0))).isEmpty();
                    player.waitForProgress();
                }

                cluster.killNodes(cluster.findRunningNodes());
                runCommand("cluster up");
                player.assertEditsSavedOnce();
            }
            cluster.pauseNodes(cluster.getConfig().getNodes(Role.WORKER));
            runCommand("cluster down");
            assertThat(cluster.findRunningNodes()).isEmpty();
            assertThat(directory.getLogFile(NodeId.parse("worker-1"))).content().contains("stopped: handed_over=true");
        }
    }

    /** The leader refuses the target until it has started, caught up and regained its clients. */
    private void assertTransferWaitsForTarget(Cluster cluster) {
        NodeId target = NodeId.parse("lock-2");
        cluster.killNodes(List.of(target));
        var transfer =
                CompletableFuture.runAsync(() -> runCommand("cluster transfer-leadership --timeout 3m --id " + target));
        runCommand("cluster up");
        transfer.join();
        assertThat(cluster.fetchStatus(target).leader()).isTrue();
    }

    private void assertSecondProcessRefused(Cluster cluster) {
        long pid = cluster.findPid(NodeId.parse("worker-0")).orElseThrow();
        CommandResult.runCommand(root, "node --id worker-0").assertFailure("already running: id=worker-0 pid=" + pid);
    }

    private void runCommand(String command) {
        CommandResult.runCommand(root, command).assertSuccess();
    }
}
