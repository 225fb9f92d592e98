package dev.wildhearth.system.cluster;

import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRollbackIT {
    private static final String REPLICA_IDS = "commitlog-0,commitlog-1,commitlog-2";

    @TempDir
    private Path root;

    @Test
    void runbookProcedureKeepsEveryEditOfRunningStores() throws IOException {
        Path clusterRoot = root.resolve("cluster");
        CommandResult.runCommand(
                        clusterRoot,
                        "cluster init --set world.side_chunks=10 --set world.partition_count=4 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        var directory = new ClusterDirectory(clusterRoot);
        List<NodeId> replicas = directory.loadConfig().getNodes(Role.COMMITLOG);
        try (var cluster = new RunningCluster(clusterRoot);
                var player = new ContinuousPlayer(directory)) {
            player.waitForProgress();
            cluster.runCommand("cluster down --force --id " + REPLICA_IDS).assertSuccess();
            for (NodeId replica : replicas) {
                copyFiles(directory.getDataDirectory(replica), root.resolve(replica.toString()));
            }
            cluster.getCluster().startNodes(replicas);
            player.waitForProgress();
            player.waitForProgress();
            player.runWhilePaused(() -> {
                // A census waits for the stores. The rollback would destroy a saved edit that none of them has
                // received.
                cluster.runCommand("world census").assertSuccess();
                cluster.runCommand("cluster down --force --id " + REPLICA_IDS).assertSuccess();
            });
            for (NodeId replica : replicas) {
                DurableFiles.deleteRecursively(directory.getDataDirectory(replica));
                Files.move(root.resolve(replica.toString()), directory.getDataDirectory(replica));
            }
            cluster.getCluster().startNodes(replicas);
            Polling.waitUntil(
                    () -> replicas.stream()
                            .anyMatch(replica -> Files.exists(
                                    directory.getDataDirectory(replica).resolve("log-behind-stores"))),
                    RunningCluster.TIMEOUT,
                    () -> "no replica has detected the rollback");

            cluster.runCommand("cluster down --force --id " + REPLICA_IDS).assertSuccess();
            cluster.runCommand("cluster accept-rollback --id " + REPLICA_IDS).assertSuccess();
            cluster.getCluster().startNodes(replicas);

            player.assertEditsSavedOnce();
            cluster.runCommand("world census").assertSuccess();
        }
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
