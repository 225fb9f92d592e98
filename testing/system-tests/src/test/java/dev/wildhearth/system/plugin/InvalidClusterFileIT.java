package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InvalidClusterFileIT {
    private static final String SOURCE = """
            import dev.wildhearth.api.*;

            public class AllocatingPlugin implements GamePlugin, Rule<String, ActionTransaction> {
                public void registerRules(GameRegistry registry) { registry.addAction(1000, this); }
                public String decodePayload(byte[] payload) { return ""; }
                public void apply(String payload, ActionTransaction transaction) {
                    System.out.print(new long[Integer.MAX_VALUE].length);
                }
            }
            """;

    /** A worker that replaces its own process reads the file as a starting node does. */
    @Test
    void keepsAllProcessesRunningWithInvalidAddress(@TempDir Path directory) throws IOException {
        try (var cluster = new PluginCluster(directory, "AllocatingPlugin", SOURCE)) {
            List<NodeId> nodeIds = cluster.getCluster().getConfig().getAllNodes();
            var expectedPids =
                    nodeIds.stream().map(cluster.getCluster()::findPid).toList();
            Path file = cluster.getCluster().getDirectory().getConfigFile();
            WildhearthClient player = cluster.connectPlayer(1);
            String validText = Files.readString(file);

            DurableFiles.replaceFile(
                    file, validText.replaceFirst("  zone:", "  player_address: localhost:443\n  zone:"));
            waitForLogLine(cluster, "keeping the previous version");
            RunningCluster.saveEdit(player, Actions.cancelTrade(2, 1));
            var _ = RunningCluster.awaitResult(player.submitAsync(new Action(1000, ByteString.EMPTY, null)));
            waitForLogLine(cluster, "waiting for a valid cluster file");
            DurableFiles.replaceFile(file, validText);

            cluster.waitUntilReplaced();
            assertThat(nodeIds.stream().map(cluster.getCluster()::findPid)).containsExactlyElementsOf(expectedPids);
        }
    }

    private static void waitForLogLine(PluginCluster cluster, String message) {
        Polling.waitUntil(
                () -> cluster.countLogLines(message, "player_address=localhost:443") > 0,
                RunningCluster.TIMEOUT,
                () -> "no worker has logged the message: " + message);
    }
}
