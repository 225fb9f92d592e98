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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** No node starts with the first value. The second is valid, but no interface has that address. */
    @ParameterizedTest
    @CsvSource({"player_address, localhost:443", "bind_address, 192.0.2.1"})
    void keepsAllProcessesRunningWithRefusedAddress(String field, String value, @TempDir Path directory)
            throws IOException {
        try (var cluster = new PluginCluster(directory, "AllocatingPlugin", SOURCE)) {
            List<NodeId> nodeIds = cluster.getCluster().getConfig().getAllNodes();
            var expectedPids =
                    nodeIds.stream().map(cluster.getCluster()::findPid).toList();
            Path file = cluster.getCluster().getDirectory().getConfigFile();
            WildhearthClient player = cluster.connectPlayer(1);
            String validText = Files.readString(file);

            DurableFiles.replaceFile(
                    file, validText.replaceFirst("  zone:", "  " + field + ": " + value + "\n  zone:"));
            waitForLogLine(cluster, "keeping the previous version", field, value);
            RunningCluster.saveEdit(player, Actions.cancelTrade(2, 1));
            var _ = RunningCluster.awaitResult(player.submitAsync(new Action(1000, ByteString.EMPTY, null)));
            waitForLogLine(cluster, "waiting for a valid cluster file", field, value);
            DurableFiles.replaceFile(file, validText);

            cluster.waitUntilReplaced();
            assertThat(nodeIds.stream().map(cluster.getCluster()::findPid)).containsExactlyElementsOf(expectedPids);
        }
    }

    private static void waitForLogLine(PluginCluster cluster, String message, String field, String value) {
        Polling.waitUntil(
                () -> cluster.countLogLines(message, field, "=" + value) > 0,
                RunningCluster.TIMEOUT,
                () -> "no worker has logged the message: " + message);
    }
}
