package dev.wildhearth.consensus;

import dev.wildhearth.consensus.storage.GroupIdentity;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A bootstrapped consensus group on the simulated runtime, with a {@link CheckedService} on each replica. */
final class SimulatedGroup {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    /** Small limits make snapshots and segment recycling frequent. */
    static final ConsensusSettings SETTINGS =
            new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(1), 8192, 100, 2048);

    final Simulation simulation;
    final CommandHistory history = new CommandHistory();
    private final Map<NodeId, CheckedService> services = new TreeMap<>();
    private final UnaryOperator<Disk> diskDecorator;
    private final ConsensusSettings settings;
    /** Each seed is another world. */
    final GroupIdentity identity;

    SimulatedGroup(long seed, int replicaCount, UnaryOperator<Disk> diskDecorator) {
        this(seed, replicaCount, diskDecorator, SETTINGS);
    }

    SimulatedGroup(long seed, int replicaCount, UnaryOperator<Disk> diskDecorator, ConsensusSettings settings) {
        this.diskDecorator = diskDecorator;
        this.settings = settings;
        simulation = new Simulation(seed);
        identity = new GroupIdentity(seed, Role.LOCK);
        IntStream.range(0, replicaCount).forEach(_ -> addNode());
        for (SimulatedNode node : getNodes()) {
            try {
                RaftReplicaFactory.bootstrapGroup(node.getDisk(), seed, getListedIds());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            startNode(node);
        }
    }

    /** Returns a group whose replicas all serve, and have applied some commands. */
    static SimulatedGroup startServing(int replicaCount) {
        return startServing(1, replicaCount);
    }

    static SimulatedGroup startServing(long seed, int replicaCount) {
        var group = new SimulatedGroup(seed, replicaCount, UnaryOperator.identity());
        group.commitCommands(5);
        group.waitUntilConverged();
        return group;
    }

    /** Lists a new, stopped node in the topology. */
    SimulatedNode addNode() {
        return simulation.addNode(new NodeId(Role.LOCK, simulation.getNodes().size()));
    }

    void startNode(SimulatedNode node) {
        NodeContext base = node.start();
        var context = new NodeContext(
                base.nodeId(),
                base.loop(),
                base.network(),
                base.topology(),
                diskDecorator.apply(base.disk()),
                base.random(),
                base.metrics(),
                base.slowNodes());
        services.put(
                node.getId(),
                new CheckedService(history, new RaftReplicaFactory(context, identity.worldInstanceId(), settings)));
    }

    void startNodeWithOverride(SimulatedNode node) {
        try {
            RaftReplicaFactory.overrideRejoin(node.getDisk(), identity.worldInstanceId(), Role.LOCK);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        startNode(node);
    }

    List<NodeId> getListedIds() {
        return simulation.getTopology().getNodes(Role.LOCK);
    }

    /** Returns the nodes in the topology. */
    List<SimulatedNode> getNodes() {
        return getListedIds().stream().map(simulation::getNode).toList();
    }

    /** Returns the nodes in the topology that are not retiring. */
    List<SimulatedNode> getTargetNodes() {
        return simulation.getTopology().getTargetNodes(Role.LOCK).stream()
                .map(simulation::getNode)
                .toList();
    }

    /** Does the last step of {@code cluster remove} for each node whose removal has committed. */
    void unlistRetiredNodes() {
        for (NodeId nodeId : getListedIds()) {
            if (getNodes().stream()
                    .anyMatch(node -> node.getMetrics().getValue("raft_retired", "replica", nodeId.toString()) == 1)) {
                simulation.getTopology().removeNode(nodeId);
            }
        }
    }

    /** Returns whether the replica of {@code node} runs and is in {@code state}. */
    boolean isInState(SimulatedNode node, Server.State state) {
        return node.isRunning() && getService(node).getReplica().getState() == state;
    }

    CheckedService getService(SimulatedNode node) {
        return services.get(node.getId());
    }

    /** Returns the running nodes that consider themselves the leader. */
    List<SimulatedNode> getLeaders() {
        return simulation.getNodes().stream()
                .filter(node -> services.containsKey(node.getId())
                        && node.isRunning()
                        && !node.isPaused()
                        && getService(node).getReplica().isLeader())
                .toList();
    }

    SimulatedNode waitForLeader() {
        simulation.waitUntil(() -> getLeaders().size() == 1, TIMEOUT);
        return getLeaders().getFirst();
    }

    List<SimulatedNode> getFollowers() {
        SimulatedNode leader = waitForLeader();
        return getNodes().stream().filter(node -> !node.equals(leader)).toList();
    }

    /** Commits one log entry per command. */
    void commitCommands(int commandCount) {
        for (int count = 0; count < commandCount; count++) {
            CheckedService leader = getService(waitForLeader());
            int appliedCount = leader.getAppliedCount();
            leader.proposeCommand(50);
            simulation.waitUntil(() -> leader.getAppliedCount() > appliedCount, TIMEOUT);
        }
    }

    void waitUntilConverged() {
        simulation.waitUntil(
                () -> getTargetNodes().stream().map(this::getService).allMatch(this::isConverged), TIMEOUT);
    }

    /** Returns the simulated time that {@code action} takes. */
    Duration measureDuration(Runnable action) {
        long startNanos = simulation.getNowNanos();
        action.run();
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }

    private boolean isConverged(CheckedService service) {
        return service.isServing()
                && service.getAppliedCount() == history.getSize()
                && service.getReplica()
                        .getMembers()
                        .equals(simulation.getTopology().getTargetNodes(Role.LOCK));
    }
}
