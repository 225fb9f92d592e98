package dev.wildhearth.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeListEditor;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ends {@code cluster add} and {@code cluster remove} after each step and kills the log, while a player edits. */
class MembershipCrashIT {
    @TempDir
    private Path root;

    private Cluster cluster;
    private ContinuousPlayer player;

    @Test
    void recoversAtEveryStepOfReplacingTheLogLeader() throws Exception {
        runCommand("cluster init --set world.side_chunks=16 --set world.partition_count=8 "
                        + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        var directory = new ClusterDirectory(root);
        try (var running = new RunningCluster(root);
                var continuousPlayer = new ContinuousPlayer(directory)) {
            cluster = running.getCluster();
            player = continuousPlayer;
            player.waitForProgress();

            // `cluster add` ends after listing the node.
            NodeId newId = new NodeListEditor(directory)
                    .addNode(Role.COMMITLOG, cluster.getConfig().getHost("local-0"));
            killAndRestartLog();
            waitForState(newId, NodeStatus.State.STANDBY);

            // `cluster remove` ends while the replacement is down.
            cluster.killNodes(List.of(newId));
            NodeId oldId = cluster.fetchStatuses(cluster.getConfig().getNodes(Role.COMMITLOG)).stream()
                    .filter(NodeStatus::leader)
                    .map(NodeStatus::id)
                    .findFirst()
                    .orElse(new NodeId(Role.COMMITLOG, 0));
            runCommand("cluster remove --timeout 2s --id " + oldId).assertFailure("stays listed as retiring");
            assertThat(runCommand("cluster status").assertSuccess().lines())
                    .anyMatch(line -> line.contains(oldId.toString()) && line.contains("retiring"));
            cluster.killNodes(cluster.getConfig().getNodes(Role.WORKER));
            cluster.startNodes(cluster.getConfig().getNodes(Role.WORKER));
            player.waitForProgress();
            killAndRestartLog();

            // The removal has committed, and no command has unlisted the node.
            waitForState(oldId, NodeStatus.State.RETIRED);
            killAndRestartLog();
            waitForState(oldId, NodeStatus.State.RETIRED);

            runCommand("cluster remove --id " + oldId).assertSuccess();
            assertThat(cluster.getConfig().findNode(oldId)).isEmpty();
            assertThat(cluster.findPid(oldId)).isEmpty();
            killAndRestartLog();
            runCommand("cluster remove --id " + oldId).assertSuccess();
            player.assertEditsSavedOnce();
        }
    }

    private void killAndRestartLog() {
        cluster.killNodes(cluster.getConfig().getNodes(Role.COMMITLOG));
        runCommand("cluster up --no-console").assertSuccess();
        player.waitForProgress();
    }

    private void waitForState(NodeId nodeId, NodeStatus.State expectedState) {
        Polling.waitUntil(
                () -> cluster.fetchStatus(nodeId).state() == expectedState,
                RunningCluster.TIMEOUT,
                () -> "unexpected state: status=%s expected=%s".formatted(cluster.fetchStatus(nodeId), expectedState));
    }

    private CommandResult runCommand(String command) {
        return CommandResult.runCommand(root, command);
    }
}
