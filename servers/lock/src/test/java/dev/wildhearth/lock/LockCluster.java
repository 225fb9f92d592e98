package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Simulated lock replicas on real consensus, with workers, a placement subscriber and an administration client. */
final class LockCluster {
    /** Has the areas with the Morton codes from 0 to 1,023. */
    private static final WorldSettings WORLD = new WorldSettings(1, 1, 256, 256, 0, 0);

    static final Duration TIMEOUT = Duration.ofSeconds(20);
    static final LockSettings SETTINGS = LockSettings.DEFAULTS.withJournalBytes(64 << 20);
    private static final ConsensusSettings CONSENSUS =
            new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(1), 512 << 10, 100, 16 << 10);

    final Simulation simulation;
    final List<SimulatedNode> replicas = new ArrayList<>();
    final List<RecordingWorker> workers = new ArrayList<>();
    final PlacementClient placement;
    final LockAdminClient admin;
    final PlannerDelay plannerDelay = new PlannerDelay();
    private final Map<NodeId, LockServer> servers = new HashMap<>();
    private final WorldSettings world;
    private final LockSettings settings;

    LockCluster(long seed, int replicaCount, int workerCount) {
        this(seed, replicaCount, workerCount, WORLD, SETTINGS);
    }

    LockCluster(long seed, int replicaCount, int workerCount, WorldSettings world, LockSettings settings) {
        this.world = world;
        this.settings = settings;
        simulation = new Simulation(seed);
        List<NodeId> members = IntStream.range(0, replicaCount)
                .mapToObj(index -> new NodeId(Role.LOCK, index))
                .toList();
        members.forEach(member -> replicas.add(simulation.addNode(member)));
        for (SimulatedNode replica : replicas) {
            try {
                RaftReplicaFactory.bootstrapGroup(replica.getDisk(), world.instanceId(), members);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            startReplica(replica);
        }
        placement = new PlacementClient(
                simulation.addNode(new NodeId(Role.GATEWAY, 0)).start());
        admin = new LockAdminClient(
                simulation.addNode(new NodeId(Role.ADMIN, 0)).start());
        for (int index = 0; index < workerCount; index++) {
            workers.add(new RecordingWorker(
                    simulation.addNode(new NodeId(Role.WORKER, index)).start()));
        }
        waitUntil(() -> areSessionsValid() && placement.getLiveWorkers().size() == workerCount && areReplicasServing());
    }

    void startReplica(SimulatedNode replica) {
        NodeContext context = plannerDelay.wrapContext(replica.start());
        servers.put(
                replica.getId(),
                new LockServer(
                        context, world, settings, new RaftReplicaFactory(context, world.instanceId(), CONSENSUS)));
    }

    boolean areReplicasServing() {
        return servers.values().stream().allMatch(server -> server.getState() == Server.State.SERVING);
    }

    boolean areSessionsValid() {
        return workers.stream().allMatch(worker -> worker.session.isValid());
    }

    SimulatedNode getNode(RecordingWorker worker) {
        return simulation.getNode(worker.nodeId);
    }

    SimulatedNode awaitLeader() {
        waitUntil(() -> findLeader().isPresent());
        return findLeader().orElseThrow();
    }

    List<SimulatedNode> getFollowers() {
        SimulatedNode leader = awaitLeader();
        return replicas.stream().filter(replica -> !replica.equals(leader)).toList();
    }

    FencingToken acquireLease(RecordingWorker worker, ResourceId resourceId) {
        worker.acquireLease(resourceId);
        return awaitLease(worker, resourceId);
    }

    FencingToken awaitLease(RecordingWorker worker, ResourceId resourceId) {
        waitUntil(() -> worker.leases.containsKey(resourceId));
        return requireNonNull(worker.leases.get(resourceId));
    }

    <T extends @Nullable Object> T awaitResult(CompletableFuture<T> result) {
        waitUntil(result::isDone);
        return result.join();
    }

    List<LeaseJournalEntry> readJournal(SimulatedNode replica) {
        var entries = new ArrayList<LeaseJournalEntry>();
        awaitResult(admin.readJournal(replica.getId(), entries::add));
        return entries;
    }

    /** Asserts that the leader's planner and the replicated table have the same overrides, and returns them. */
    List<AreaOverride> assertPlannerMatchesReplicatedState() {
        var result = new CompletableFuture<List<AreaOverride>>();
        requireNonNull(servers.get(awaitLeader().getId())).requestOverrides((planned, replicated) -> {
            assertThat(planned).containsExactlyInAnyOrderElementsOf(replicated);
            result.complete(replicated);
        });
        return awaitResult(result);
    }

    long sumMetric(String name) {
        return replicas.stream()
                .mapToLong(replica -> replica.getMetrics().getValue(name))
                .sum();
    }

    void runMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    /** Returns the simulated time that elapsed. */
    Duration waitUntil(BooleanSupplier condition) {
        long startNanos = simulation.getNowNanos();
        simulation.waitUntil(condition, TIMEOUT);
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }

    private Optional<SimulatedNode> findLeader() {
        return replicas.stream()
                .filter(replica -> replica.isRunning() && !replica.isPaused())
                .filter(replica -> requireNonNull(servers.get(replica.getId())).isLeader())
                .findFirst();
    }
}
