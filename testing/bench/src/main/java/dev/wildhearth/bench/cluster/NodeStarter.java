package dev.wildhearth.bench.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.stream.Collectors;

/** Starts the stopped ones of {@code nodeIds} with one release, without waiting for them. */
public interface NodeStarter {
    NodeStarter CURRENT = Cluster::startNodes;

    void startNodes(Cluster cluster, List<NodeId> nodeIds);

    /** Uses the release's own {@code cluster up}, so that the nodes also get its JVM options. */
    static NodeStarter createForRelease(Installation release) {
        return (cluster, nodeIds) -> release.runCommand(
                cluster,
                "cluster",
                "up",
                "--no-console",
                "--no-wait",
                "--id=" + nodeIds.stream().map(NodeId::toString).collect(Collectors.joining(",")));
    }
}
