package dev.wildhearth.simulator;

import static dev.wildhearth.simulator.cluster.SimulatedCluster.LIVENESS_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.LinkFaults;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A serving simulated cluster for scripted scenarios, whose history the checker can verify. */
public final class TestCluster implements AutoCloseable {
    public final Simulation simulation;
    public final SimulatedCluster servers;
    public final LinkFaults links;

    private final RunEvidence evidence;
    private final List<Runnable> finalViewRecorders = new ArrayList<>();
    private final PlacementView placement;
    private final List<PlayerClient> clients = new ArrayList<>();

    public TestCluster() {
        this(SimulationSettings.DEFAULTS);
    }

    public TestCluster(SimulationSettings settings) {
        this(settings, ServerAssembly::new);
    }

    public TestCluster(
            SimulationSettings settings, BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory) {
        this(new Simulation(1), settings, assemblyFactory);
    }

    public TestCluster(
            Simulation simulation,
            SimulationSettings settings,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory) {
        this(simulation, settings, assemblyFactory, Release.CURRENT.maxClusterVersion());
    }

    public TestCluster(
            Simulation simulation,
            SimulationSettings settings,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory,
            int clusterVersion) {
        this.simulation = simulation;
        servers = new SimulatedCluster(simulation, settings, assemblyFactory, clusterVersion);
        links = new LinkFaults(servers);
        evidence = new RunEvidence(servers);
        placement = new PlacementClient(servers.getAdminContext());
        servers.startNodes();
        servers.getNodeIds(Role.WORKER).forEach(this::waitUntilOwningAreas);
    }

    public static NodeId getWorkerId(int workerIndex) {
        return new NodeId(Role.WORKER, workerIndex);
    }

    public static Items createStone(int count) {
        return Actions.createItems(NaturalBlocks.STONE, count);
    }

    public static SimulationSettings createSettings(Duration idleLeaseTimeout, int maxQueuedRequests) {
        WorkerSettings defaults = SimulationSettings.DEFAULTS.worker();
        return SimulationSettings.DEFAULTS.withWorker(new WorkerSettings(
                defaults.partitionCheck(),
                defaults.execution(),
                defaults.batchInterval(),
                defaults.editDeadline(),
                idleLeaseTimeout,
                maxQueuedRequests,
                defaults.cacheBytes(),
                SimulationSettings.DEFAULTS.worker().limits()));
    }

    public static SimulationSettings createSettings(Duration batchInterval) {
        WorkerSettings defaults = SimulationSettings.DEFAULTS.worker();
        return SimulationSettings.DEFAULTS.withWorker(new WorkerSettings(
                defaults.partitionCheck(),
                defaults.execution(),
                batchInterval,
                defaults.editDeadline(),
                defaults.idleLeaseTimeout(),
                defaults.maxQueuedRequests(),
                defaults.cacheBytes(),
                defaults.limits()));
    }

    public static SimulationSettings createSettings(int workerCount, WorkerLimits limits) {
        WorkerSettings defaults = SimulationSettings.DEFAULTS.worker();
        return SimulationSettings.DEFAULTS
                .withWorkerCount(workerCount)
                .withWorker(new WorkerSettings(
                        defaults.partitionCheck(),
                        defaults.execution(),
                        defaults.batchInterval(),
                        defaults.editDeadline(),
                        defaults.idleLeaseTimeout(),
                        defaults.maxQueuedRequests(),
                        defaults.cacheBytes(),
                        limits));
    }

    /** Returns a position above the terrain in the {@code chunkIndex}-th chunk from the world's corner. */
    public static Position createChunkPosition(int chunkIndex, int y) {
        int sideChunks = SimulationSettings.WORLD_SIDE_CHUNKS;
        return Actions.createPosition(
                chunkIndex % sideChunks * BlockPosition.CHUNK_SIDE,
                y,
                chunkIndex / sideChunks * BlockPosition.CHUNK_SIDE);
    }

    public static BlockPosition toBlockPosition(Position position) {
        return new BlockPosition(position.getX(), position.getY(), position.getZ());
    }

    public void saveEdits(PlayerClient client, List<Action> actions) {
        actions.stream().map(client.getSdk()::submitAsync).toList().forEach(this::waitUntilSaved);
    }

    public EditResult runEdit(PlayerClient client, Action action) {
        return waitForResult(client.getSdk().submitAsync(action));
    }

    public LogStatus fetchLogStatus(ComparisonOperator operator) {
        var status = new CompletableFuture<LogStatus>();
        operator.getLog().fetchStatus(status::complete);
        waitUntil(status::isDone);
        return status.join();
    }

    /** Logs in through the first gateway. */
    public PlayerClient logIn(long playerId) {
        PlayerClient client = startClient(playerId, 0);
        waitUntil(client.getSdk()::isConnected);
        return client;
    }

    /** The client follows no redirect. */
    public PlayerClient startClient(long playerId, int gatewayIndex) {
        return startClient(playerId, gatewayIndex, false);
    }

    public PlayerClient startClient(long playerId, int gatewayIndex, boolean followsRedirects) {
        ClientSettings settings = ClientSettings.DEFAULTS
                .withViewRadiusChunks(1)
                .withInitialGatewayIndex(gatewayIndex)
                .withEditTimeout(LIVENESS_TIMEOUT);
        return startClient(playerId, settings, followsRedirects);
    }

    public PlayerClient startClient(long playerId, ClientSettings settings, ClientListener... listeners) {
        return startClient(playerId, settings, false, listeners);
    }

    private PlayerClient startClient(
            long playerId, ClientSettings settings, boolean followsRedirects, ClientListener... listeners) {
        clients.add(new PlayerClient(servers, evidence.getHistory(), playerId, settings, followsRedirects, listeners));
        return clients.getLast();
    }

