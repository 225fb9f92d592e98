package dev.wildhearth.commitlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Three simulated replicas on real consensus, with in-memory stores and a scripted lock service. */
final class LogCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final int PARTITION_COUNT = 12;
    static final WorldSettings WORLD = new WorldSettings(1, 1, 64, PARTITION_COUNT, 1, 0);
    static final CommitLogSettings SETTINGS = new CommitLogSettings(2 << 20, Duration.ofSeconds(20), 4);
    private static final ConsensusSettings CONSENSUS_SETTINGS =
            new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(1), 8192, 100, 2048);

    final Simulation simulation;
    final List<SimulatedNode> replicas = new ArrayList<>();
    final List<MemoryStore> stores = new ArrayList<>();
    final Set<SessionId> endedSessions = new HashSet<>();
    private final Map<NodeId, CommitLogServer> servers = new TreeMap<>();
    private final CommitLogSettings settings;
    private final GuardPolicy guardPolicy;
    private final LogAdminClient admin;
    private long lastToken = WORLD.getInitialCounter();
    private int workerCount;

    LogCluster(long seed, int storeCount) {
        this(seed, storeCount, SETTINGS, GuardPolicy.STRICT);
    }

    LogCluster(long seed, int storeCount, CommitLogSettings settings, GuardPolicy guardPolicy) {
        this.settings = settings;
        this.guardPolicy = guardPolicy;
        simulation = new Simulation(seed);
        for (int index = 0; index < 3; index++) {
            replicas.add(simulation.addNode(new NodeId(Role.COMMITLOG, index)));
        }
        for (int index = 0; index < storeCount; index++) {
            addStore();
        }
        PartitionMap initialMap = PartitionMap.createInitial(simulation.getTopology(), PARTITION_COUNT);
        stores.forEach(store -> store.createEmptyCopies(initialMap));
        for (SimulatedNode replica : replicas) {
            try {
                RaftReplicaFactory.bootstrapGroup(
                        replica.getDisk(),
                        WorldSettings.DEFAULTS.instanceId(),
                        simulation.getTopology().getNodes(Role.COMMITLOG));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            startReplica(replica);
        }
        admin = new LogAdminClient(simulation.addNode(new NodeId(Role.ADMIN, 0)).start());
        waitForStatus(LogStatus::isFullyReplicated);
    }

    void startReplica(SimulatedNode replica) {
        NodeContext context = replica.start();
        var factory = new RaftReplicaFactory(context, WorldSettings.DEFAULTS.instanceId(), CONSENSUS_SETTINGS);
        servers.put(
                replica.getId(),
                new CommitLogServer(context, WORLD, settings, factory, new SessionView(), guardPolicy));
    }

    MemoryStore addStore() {
        stores.add(new MemoryStore(simulation.addNode(new NodeId(Role.CHUNKSTORE, stores.size())), stores));
        stores.getLast().startProcess();
        return stores.getLast();
    }

    NodeContext startWorkerNode() {
        return simulation.addNode(new NodeId(Role.WORKER, workerCount++)).start();
    }

    FencingToken grantToken() {
        return new FencingToken(++lastToken);
    }

    SessionId openSession() {
        return SessionId.of(WORLD.generation(), grantToken().value() - WORLD.getInitialCounter());
    }

    SimulatedNode waitForLeader() {
        Predicate<SimulatedNode> isLeader =
                replica -> isActive(replica) && getServer(replica).isLeader();
        waitUntil(() -> replicas.stream().anyMatch(isLeader));
        return replicas.stream().filter(isLeader).findFirst().orElseThrow();
    }

    void waitForReplicas() {
        waitUntil(() -> replicas.stream().allMatch(replica -> getServer(replica).getState() == Server.State.SERVING));
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.waitUntil(condition, TIMEOUT);
    }

    LogStatus fetchStatus() {
        List<LogStatus> answers = new ArrayList<>();
        admin.fetchStatus(answers::add);
        waitUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    LogStatus waitForStatus(Predicate<LogStatus> condition) {
        long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
        LogStatus status = fetchStatus();
        while (!condition.test(status)) {
            assertThat(simulation.getNowNanos())
                    .as("seed=%s status=%s", simulation.getSeed(), status)
                    .isLessThan(deadlineNanos);
            simulation.runFor(Duration.ofMillis(100));
            status = fetchStatus();
        }
        return status;
    }

    long appendMarker() {
        List<Long> answers = new ArrayList<>();
        admin.appendMarker(answers::add);
        waitUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    /** Waits until no move is in progress and all serving stores have flushed the whole log. */
    LogStatus waitForConvergence() {
        return waitForStatus(status -> status.isFullyReplicated()
                && status.retainedBytes() == 0
                && status.partitionMap().assignments().stream()
                        .allMatch(assignment -> assignment.move().isEmpty()));
    }

    /** Returns a partition's events, after checking that its serving stores agree on them. */
    List<MemoryStore.Event> readEvents(int partition) {
        List<List<MemoryStore.Event>> copies =
                waitForConvergence().partitionMap().assignments().get(partition).servingStores().stream()
                        .map(store -> stores.get(store.index()).getEvents(partition))
                        .toList();
        assertThat(copies).containsOnly(copies.getFirst());
        return copies.getFirst();
    }

    List<Long> readValues(int partition) {
        return readEvents(partition).stream().map(MemoryStore.Event::value).toList();
    }

    long sumMetric(String name) {
        return replicas.stream()
                .mapToLong(replica -> replica.getMetrics().getValue(name))
                .sum();
    }

    static boolean isActive(SimulatedNode node) {
        return node.isRunning() && !node.isPaused();
    }

    /** Returns a batch whose {@code byteCount} bytes of deltas start with {@code value}. */
    static Batch createBatch(Batch.Guard guard, long value, int byteCount, int... partitions) {
        byte[] deltas = ByteBuffer.allocate(byteCount).putLong(value).array();
        return new Batch(
                0,
                List.of(guard),
                Arrays.stream(partitions)
                        .mapToObj(partition -> new Batch.PartitionDeltas(partition, deltas))
                        .toList());
    }

    private CommitLogServer getServer(SimulatedNode replica) {
        return requireNonNull(servers.get(replica.getId()));
    }

    private final class SessionView implements PlacementView {
        @Override
        public boolean hasSessionEnded(SessionId sessionId) {
            return endedSessions.contains(sessionId);
        }

        @Override
        public Optional<NodeId> findOwner(AreaId areaId) {
            return Optional.empty();
        }

        @Override
        public boolean isHot(AreaId areaId) {
            return false;
        }

        @Override
        public long getLeaderMessageCount() {
            return 0;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public List<NodeId> getLiveWorkers() {
            return List.of();
        }

        @Override
        public void addListener(Runnable listener) {}
    }
}
