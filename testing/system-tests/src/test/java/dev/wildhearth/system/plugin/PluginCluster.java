package dev.wildhearth.system.plugin;

import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.testing.PluginJars;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Real processes, with a plug-in, two workers, and small heaps in workers and stores. */
final class PluginCluster implements AutoCloseable {
    private final RunningCluster cluster;

    PluginCluster(Path directory, String className, String source) throws IOException {
        Path root = directory.resolve("cluster");
        CommandResult.runCommand(
                        root,
                        "cluster init --workers 2 --gateways 1 --set jvm.options.worker=[-Xmx200m] --set jvm.options.chunkstore=[-Xmx200m] "
                                + String.join(" ", TestClusters.OPTIONS))
                .assertSuccess();
        DurableFiles.copyFile(PluginJars.buildJar(directory, className, source), root.resolve("plugins/test.jar"));
        cluster = new RunningCluster(root);
    }

    Cluster getCluster() {
        return cluster.getCluster();
    }

    WildhearthClient connectPlayer(long playerId) {
        return cluster.connectPlayer(cluster.issueToken(playerId));
    }

    /** Waits until a worker has started again, and both serve. */
    void waitUntilReplaced() {
        Polling.waitUntil(
                () -> countLogLines("started: id=") > listWorkers().size(),
                RunningCluster.TIMEOUT,
                () -> "no worker was replaced");
        getCluster().waitUntilServing(listWorkers(), RunningCluster.TIMEOUT);
    }

    /** Counts the lines in the workers' logs that contain all {@code fragments}. */
    long countLogLines(String... fragments) {
        long lineCount = 0;
        for (NodeId workerId : listWorkers()) {
            try (Stream<String> lines = Files.lines(getCluster().getDirectory().getLogFile(workerId))) {
                lineCount += lines.filter(line -> Stream.of(fragments).allMatch(line::contains))
                        .count();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return lineCount;
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<NodeId> listWorkers() {
        return getCluster().getConfig().getNodes(Role.WORKER);
    }
}
