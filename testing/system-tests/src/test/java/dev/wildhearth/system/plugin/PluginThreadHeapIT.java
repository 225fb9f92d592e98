package dev.wildhearth.system.plugin;

import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginThreadHeapIT {
    private static final String SOURCE = """
            import dev.wildhearth.api.*;

            public class AllocatingPlugin implements GamePlugin, Rule<byte[], ActionTransaction> {
                static Object[] retainedNode;

                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, this);
                }

                public byte[] decodePayload(byte[] payload) {
                    return payload;
                }

                public void apply(byte[] payload, ActionTransaction transaction) {
                    Runnable allocateOnce = () -> System.out.print(new long[Integer.MAX_VALUE].length);
                    new Thread(payload.length == 0 ? allocateOnce : AllocatingPlugin::retainFreeMemory).start();
                }

                /** Also takes the memory that the worker releases after an error. */
                static void retainFreeMemory() {
                    try {
                        // The edit must commit first, or it would run on the other worker too.
                        Thread.sleep(2000);
                    } catch (InterruptedException e) {
                        return;
                    }
                    for (int sizeBytes = 1 << 16; ; ) {
                        try {
                            retainedNode = new Object[] {retainedNode, new byte[sizeBytes]};
                        } catch (OutOfMemoryError e) {
                            sizeBytes /= 256;
                        }
                    }
                }
            }
            """;

    @Test
    void handsOverBeforeReplacementAfterOutOfMemoryErrorInThreadOfPlugin(@TempDir Path directory) throws IOException {
        try (var cluster = new PluginCluster(directory, "AllocatingPlugin", SOURCE)) {
            WildhearthClient player = cluster.connectPlayer(1);

            saveEdit(player, new Action(1000, ByteString.EMPTY, null));
            cluster.waitUntilReplaced();

            assertThat(cluster.countLogLines("the heap is exhausted")).isZero();
            assertThat(cluster.countLogLines("replacing this process")).isPositive();
            saveEdit(player, Actions.grantItems(List.of(Actions.createItems(1, 1)), 0, 0));
        }
    }

    @Test
    void replacesWorkerWhileThreadOfPluginRetainsAllFreeMemory(@TempDir Path directory) throws IOException {
        try (var cluster = new PluginCluster(directory, "AllocatingPlugin", SOURCE)) {
            WildhearthClient player = cluster.connectPlayer(1);

            saveEdit(player, new Action(1000, ByteString.copyFrom(new byte[1]), null));
            cluster.waitUntilReplaced();

            saveEdit(player, Actions.grantItems(List.of(Actions.createItems(1, 1)), 0, 0));
        }
    }
}
