package dev.wildhearth.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.upgrade.VersionService;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The production servers of all five roles on one {@link Simulation}. */
public final class SimulatedCluster {
    /** The simulated time within which a cluster without faults must reach any awaited state. */
    public static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Simulation simulation;
    private final SimulationSettings settings;
    private final BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory;
    private final Trace trace;
    private final FaultTimeline timeline = new FaultTimeline();
    private final List<GamePlugin> plugins = new ArrayList<>(List.of(new WildhearthPlugin(), new EscrowPlugin()));
    private @Nullable IntFunction<GamePlugin> versionedPlugin;
    private final NodeContext adminContext;

    /** Includes nodes that have been removed from the topology. */
    private final Map<NodeId, ClusterNode> nodes = new TreeMap<>();

    private final Map<NodeId, String> tracedStates = new HashMap<>();
    private CpuCosts cpuCosts = CpuCosts.FREE;
    private final Map<NodeId, Long> socketBacklogs = new HashMap<>();
    private final PartialEditChecker partialEditChecker = new PartialEditChecker(this::getClockMillis);
    private final VersionChecker versionChecker;
    private Consumer<NodeContext> startListener = _ -> {};
    private int clientHostCount;

    /** Creates stopped nodes with newly initialized disks. */
    public SimulatedCluster(
            Simulation simulation,
            SimulationSettings settings,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory) {
        this(simulation, settings, assemblyFactory, Release.CURRENT.maxClusterVersion());
    }

    /** Creates a cluster that has not finalized the versions above {@code clusterVersion}. */
    public SimulatedCluster(
            Simulation simulation,
            SimulationSettings settings,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory,
            int clusterVersion) {
        versionChecker = new VersionChecker(this, clusterVersion);
        simulation.setEncodingListener(versionChecker::checkEncoding);
        this.simulation = simulation;
        this.settings = settings;
        this.assemblyFactory = assemblyFactory;
        trace = new Trace(simulation);
        adminContext = startClientHost();
        for (Role role : Role.values()) {
            IntStream.range(0, settings.getNodeCount(role)).forEach(_ -> addNode(role));
        }
        bootstrapGroup(Role.LOCK, clusterVersion);
        bootstrapGroup(Role.COMMITLOG, clusterVersion);
    }

    public PartialEditChecker getPartialEditChecker() {
        return partialEditChecker;
    }

    /** Makes gateways see {@code queuedBytes} in their sockets to the clients of {@code hostId}. Frames are not delayed. */
    public void setSocketBacklog(NodeId hostId, long queuedBytes) {
        socketBacklogs.put(hostId, queuedBytes);
    }

    /** Applies to the workers that start from now on. */
    public void addPlugin(GamePlugin plugin) {
        plugins.add(plugin);
    }

    /** Like {@link #addPlugin}, for a plug-in that starts at version 0, and whose deployed versions are numbers. */
    public void setVersionedPlugin(IntFunction<GamePlugin> pluginFactory) {
        versionedPlugin = pluginFactory;
    }

    public void startNodes() {
        trace.logEvent(settings::toString);
        adminContext.loop().scheduleRepeating(POLL_INTERVAL.multipliedBy(5), this::traceStates);
        nodes.values().forEach(ClusterNode::ensureRunning);
        waitUntilServing();
    }

    /** Lists a new, stopped node in the topology. */
    public ClusterNode addNode(Role role) {
        var node = new ClusterNode(
                this, simulation.addNode(new NodeId(role, getCreatedIds(role).size())));
        node.getMachine().setCpuCosts(cpuCosts);
        versionChecker.recordAddition(node.getId(), List.copyOf(nodes.values()));
        nodes.put(node.getId(), node);
        return node;
    }

    /** Applies to every server, including those that are added later. Clients' work takes no time. */
    public void setCpuCosts(CpuCosts costs) {
        cpuCosts = costs;
        nodes.values().forEach(node -> node.getMachine().setCpuCosts(costs));
    }

    /** Starts a machine outside the cluster, for a player or an administrator. */
    public NodeContext startClientHost() {
        return simulation.addNode(new NodeId(Role.ADMIN, clientHostCount++)).start();
    }

    public ClusterNode getNode(NodeId nodeId) {
        return requireNonNull(nodes.get(nodeId));
    }

    /** Returns the topology's nodes of {@code role}. */
    public List<ClusterNode> getNodes(Role role) {
        return getNodeIds(role).stream().map(this::getNode).toList();
    }

    /** Returns the topology's nodes of all server roles. */
    public List<ClusterNode> getNodes() {
        return nodes.values().stream()
                .filter(node -> getNodeIds(node.getId().role()).contains(node.getId()))
                .toList();
    }

    public List<NodeId> getNodeIds(Role role) {
        return simulation.getTopology().getNodes(role);
    }

    /** Also returns the nodes of {@code role} that have been removed from the topology. */
    public List<NodeId> getCreatedIds(Role role) {
        return nodes.keySet().stream().filter(nodeId -> nodeId.role() == role).toList();
    }

