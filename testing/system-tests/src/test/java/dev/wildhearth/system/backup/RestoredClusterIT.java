package dev.wildhearth.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.client.Actions;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first starts of a restored cluster. */
class RestoredClusterIT {
    private static final int PLAYER_COUNT = 16;

    @TempDir
    private static Path root;

    private static ClusterDirectory original;

    @BeforeAll
    static void createBackup() throws IOException {
        original = new ClusterDirectory(root.resolve("original"));
        CommandResult.runCommand(
                        original.root(),
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var cluster = new RunningCluster(original.root())) {
            for (int playerId = 1; playerId <= PLAYER_COUNT; playerId++) {
                RunningCluster.saveEdit(
                        cluster.connectPlayer(cluster.issueToken(playerId)),
                        Actions.grantItems(List.of(Actions.createItems(1, 1)), 36, 64));
            }
            cluster.runCommand("backup create", "--output", root.resolve("backup"))
                    .assertSuccess();
        }
    }

    @Test
    void keepsRestoredDataIfStartRefusesDataDirectory() {
        ClusterDirectory target = restoreBackup("foreign-data", "");
        try (Cluster cluster = Cluster.openTemporary(target)) {
            for (String id : List.of("lock-0", "commitlog-0", "chunkstore-0", "chunkstore-1")) {
                NodeId nodeId = NodeId.parse(id);
                if (nodeId.index() == 0) {
                    DurableFiles.linkDirectory(original.getDataDirectory(nodeId), target.getDataDirectory(nodeId));
                } else {
                    DurableFiles.replaceFile(target.getDataDirectory(nodeId).resolve("notes.txt"), "");
                }
                cluster.startNodes(List.of(nodeId));

                assertThatThrownBy(() -> cluster.waitUntilServing(List.of(nodeId), RunningCluster.TIMEOUT))
                        .hasMessageContaining(nodeId.index() == 0 ? "another world" : "notes.txt");
                assertThat(target.getBootstrapDirectory(nodeId)).isNotEmptyDirectory();
            }
        }
    }

    @Test
    void restartsLoadedStoreAfterFirstExportIsCopiedAgain() throws IOException {
        ClusterDirectory target = restoreBackup("copied-again", "--load-on-hosts ");
        NodeId store = NodeId.parse("chunkstore-0");
        DurableFiles.linkDirectory(target.getBootstrapDirectory(store), root.resolve("export"));
        CommandResult.runCommand(target.root(), "backup load", root.resolve("backup"))
                .assertSuccess();
        try (var cluster = new RunningCluster(target.root())) {
            cluster.getCluster().killNodes(List.of(store));
            DurableFiles.linkDirectory(root.resolve("export"), target.getBootstrapDirectory(store));

            cluster.getCluster().startNodes(List.of(store));

            cluster.getCluster().waitUntilServing(List.of(store), RunningCluster.TIMEOUT);
            assertThat(target.getBootstrapDirectory(store)).doesNotExist();
        }
    }

    @Test
    void servesWorldAfterStoresWereAddedBeforeLoadAndFirstStart() throws IOException {
        ClusterDirectory target = restoreBackup("added-stores", "--load-on-hosts ");
        for (int index = 0; index < 3; index++) {
            CommandResult.runCommand(target.root(), "cluster add --role chunkstore --host local-" + index)
                    .assertSuccess();
            CommandResult.runCommand(target.root(), "backup load", root.resolve("backup"))
                    .assertSuccess();
        }

        try (var cluster = new RunningCluster(target.root())) {
            assertThat(cluster.queryJson("world census").at("/totals_by_type/1").asInt())
                    .isEqualTo(PLAYER_COUNT);
        }
    }

    /** Like the restore of a deployed version, this deployment replaces no other jars. */
    @Test
    void refusesRollbackToTheRunningVersion() throws IOException {
        ClusterDirectory target = restoreBackup("rollback", "");
        DurableFiles.createDirectories(target.getPluginDirectory());
        try (var cluster = new RunningCluster(target.root())) {
            cluster.runCommand("plugins deploy").assertSuccess();

            cluster.runCommand("plugins rollback").assertFailure("no previous version");
        }
    }

    private static ClusterDirectory restoreBackup(String name, String options) {
        CommandResult.runCommand(
                        root.resolve(name),
                        "backup restore " + options + TestClusters.LAYOUT_OPTIONS,
                        root.resolve("backup"))
                .assertSuccess();
        return new ClusterDirectory(root.resolve(name));
    }
}
