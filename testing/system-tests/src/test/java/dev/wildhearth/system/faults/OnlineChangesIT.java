package dev.wildhearth.system.faults;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a cluster with the commands while bots play, and checks the whole history. */
@Tag("long-running")
class OnlineChangesIT {
    private static final Duration REPLICATION_TIMEOUT = Duration.ofMinutes(5);

    @Test
    void promisesHoldDuringChanges(@TempDir Path directory) throws IOException {
        new FaultScenario("online-changes", directory)
                .withSetting("world.partition_count", "16")
                .withSetting("commitlog.store_replacement_timeout", "10s")
                .runAndCheck(OnlineChangesIT::changeCluster);
    }

    private static void changeCluster(Path root) {
        try (var cluster = new Cluster(new ClusterDirectory(root))) {
            for (Role role : List.of(Role.WORKER, Role.GATEWAY, Role.CHUNKSTORE, Role.LOCK, Role.COMMITLOG)) {
                runCommand(root, "cluster add --host local-0 --role " + role);
                runCommand(root, "cluster remove --timeout 5m --id " + new NodeId(role, 0));
            }

            cluster.killNodes(cluster.findRunningNodes());
            runCommand(root, "cluster up");

            runCommand(root, "cluster add --host local-1 --role chunkstore");
            var lostStore = new NodeId(Role.CHUNKSTORE, 2);
            cluster.killNodes(List.of(lostStore));
            Polling.waitUntil(
                    () -> cluster.fetchLogStatus()
                            .filter(status -> status.isDrained(lostStore))
                            .isPresent(),
                    REPLICATION_TIMEOUT,
                    () -> "copies were not replaced: id=" + lostStore);
            runCommand(root, "cluster remove --timeout 5m --id " + lostStore);

            runCommand(root, "cluster restart");
        }
    }

    private static void runCommand(Path root, String command) {
        CommandResult.runCommand(root, command).assertSuccess();
    }
}