    /**
     * Returns the listeners that include a client in {@link #verifyRun}, if {@link #startClient} has not started it. The
     * client must end the run at {@code finalPosition}.
     */
    public List<ClientListener> createRecorders(long playerId, WorldView view, Position finalPosition) {
        var recorder = evidence.getHistory().createListener(playerId, PlayerTransport.listPermissions(playerId));
        finalViewRecorders.add(() -> recorder.recordFinalView(finalPosition));
        return List.of(recorder, servers.getPartialEditChecker().createListener(playerId, view));
    }

    public ClusterNode findLeader(Role role) {
        List<ClusterNode> replicas = servers.getNodes(role);
        waitUntil(() -> replicas.stream().anyMatch(ClusterNode::isLeader));
        return replicas.stream().filter(ClusterNode::isLeader).findFirst().orElseThrow();
    }

    public ClusterNode getWorker(int workerIndex) {
        return servers.getNode(getWorkerId(workerIndex));
    }

    /** Returns the stores of a resource's partition, unless a copy has moved. */
    public List<NodeId> listInitialStores(ResourceId resourceId) {
        WorldSettings world = servers.getSettings().world();
        return PartitionMap.createInitial(simulation.getTopology(), world.partitionCount())
                .assignments()
                .get(world.getPartition(resourceId))
                .servingStores();
    }

    /** Returns a player id above 1 whose record has a copy outside {@code stores}. */
    public long findPlayerOnOtherStores(List<NodeId> stores) {
        return LongStream.range(2, 100)
                .filter(playerId -> !stores.containsAll(listInitialStores(ResourceId.ofPlayer(playerId))))
                .findFirst()
                .orElseThrow();
    }

    public NodeId findOwner(Position position) {
        return placement
                .findOwner(AreaId.ofChunk(new BlockPosition(position.getX(), 0, position.getZ()).getChunkId()))
                .orElse(null);
    }

    /** Returns a position above the terrain in an area that {@code workerId} owns. */
    public Optional<Position> findOwnedPosition(NodeId workerId) {
        int sideAreas = SimulationSettings.WORLD_SIDE_CHUNKS / AreaId.SIDE_CHUNKS;
        int areaSideBlocks = AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;
        return IntStream.range(0, sideAreas * sideAreas)
                .mapToObj(index -> Actions.createPosition(
                        index % sideAreas * areaSideBlocks, Town.BUILDING_HEIGHT, index / sideAreas * areaSideBlocks))
                .filter(position -> workerId.equals(findOwner(position)))
                .findFirst();
    }

    /** Changes the anchor of {@code action}, so that gateways send it to the given worker. */
    public Action routeToWorker(int workerIndex, Action action) {
        return new Action(
                action.actionId(),
                action.payload(),
                findOwnedPosition(getWorkerId(workerIndex)).orElseThrow(),
                action.expectedBlocks());
    }

    /** Submits {@code action}, and runs for long enough that it completes unless it must wait. */
    public CompletableFuture<EditResult> startEdit(PlayerClient client, Action action) {
        CompletableFuture<EditResult> result = client.getSdk().submitAsync(action);
        runMillis(50);
        return result;
    }

    public void saveEdit(PlayerClient client, Action action) {
        waitUntilSaved(client.getSdk().submitAsync(action));
    }

    public void waitUntilSaved(CompletableFuture<EditResult> result) {
        assertThat(waitForResult(result)).matches(EditResult::isSaved, "is saved");
    }

    public EditResult waitForResult(CompletableFuture<EditResult> result) {
        waitUntil(result::isDone);
        return result.join();
    }

    /** Returns the number of items that {@code viewer} sees in a container. */
    public int countItems(PlayerClient viewer, Position container) {
        viewer.getSdk().openContainer(container);
        waitUntil(() -> viewer.getView().getContainer(container).isPresent());
        runMillis(200);
        int itemCount = viewer.getView().getContainer(container).orElseThrow().stream()
                .mapToInt(Items::getCount)
                .sum();
        viewer.getSdk().closeContainer(container);
        return itemCount;
    }

    /** Steps the wall clocks of all servers. */
    public void stepWallClocks(Duration step) {
        servers.getNodes().forEach(node -> node.getMachine().getClock().stepWallClock(step));
    }

    public void restartAfterPowerLoss() {
        servers.getNodes().forEach(ClusterNode::losePower);
        servers.getNodes().forEach(ClusterNode::ensureRunning);
        servers.waitUntilServing();
        runMillis(3000);
    }

    public void waitUntilOwningAreas(NodeId workerId) {
        servers.waitUntil(
                () -> findOwnedPosition(workerId).isPresent(), () -> "worker owns no area: workerId=" + workerId);
    }

    public void waitUntil(BooleanSupplier condition) {
        simulation.waitUntil(condition, LIVENESS_TIMEOUT);
    }

    public void runMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    /** Returns the simulated time that {@code action} takes. */
    public Duration measureDuration(Runnable action) {
        long startNanos = simulation.getNowNanos();
        action.run();
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }

    /** Ends the run. Every fault must have been reversed. */
    public CheckResult verifyRun() {
        servers.waitUntilServing();
        servers.waitUntilReplicated();
        runMillis(3000);
        clients.stream().filter(client -> !client.isClosed()).forEach(PlayerClient::recordFinalView);
        finalViewRecorders.forEach(Runnable::run);
        return evidence.verifyRun();
    }

    public void assertInvariantsHold() {
        assertThat(verifyRun().violations()).isEmpty();
    }

    @Override
    public void close() {
        evidence.close();
    }
}