    public long sumMetric(String name, String... labels) {
        return nodes.values().stream()
                .mapToLong(node -> node.getMachine().getMetrics().getValue(name, labels))
                .sum();
    }

    public void waitUntilServing() {
        waitUntil(
                () -> getNodes().stream().allMatch(ClusterNode::isServing),
                () -> "not every node serves: states=" + new TreeMap<>(tracedStates));
    }

    /** Waits until every partition has all its copies, on listed stores, and none is moving. */
    public void waitUntilReplicated() {
        var log = new LogAdminClient(adminContext);
        var lastStatus = new AtomicReference<@Nullable LogStatus>();
        EventLoop.Timer timer = adminContext
                .loop()
                .scheduleRepeating(POLL_INTERVAL.multipliedBy(5), () -> log.fetchStatus(lastStatus::set));
        waitUntil(
                () -> isReplicated(lastStatus.get()),
                () -> "partitions are not fully replicated: stops=%s status=%s"
                        .formatted(Optional.ofNullable(lastStatus.get()).map(LogStatus::describeStops), lastStatus));
        timer.cancel();
        log.close();
    }

    /** Runs until {@code condition} holds, and fails with {@code failureMessage} after {@link #LIVENESS_TIMEOUT}. */
    public void waitUntil(BooleanSupplier condition, Supplier<String> failureMessage) {
        long deadlineNanos = simulation.getNowNanos() + LIVENESS_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulation.getNowNanos() >= deadlineNanos) {
                throw new AssertionError("liveness: " + failureMessage.get());
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SimulationSettings getSettings() {
        return settings;
    }

    public Choices getChoices() {
        return new Choices(simulation.getRandom());
    }

    public Trace getTrace() {
        return trace;
    }

    public FaultTimeline getTimeline() {
        return timeline;
    }

    /** Returns the context of a machine that has no faults. */
    public NodeContext getAdminContext() {
        return adminContext;
    }

    /** Returns the true wall-clock time. */
    public long getClockMillis() {
        return adminContext.loop().getWallClockMillis();
    }

    VersionChecker getVersionChecker() {
        return versionChecker;
    }

    /** {@code listener} receives the context of each server process that starts from now on. */
    void setStartListener(Consumer<NodeContext> listener) {
        startListener = listener;
    }

    Server createServer(NodeContext context, RowStore rows) throws IOException {
        VersionService.startListening(context.network());
        startListener.accept(context);
        ServerAssembly assembly = assemblyFactory.apply(context, settings.world());
        return switch (context.nodeId().role()) {
            case LOCK -> assembly.createLockServer(settings.lock(), settings.consensus());
            case COMMITLOG -> assembly.createCommitLog(settings.commitLog(), settings.consensus());
            case CHUNKSTORE -> assembly.createChunkStore(settings.chunkStore(), rows);
            case WORKER -> createWorker(assembly);
            case GATEWAY -> {
                Gateway gateway = assembly.createGateway(settings.gateway(), PlayerTransport::parseToken);
                PlayerTransport.acceptPlayers(
                        assembly.getContext(), gateway, hostId -> socketBacklogs.getOrDefault(hostId, 0L));
                yield gateway;
            }
            case ADMIN -> throw new IllegalArgumentException("role has no server: nodeId=" + context.nodeId());
        };
    }

    private Server createWorker(ServerAssembly assembly) {
        IntFunction<GamePlugin> pluginFactory = versionedPlugin;
        if (pluginFactory == null) {
            return assembly.createWorker(settings.worker(), settings.lock(), new RuleRegistry(plugins));
        }
        IntFunction<RuleRegistry> rulesFactory = versionNumber ->
                new RuleRegistry(Stream.concat(plugins.stream(), Stream.of(pluginFactory.apply(versionNumber)))
                        .toList());
        return assembly.createWorker(
                settings.worker(),
                settings.lock(),
                rulesFactory.apply(0),
                version -> Optional.of(rulesFactory.apply(Integer.parseInt(version))));
    }

    private boolean isReplicated(@Nullable LogStatus status) {
        return status != null
                && status.isFullyReplicated()
                && status.partitionMap().assignments().stream()
                        .allMatch(assignment -> assignment.move().isEmpty()
                                && simulation
                                        .getTopology()
                                        .getTargetNodes(Role.CHUNKSTORE)
                                        .containsAll(assignment.servingStores()));
    }

    private void bootstrapGroup(Role role, int clusterVersion) {
        try {
            for (ClusterNode node : getNodes(role)) {
                RaftReplicaFactory.bootstrapGroup(
                        node.getMachine().getDisk(), settings.world().instanceId(), getNodeIds(role));
                new VersionFiles(node.getMachine().getDisk()).writeActiveVersion(clusterVersion);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void traceStates() {
        nodes.forEach((nodeId, node) -> {
            String state = node.describeState();
            if (!state.equals(tracedStates.put(nodeId, state))) {
                trace.logEvent(() -> nodeId + " is " + state);
            }
        });
    }
}
