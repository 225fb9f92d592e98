package dev.wildhearth.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.launcher.NodeHeap;
import dev.wildhearth.launcher.NodeListEditor;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapSettingsIT {
    private static final NodeId STORE_ID = NodeId.parse("chunkstore-0");

    @Test
    void refusesRestartAndWarnsUntilCacheFitsHeap(@TempDir Path root) throws IOException {
        CommandResult.runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            ClusterDirectory directory = cluster.getCluster().getDirectory();
            ClusterConfig original = directory.loadConfig();
            long expectedPid = cluster.getCluster().findPid(STORE_ID).orElseThrow();

            ClusterConfig largeCache = original.withField("chunkstore.cache_bytes", "1420MiB");
            directory.saveConfig(largeCache);
            cluster.runCommand("cluster restart --id chunkstore-0").assertFailure("chunkstore.cache_bytes");
            assertThat(cluster.getCluster().findPid(STORE_ID)).hasValue(expectedPid);
            cluster.waitForJson(
                    "cluster status", status -> status.toString().contains("chunkstore.cache_bytes exceeds"));

            directory.saveConfig(original.withField("jvm.memory_limit_bytes", "512MiB"));
            cluster.runCommand("cluster restart --id chunkstore-0").assertFailure("too little memory");
            assertThat(cluster.getCluster().findPid(STORE_ID)).hasValue(expectedPid);
            cluster.waitForJson("cluster status", status -> status.toString().contains("too little memory"));

            // The cache is 69% of this heap, and more than 70% of the serial collector's Runtime.maxMemory().
            directory.saveConfig(largeCache.withField("jvm.options.chunkstore", "[-Xmx2g]"));
            cluster.waitForJson("cluster status", status -> !status.toString().contains("memory_limit_bytes"));
            cluster.runCommand("cluster restart --id chunkstore-0").assertSuccess();
        }
    }

    @Test
    void refusesRestartWithSettingsThatNoJvmAccepts(@TempDir Path root) throws IOException {
        CommandResult.runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            ClusterDirectory directory = cluster.getCluster().getDirectory();
            ClusterConfig original = directory.loadConfig();
            long expectedPid = cluster.getCluster().findPid(STORE_ID).orElseThrow();

            ClusterConfig shenandoah = original.withField("jvm.collector", "shenandoah");
            for (ClusterConfig config : List.of(
                    original.withField("jvm.options.chunkstore", "[-XX:+UseMistypedFlag]"),
                    original.withField("jvm.options.chunkstore", "[-Xms900g]"),
                    // These two contradict only the built-in options of this collector.
                    shenandoah.withField("jvm.options.chunkstore", "[-XX:MaxHeapSize=100m]"),
                    shenandoah.withField("jvm.options.chunkstore", "[-XX:ParallelGCThreads=1]"),
                    original.withField("jvm.cpu_list", "4000-4003"))) {
                directory.saveConfig(config);
                CommandResult result = cluster.runCommand("cluster restart --id chunkstore-0");

                assertThat(cluster.getCluster().findPid(STORE_ID)).hasValue(expectedPid);
                result.assertFailure("jvm.options", "jvm.cpu_list", "chunkstore-0");
            }
        }
    }

    @Test
    void refusesNodeThatWouldShrinkHeapBelowCache(@TempDir Path root) {
        CommandResult.runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        var directory = new ClusterDirectory(root);
        long heapBytes = NodeHeap.computeHeapBytes(directory, directory.loadConfig(), STORE_ID);
        directory.saveConfig(
                directory.loadConfig().withField("chunkstore.cache_bytes", Long.toString(heapBytes / 100 * 70)));

        CommandResult.runCommand(root, "cluster add --role worker --host local-1")
                .assertFailure("chunkstore.cache_bytes");

        assertThat(directory.loadConfig().getNodes(Role.WORKER)).hasSize(1);
    }

    /** The administrator's machine cannot check the heaps of another host. */
    @Test
    void usesAddedWorkerAlthoughCacheExceedsNextHeap(@TempDir Path root) throws IOException {
        CommandResult.runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            ClusterDirectory directory = cluster.getCluster().getDirectory();
            directory.saveConfig(directory.loadConfig().withField("gateway.views.cache_bytes", "1420MiB"));
            NodeId workerId = new NodeListEditor(directory)
                    .addNode(Role.WORKER, directory.loadConfig().getHost("local-1"));

            cluster.getCluster().startNodes(List.of(workerId));
            cluster.runCommand("cluster down --id worker-0 --force").assertSuccess();

            RunningCluster.saveEdit(cluster.connectPlayer(cluster.issueToken(1)), Actions.cancelTrade(2, 1));
        }
    }
}
