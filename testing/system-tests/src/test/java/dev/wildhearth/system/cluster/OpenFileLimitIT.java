package dev.wildhearth.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Covers hang-25. */
@EnabledOnOs(OS.LINUX)
class OpenFileLimitIT {
    private static final NodeId GATEWAY_ID = NodeId.parse("gateway-0");
    private static final int MAX_DESCRIPTOR_COUNT = 512;

    @Test
    void gatewayKeepsDescriptorsWhileConnectionsExceedLimit(@TempDir Path root) throws IOException {
        CommandResult.runCommand(root, "cluster init --set=gateway.login_timeout=5m " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        var sockets = new ArrayList<SocketChannel>();
        try (var runningCluster = new RunningCluster(root)) {
            Cluster cluster = runningCluster.getCluster();
            Process gateway = restartGatewayWithLimit(cluster, root.resolve("gateway.log"));
            try {
                cluster.waitUntilServing(List.of(GATEWAY_ID), RunningCluster.TIMEOUT);
                InetSocketAddress address =
                        cluster.getConfig().getNode(GATEWAY_ID).resolvePlayerBindAddress();
                while (sockets.size() < MAX_DESCRIPTOR_COUNT) {
                    SocketChannel socket = SocketChannel.open();
                    sockets.add(socket);
                    socket.configureBlocking(false);
                    socket.connect(address);
                }
                Polling.waitUntil(
                        () -> countDescriptors(gateway) > MAX_DESCRIPTOR_COUNT / 2,
                        RunningCluster.TIMEOUT,
                        () -> "the gateway accepts too few sockets: descriptor_count=" + countDescriptors(gateway));

                runningCluster.waitForJson("cluster status", status -> {
                    assertThat(countDescriptors(gateway)).isLessThan(MAX_DESCRIPTOR_COUNT);
                    return status.get("saving_edits").asBoolean();
                });

                assertThat(runningCluster.queryJson("cluster status").toString())
                        .contains("limit=" + MAX_DESCRIPTOR_COUNT);
            } finally {
                gateway.destroyForcibly().onExit().join();
            }
        } finally {
            for (SocketChannel socket : sockets) {
                socket.close();
            }
        }
    }

    private static Process restartGatewayWithLimit(Cluster cluster, Path outputFile) throws IOException {
        Path commandFile =
                Path.of("/proc/%d/cmdline".formatted(cluster.findPid(GATEWAY_ID).orElseThrow()));
        var command = new ArrayList<>(
                List.of("sh", "-c", "ulimit -n %d && exec \"$@\"".formatted(MAX_DESCRIPTOR_COUNT), "sh"));
        command.addAll(List.of(Files.readString(commandFile).split("\0")));
        cluster.stopNodes(List.of(GATEWAY_ID));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        Polling.waitUntil(
                () -> !process.isAlive() || cluster.findPid(GATEWAY_ID).isPresent(),
                RunningCluster.TIMEOUT,
                () -> "the gateway has not locked its data directory: pid=" + process.pid());
        return process;
    }

    private static int countDescriptors(Process process) {
        String[] names = new File("/proc/%d/fd".formatted(process.pid())).list();
        return names == null ? 0 : names.length;
    }
}
