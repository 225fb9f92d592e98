package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.testing.PluginJars;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent edits near the size limit, with the default collector and the smallest heaps that the launcher assigns. */
class LargeEditsIT {
    private static final int PLAYER_COUNT = 8;
    private static final int EDITS_PER_PLAYER = 3;
    private static final String SOURCE = """
            import dev.wildhearth.api.*;
            import dev.wildhearth.world.*;

            public class LargeEditPlugin implements GamePlugin, Rule<byte[], ActionTransaction> {
                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, this);
                }

                public byte[] decodePayload(byte[] payload) {
                    return payload;
                }

                public void apply(byte[] payload, ActionTransaction transaction) {
                    for (int index = 0; index < 3; index++) {
                        byte[] value = new byte[2_100_000];
                        new java.util.SplittableRandom(payload[1]).nextBytes(value);
                        var position = new BlockPosition(8 + 1280 * index, 240, 8 + 512 * payload[0]);
                        transaction.getBlockData(position).setValue("value", value);
                    }
                }
            }
            """;

    @Test
    void savesConcurrentLargeEditsWithoutExhaustingAnyHeap(@TempDir Path directory) throws IOException {
        Path root = directory.resolve("cluster");
        CommandResult.runCommand(
                        root,
                        "cluster init --workers 3 --gateways 1 --set jvm.memory_limit_bytes=3328MiB "
                                + "--set world.side_chunks=256 --set world.partition_count=32 "
                                + "--set jvm.options.all=[-XX:TieredStopAtLevel=1] --base-port="
                                + TestClusters.BASE_PORT)
                .assertSuccess();
        DurableFiles.copyFile(
                PluginJars.buildJar(directory, "LargeEditPlugin", SOURCE), root.resolve("plugins/test.jar"));
        try (var running = new RunningCluster(root)) {
            Cluster cluster = running.getCluster();

            List<CompletableFuture<EditResult>> results = IntStream.range(0, PLAYER_COUNT)
                    .mapToObj(index ->
                            saveEdits(running.connectPlayer(running.issueToken(index + 1L)), index, EDITS_PER_PLAYER))
                    .toList();
            Polling.waitUntil(
                    () -> results.stream().allMatch(CompletableFuture::isDone)
                            || !listLogsWithOutOfMemoryError(cluster).isEmpty(),
                    RunningCluster.TIMEOUT,
                    () -> "edits were not saved: results=" + results);

            assertThat(listLogsWithOutOfMemoryError(cluster))
                    .as("logs with an OutOfMemoryError")
                    .isEmpty();
            assertThat(results).allMatch(result -> result.join().isSaved());
            assertThat(cluster.findRunningNodes()).containsAll(cluster.getLocalNodes());
        }
    }

    /** Saves {@code editCount} edits in sequence. An edit that waits too long expires, and is submitted again. */
    private static CompletableFuture<EditResult> saveEdits(WildhearthClient client, int playerIndex, int editCount) {
        var action = new Action(
                1000,
                ByteString.copyFrom(new byte[] {(byte) playerIndex, (byte) editCount}),
                Actions.createPosition(8, 240, 8 + 512 * playerIndex));
        return client.submitAsync(action).thenCompose(result -> {
            int remainingCount = result.isSaved() ? editCount - 1 : editCount;
            return remainingCount == 0
                    ? CompletableFuture.completedFuture(result)
                    : saveEdits(client, playerIndex, remainingCount);
        });
    }

    private static List<Path> listLogsWithOutOfMemoryError(Cluster cluster) {
        Path logFile = cluster.getDirectory()
                .getLogFile(cluster.getConfig().getAllNodes().getFirst());
        return DurableFiles.listDirectory(DurableFiles.getParent(logFile)).stream()
                .filter(Files::isRegularFile)
                .filter(file ->
                        new String(DurableFiles.readBytes(file), StandardCharsets.UTF_8).contains("OutOfMemoryError"))
                .toList();
    }
}
