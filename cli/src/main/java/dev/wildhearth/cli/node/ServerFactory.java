package dev.wildhearth.cli.node;

import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.commitlog.CommitLogServer;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.lock.LockServer;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;

/** Connects each role's server to its clients of the other roles. */
record ServerFactory(ClusterDirectory directory, ClusterSettings settings, NodeContext context) {
    /** Must be called on the node's event loop. */
    Server createServer() throws IOException {
        WorldSettings world = settings.world();
        var replicas = new RaftReplicaFactory(context, settings.consensus());
        return switch (context.nodeId().role()) {
            case LOCK -> new LockServer(context, world, settings.lock(), replicas);
            case COMMITLOG ->
                new CommitLogServer(context, world, settings.commitlog(), replicas, new PlacementClient(context));
            default -> throw new IllegalArgumentException("role has no server: id=" + context.nodeId());
        };
    }
}
