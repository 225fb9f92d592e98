package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.game.Materials;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the files of stopped stores, and then checks the saved blocks. */
class StoreDamageIT {
    private static final Pattern DAMAGED_COPY_LINE = Pattern.compile("A copy is damaged.* partition=(\\d+)");
    private static final int BLOCK_COUNT = 16;
    private static final int LOG_HEADER_BYTES = 7;

    /** The records before it only name column families and counters. */
    private static final int MIN_TABLE_RECORD_BYTES = 80;

    @TempDir
    private Path root;

    @Test
    void survivesDamageToManifestAuditAndTableFiles() throws IOException {
        CommandResult.runCommand(
                        root,
                        "cluster init --set world.side_chunks=128 --set world.partition_count=8 "
                                + "--set chunkstore.flush_interval=500ms " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var running = new RunningCluster(root)) {
            Cluster cluster = running.getCluster();
            List<NodeId> stores = cluster.getConfig().getNodes(Role.CHUNKSTORE);
            WildhearthClient client = running.connectPlayer(running.issueToken(1));
            RunningCluster.saveEdit(
                    client,
                    Actions.grantItems(List.of(Actions.createItems(Materials.BRICKS, 5 * BLOCK_COUNT)), 36, 64));
            placeBlocks(running, client, 200);
            restartStores(cluster, stores);
            placeBlocks(running, client, 201);

            cluster.stopNodes(stores);
            truncateManifest(cluster, stores.getFirst());
            restartStores(cluster, stores);

            assertThat(getMetric(cluster, stores.getFirst(), "store_damaged_copies_total"))
                    .isPositive();
            // Each read now needs the repaired store to agree with the second.
            cluster.killNodes(stores.subList(2, 3));
            assertBlocks(running, 200, 201);
            restartStores(cluster, stores);
            placeBlocks(running, client, 202);

            restartStores(cluster, stores);
            cluster.stopNodes(stores);
            for (NodeId store : stores) {
                flipAuditBit(cluster, store, stores.indexOf(store));
            }
            restartStores(cluster, stores);

            for (NodeId store : stores) {
                Polling.waitUntil(
                        () -> getMetric(cluster, store, "store_partial_losses_total") > 0,
                        RunningCluster.TIMEOUT,
                        () -> "the damage was not found: store=" + store);
                assertThat(getMetric(cluster, store, "store_damaged_copies_total"))
                        .isZero();
            }
            placeBlocks(running, client, 203);

            cluster.stopNodes(stores);
            for (NodeId store : stores.subList(1, 3)) {
                listFiles(cluster, store, ".*\\.sst").forEach(DurableFiles::deleteRecursively);
            }
            cluster.startNodes(stores);
            keepOnlyIntactCopies(running, stores);

            placeBlocks(running, client, 204);
            cluster.killNodes(stores.subList(0, 1));
            assertBlocks(running, 200, 204);
            assertThat(cluster.findRunningNodes()).containsAll(stores.subList(1, 3));
        }
    }

    /** Follows the runbook for partitions of which only the first store has an intact copy. */
    private static void keepOnlyIntactCopies(RunningCluster running, List<NodeId> stores) {
        Cluster cluster = running.getCluster();
        cluster.waitUntilServing(stores.subList(0, 1), RunningCluster.TIMEOUT);
        for (NodeId store : stores.subList(1, 3)) {
            Polling.waitUntil(
                    () -> cluster.scrapeMetrics(store).isPresent()
                            && getMetric(cluster, store, "store_damaged_partitions") > 0,
                    RunningCluster.TIMEOUT,
                    () -> "the damage was not found: store=" + store);
        }
        String partitions = DAMAGED_COPY_LINE
                .matcher(DurableFiles.readText(cluster.getDirectory().getLogFile(stores.get(1))))
                .results()
                .map(line -> line.group(1))
                .distinct()
                .collect(Collectors.joining(","));
        running.runCommand("world choose-branch --store chunkstore-0 --partition " + partitions)
                .assertSuccess();
        cluster.waitUntilServing(stores, RunningCluster.TIMEOUT);
    }

    /** Returns once the stores have flushed the blocks, which a census makes them do. */
    private static void placeBlocks(RunningCluster running, WildhearthClient client, int y) {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            RunningCluster.saveEdit(
                    client, Actions.placeBlock(Actions.createPosition(getX(index), y, getZ(y)), Materials.BRICKS));
        }
        running.queryJson("world census");
    }

    private static void assertBlocks(RunningCluster running, int firstY, int lastY) {
        for (int y = firstY; y <= lastY; y++) {
            for (int index = 0; index < BLOCK_COUNT; index += 3) {
                String coordinates = "%d,%d,%d".formatted(getX(index), y, getZ(y));
                assertThat(running.queryJson("inspect block " + coordinates)
                                .path("block_type")
                                .asInt())
                        .as(coordinates)
                        .isEqualTo(Materials.BRICKS);
            }
        }
    }

    private static int getX(int index) {
        return 128 * index;
    }

    /** Odd and even layers are in different chunks, so the second layer does not rewrite the rows of the first. */
    private static int getZ(int y) {
        return 16 * (y % 2);
    }

    /** Cuts the manifest before the first record that names a table file, and deletes its copy. */
    private static void truncateManifest(Cluster cluster, NodeId store) throws IOException {
        listFiles(cluster, store, "manifest-copy-.*").forEach(DurableFiles::deleteRecursively);
        Path manifest = listFiles(cluster, store, "MANIFEST-.*").getLast();
        byte[] contents = Files.readAllBytes(manifest);
        var buffer = ByteBuffer.wrap(contents).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        while (buffer.getShort(offset + Integer.BYTES) < MIN_TABLE_RECORD_BYTES) {
            offset += LOG_HEADER_BYTES + buffer.getShort(offset + Integer.BYTES);
        }
        Files.write(manifest, Arrays.copyOf(contents, offset));
    }

    /** Blob files are sorted by partition, so each store's flip hits another one. */
    private static void flipAuditBit(Cluster cluster, NodeId store, int storeIndex) throws IOException {
        Path file = listFiles(cluster, store, ".*\\.blob").stream()
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
        byte[] contents = Files.readAllBytes(file);
        int offset = contents.length * (storeIndex + 1) / 4;
        contents[offset] = (byte) (contents[offset] ^ 1);
        Files.write(file, contents);
    }

    private static void restartStores(Cluster cluster, List<NodeId> stores) {
        cluster.stopNodes(stores);
        cluster.startNodes(stores);
        cluster.waitUntilServing(stores, RunningCluster.TIMEOUT);
    }

    private static double getMetric(Cluster cluster, NodeId store, String name) {
        return cluster.scrapeMetrics(store).orElseThrow().getSum("wildhearth_" + name);
    }

    private static List<Path> listFiles(Cluster cluster, NodeId store, String namePattern) {
        return DurableFiles.listDirectory(
                        cluster.getDirectory().getDataDirectory(store).resolve("rocksdb"))
                .stream()
                .filter(file -> file.getFileName().toString().matches(namePattern))
                .toList();
    }
}
