package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryCheckTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({
        "worker-0, raft-segment-1", "worker-0, chunkstore-of-world-0", "gateway-0, raft-segment-1",
                "gateway-0, chunkstore-of-world-0",
        "gateway-0, plugin-versions", "commitlog-0, plugin-versions", "chunkstore-0, plugin-versions",
                "lock-0, chunkstore-of-world-0"
    })
    void refusesFileOfAnotherRole(String id, String fileName) throws IOException {
        var directory = new ClusterDirectory(root);
        NodeId nodeId = NodeId.parse(id);
        Files.createFile(
                Files.createDirectories(directory.getDataDirectory(nodeId)).resolve(fileName));

        assertThatThrownBy(new DataDirectoryCheck(directory, nodeId, WorldSettings.DEFAULTS)::requireOwnDirectory)
                .hasMessageContainingAll("belongs to another world or role", fileName);
    }
}
