package dev.wildhearth.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cli.CommandResult;
import dev.wildhearth.cli.RunningCluster;
import dev.wildhearth.cli.TestClusters;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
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
            cluster.waitForJson("cluster status", status -> status.toString().contains("chunkstore.cache_bytes"));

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
}
