package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryCheckTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({
        "worker-0, raft-segment-1", "worker-0, chunkstore-of-world-0", "gateway-0, raft-segment-1",
                "gateway-0, chunkstore-of-world-0",
        "gateway-0, plugin-versions", "commitlog-0, plugin-versions", "chunkstore-0, plugin-versions",
                "lock-0, chunkstore-of-world-0",
        "lock-0, versions-of-world-1", "commitlog-0, versions-of-world-1", "chunkstore-0, versions-of-world-1"
    })
    void refusesFileOfAnotherRole(String id, String fileName) throws IOException {
        var directory = new ClusterDirectory(root);
        NodeId nodeId = NodeId.parse(id);
        Files.createFile(
                Files.createDirectories(directory.getDataDirectory(nodeId)).resolve(fileName));

        assertThatThrownBy(new DataDirectoryCheck(directory, nodeId, WorldSettings.DEFAULTS)::requireOwnDirectory)
                .hasMessageContainingAll("belongs to another world or role", fileName);
    }

    /** One directory serves random worlds in turn. It starts as release 0.5.0 has left it. */
    @ParameterizedTest
    @ValueSource(strings = {"worker-0", "gateway-0"})
    void startsOnlyWithVersionsOfItsOwnWorld(String id) throws IOException {
        var directory = new ClusterDirectory(root);
        NodeId nodeId = NodeId.parse(id);
        var disk = new FileDisk(Files.createDirectories(directory.getDataDirectory(nodeId)));
        new VersionFiles(disk).writeActiveVersion(2);
        var random = new SplittableRandom(1);
        long previousInstanceId = 0;
        int preparedVersion = 1;
        int activeVersion = 1;
        for (int step = 0; step < 100; step++) {
            long instanceId = random.nextLong(1, 4);
            if (instanceId != previousInstanceId) {
                preparedVersion = 1;
                activeVersion = 1;
            }
            previousInstanceId = instanceId;
            var world = new WorldSettings(7, 1, 64, 4, (int) instanceId - 1, instanceId);

            new DataDirectoryCheck(directory, nodeId, world).discardForeignVersions();

            ClusterVersion version = ClusterVersion.loadFromDisk(new Release("test", 1, 3), disk);
            assertThat(List.of(version.getPreparedVersion(), version.getActiveVersion()))
                    .as("step=%d", step)
                    .containsExactly(preparedVersion, activeVersion);
            preparedVersion = random.nextInt(preparedVersion, 4);
            activeVersion = random.nextInt(activeVersion, preparedVersion + 1);
            version.prepareVersion(preparedVersion);
            version.activateVersion(activeVersion);
        }
    }

    @Test
    void keepsVersionsOfAnotherRole() throws IOException {
        var directory = new ClusterDirectory(root);
        NodeId nodeId = NodeId.parse("worker-0");
        var disk = new FileDisk(Files.createDirectories(directory.getDataDirectory(nodeId)));
        disk.openFile("raft-segment-1").close();
        new VersionFiles(disk).writeActiveVersion(2);

        assertThatThrownBy(new DataDirectoryCheck(directory, nodeId, WorldSettings.DEFAULTS)::discardForeignVersions)
                .hasMessageContaining("belongs to another world or role");
        assertThat(disk.listFiles()).containsExactly("cluster-version-active-2", "raft-segment-1");
    }
}
