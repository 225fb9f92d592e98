package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessesTest {
    private static final NodeId EXITING_NODE = NodeId.parse("commitlog-0");
    private static final NodeId RUNNING_NODE = NodeId.parse("commitlog-1");

    @Test
    void listsChildThatExitsAfterReleasingItsLockAsStopped(@TempDir Path root) {
        var directory = new ClusterDirectory(root);
        var processes = new NodeProcesses(directory);
        try (var _ = directory.lockDataDirectory(RUNNING_NODE)) {
            processes.startNode(EXITING_NODE, List.of("sh", "-c", "sleep 1"), true);

            assertThat(processes.findStoppedNodes(List.of(EXITING_NODE, RUNNING_NODE)))
                    .containsExactly(EXITING_NODE);
        }
    }
}
