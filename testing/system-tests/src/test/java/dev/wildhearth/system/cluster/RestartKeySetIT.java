package dev.wildhearth.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartKeySetIT {
    private static final NodeId GATEWAY_ID = new NodeId(Role.GATEWAY, 0);

    @Test
    void keepsGatewayRunningIfNewKeySetIsMissing(@TempDir Path root) throws IOException {
        CommandResult.runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            ClusterDirectory directory = cluster.getCluster().getDirectory();
            long expectedPid = cluster.getCluster().findPid(GATEWAY_ID).orElseThrow();
            directory.saveConfig(directory.loadConfig().withField("tokens.issuers.studio", "missing.json"));

            cluster.runCommand("cluster restart --id gateway-0").assertFailure("missing.json");

            assertThat(cluster.getCluster().findPid(GATEWAY_ID)).hasValue(expectedPid);
        }
    }
}
