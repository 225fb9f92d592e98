package dev.wildhearth.simulation;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;

/**
 * A single-threaded discrete-event simulation of a cluster. The seed determines every delay and fault, so a failure
 * replays exactly. Time advances only in {@link #runFor} and {@link #waitUntil}; between those calls, a test may call
 * the objects of any node directly.
 */
public final class Simulation {
    private final long seed;
    private final SplittableRandom random;
    private final Scheduler scheduler = new Scheduler();
    private final SimulatedTopology topology = new SimulatedTopology();
    private final Map<NodeId, SimulatedNode> nodes = new LinkedHashMap<>();
    private final SimulatedNetwork network;
    private Release defaultRelease = Release.CURRENT;
    private ObjIntConsumer<NodeId> encodingListener = (_, _) -> {};

    public Simulation(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(scheduler, random.split(), nodes, topology);
    }

    /** Adds a stopped node in the zone {@code zone-N}, where N is its index modulo 3. */
    public SimulatedNode addNode(NodeId nodeId) {
        return addNode(nodeId, "zone-" + nodeId.index() % 3);
    }

    /** Adds a stopped node with an empty disk, and lists it in the topology. */
    public SimulatedNode addNode(NodeId nodeId, String zone) {
        var node = new SimulatedNode(this, nodeId, random.split());
        if (nodes.putIfAbsent(nodeId, node) != null) {
            throw new IllegalArgumentException("node already exists: nodeId=" + nodeId);
        }
        topology.addNode(nodeId, zone);
        return node;
    }

    public SimulatedNode getNode(NodeId nodeId) {
        return requireNonNull(nodes.get(nodeId), () -> "unknown node: nodeId=" + nodeId);
    }

    /** Returns all nodes in the order in which they were added. */
    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodes.values());
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedTopology getTopology() {
        return topology;
    }

    /** Returns the seeded source for a test's own decisions. */
    public RandomGenerator getRandom() {
        return random;
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the true time since the start, which no node can observe. */
    public long getNowNanos() {
        return scheduler.getNowNanos();
    }

    /** Returns a hash of every event time and delivered message. Two runs of one seed must agree on it. */
    public long getTraceHash() {
        return scheduler.getTraceHash();
    }

    /** Schedules a task that belongs to no node, such as a fault. */
    public void schedule(Duration delay, Runnable task) {
        scheduler.schedule(delay.toNanos(), task);
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs until {@code condition} holds, and throws {@link AssertionError} if {@code timeout} elapses first. */
    public void waitUntil(BooleanSupplier condition, Duration timeout) {
        if (!runUntil(condition, timeout)) {
            throw new AssertionError(
                    "condition not met: timeout=%s seed=%d timeNanos=%d".formatted(timeout, seed, getNowNanos()));
        }
    }

    /** Evaluates {@code condition} after each event, and returns whether it held within {@code timeout}. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = getNowNanos() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (!scheduler.runNextEvent(deadlineNanos)) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** {@code listener} receives the node and the cluster version of each addition that a node encodes. */
    public void setEncodingListener(ObjIntConsumer<NodeId> listener) {
        encodingListener = listener;
    }

    /** Selects the release of the nodes that are added from now on. */
    public void setDefaultRelease(Release release) {
        defaultRelease = release;
    }

    Release getDefaultRelease() {
        return defaultRelease;
    }

    ObjIntConsumer<NodeId> getEncodingListener() {
        return encodingListener;
    }

    Scheduler getScheduler() {
        return scheduler;
    }
}
