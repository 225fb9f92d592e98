package dev.wildhearth.runtime;

import java.util.random.RandomGenerator;

/** Everything outside a node's protocol logic. Production and the simulator differ only in these implementations. */
public record NodeContext(
        NodeId nodeId,
        EventLoop loop,
        Network network,
        Topology topology,
        Disk disk,
        RandomGenerator random,
        Metrics metrics,
        SlowNodes slowNodes) {
    /** Creates the context of a new process, which knows of no slow node. */
    public NodeContext(
            NodeId nodeId,
            EventLoop loop,
            Network network,
            Topology topology,
            Disk disk,
            RandomGenerator random,
            Metrics metrics) {
        this(nodeId, loop, network, topology, disk, random, metrics, new SlowNodes());
    }

    /**
     * Returns the highest cluster version whose additions this node may send or store. It only rises, and is at least the
     * version of everything that the node has received. Any thread may call it.
     */
    public int getClusterVersion() {
        return network.getClusterVersion().getActiveVersion();
    }
}
