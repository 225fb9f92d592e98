package dev.wildhearth.simulator.view;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.PartStatus;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.transport.TransportLimits;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.JavaSdkDriver;
import dev.wildhearth.simulator.SdkDriver;
import dev.wildhearth.simulator.SdkDriver.PartState;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An observer and players of two gateways move stone among chests, blocks and their inventories, and toggle one block
 * in each of four areas. After each frame, the observer's current parts must show equal toggles and a constant total.
 */
final class PartialEditScenario implements AutoCloseable {
    enum FaultKind {
        BLOCKED_STORES(true),
        SLOW_STORE(false),
        PAUSED_STORE(false),
        CRASHED_STORE(false),
        RECONNECTION(false),
        CRASHED_GATEWAY(true),
        CONGESTED_SOCKET(false);

        final boolean alwaysCausesStaleParts;

        FaultKind(boolean alwaysCausesStaleParts) {
            this.alwaysCausesStaleParts = alwaysCausesStaleParts;
        }
    }

    static final class FrameCounts {
        int staleCount;

        /** The frames after which all observed parts were current. */
        int completeCount;
    }

    private static final int OBSERVER_ID = 1;
    private static final int AREA_SIDE_BLOCKS = AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;
    private static final int INITIAL_COUNT = 600;
    private static final List<Position> TOGGLES = Town.listCorners(250);
    private static final List<Position> STONE_BLOCKS = Town.listCorners(245);

    /** Those of the town share their chunks with the blocks. */
    private static final List<Position> CHESTS = Stream.concat(
                    Town.CHESTS.stream(),
                    IntStream.range(0, 4).mapToObj(index -> Actions.createPosition(index * AREA_SIDE_BLOCKS, 240, 0)))
            .toList();

    final TestCluster cluster;

    private final Random random;
    private final PlayerTransport observerHost;
    private final List<PlayerClient> neighbors;
    private SdkDriver observer;
    private FrameCounts counts = new FrameCounts();
    private int pendingEditCount;
    private int offsetChunks;

    PartialEditScenario(int seed) {
        random = new Random(seed);
        cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new);
        cluster.simulation.getNetwork().setDelay(Duration.ofNanos(100_000), Duration.ofMillis(1 + random.nextInt(5)));
        observerHost = new PlayerTransport(cluster.servers.startClientHost(), false);
        neighbors = List.of(cluster.startClient(2, 0), cluster.startClient(3, 1));
        PlayerClient builder = neighbors.getFirst();
        CHESTS.forEach(chest -> cluster.saveEdit(builder, Town.installChest(chest, INITIAL_COUNT, 0)));
        cluster.saveEdit(builder, Actions.grantItemsToPlayer(OBSERVER_ID, List.of(createStone(INITIAL_COUNT)), 0, 0));
        for (PlayerClient neighbor : neighbors) {
            neighbor.getSdk().moveTo(TOGGLES.getFirst());
            Town.CHESTS.forEach(neighbor.getSdk()::openContainer);
        }
    }

    void startObserver(SdkDriver.Factory sdk) {
        Transport transport = random.nextBoolean() ? new SmallFrameTransport(observerHost) : observerHost;
        observer = sdk.startClient(observerHost, transport, PlayerTransport.createToken(OBSERVER_ID), _ -> checkView());
        observer.setViewRadius(1);
        cluster.runMillis(500);
        observer.moveTo(TOGGLES.getFirst());
        CHESTS.forEach(observer::openContainer);
        waitUntilAllPartsAreCurrent();
    }

    /** Returns a Java SDK whose history the cluster's invariants cover. */
    SdkDriver.Factory createRecordedJavaSdk() {
        return (host, transport, token, onFrame) -> new JavaSdkDriver(
                host,
                transport,
                token,
                onFrame,
                view -> cluster.createRecorders(OBSERVER_ID, view, TOGGLES.getFirst()));
    }

    List<FaultKind> shuffleFaultKinds() {
        var kinds = new ArrayList<>(List.of(FaultKind.values()));
        Collections.shuffle(kinds, random);
        return kinds;
    }

    /** Runs until {@code completeCount} frames have had all parts, or for 30 s. */
    FrameCounts runEditsWithoutFaults(int completeCount) {
        counts = new FrameCounts();
        for (int second = 0; second < 30 && counts.completeCount < completeCount; second++) {
            runEdits(1000);
        }
        return counts;
    }

    /** Opens chests while one store's updates are delayed, for less than the time after which a partition is stale. */
    FrameCounts runEditsWithShortDelays() {
        counts = new FrameCounts();
        List<NodeId> gatewayIds = cluster.servers.getNodeIds(Role.GATEWAY);
        for (int round = 0; round < 40; round++) {
            NodeId storeId = drawElement(cluster.servers.getNodeIds(Role.CHUNKSTORE));
            Position chest = drawElement(CHESTS);
            observer.closeContainer(chest);
            runEdits(100);
            Runnable reversal =
                    cluster.links.blockOneWay(List.of(storeId), gatewayIds).reversal();
            runEdits(25);
            observer.openContainer(chest);
            runEdits(25);
            reversal.run();
            runEdits(50);
        }
        return counts;
    }

    /** The western toggles are two chunks from the observer and the eastern ones three, while the gateways are busy. */
    FrameCounts runEditsWithDistantParts() {
        observer.setViewRadius(4);
        observer.moveTo(Town.createPosition(-2 * BlockPosition.CHUNK_SIDE - 1, 250, -1));
        cluster.runMillis(1000);
        counts = new FrameCounts();
        List<ClusterNode> gateways = cluster.servers.getNodes(Role.GATEWAY);
        for (int round = 0; round < 400; round++) {
            if (random.nextInt(4) == 0) {
                var _ = drawElement(neighbors).getSdk().submitAsync(Town.changeAllChunks());
            }
            // The simulated keepalive checks once per period, and counts a peer that is paused then as silent
            // throughout.
            long periodMillis = TransportLimits.KEEPALIVE_PERIOD.toMillis();
            long nowMillis = Duration.ofNanos(cluster.simulation.getNowNanos()).toMillis();
            if (nowMillis % periodMillis + 24 < periodMillis) {
                gateways.forEach(ClusterNode::pauseProcess);
            }
            cluster.runMillis(24);
            gateways.forEach(ClusterNode::ensureRunning);
            cluster.runMillis(2);
        }
        return counts;
    }

    FrameCounts runEditsUnderFault(FaultKind kind) {
        waitUntilAllPartsAreCurrent();
        Runnable reversal = startFault(kind);
        counts = new FrameCounts();
        runEdits(500 + random.nextInt(700));
        reversal.run();
        runEdits(1000);
        waitUntilAllPartsAreCurrent();
        return counts;
    }

    void waitUntilAllPartsAreCurrent() {
        offsetChunks = 0;
        observer.moveTo(TOGGLES.getFirst());
        cluster.servers.waitUntil(
                () -> pendingEditCount == 0
                        && readItemParts().stream().allMatch(PartState::isCurrent)
                        && !observer.hasStaleParts(),
                () -> "parts are not current: parts=" + readItemParts() + " pendingEditCount=" + pendingEditCount);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private Runnable startFault(FaultKind kind) {
        var network = cluster.simulation.getNetwork();
        List<NodeId> gatewayIds = cluster.servers.getNodeIds(Role.GATEWAY);
        List<NodeId> storeIds = cluster.listInitialStores(
                TestCluster.toBlockPosition(drawElement(TOGGLES)).getChunkId());
        ClusterNode store = cluster.servers.getNode(drawElement(storeIds));
        NodeId hostId = observerHost.context().nodeId();
        return switch (kind) {
            case BLOCKED_STORES ->
                cluster.links.blockOneWay(storeIds, gatewayIds).reversal();
            case SLOW_STORE -> {
                network.setIngressDelay(store.getId(), Duration.ofMillis(20 + random.nextInt(200)));
                yield () -> network.setIngressDelay(store.getId(), Duration.ZERO);
            }
            case PAUSED_STORE -> {
                store.pauseProcess();
                yield store::ensureRunning;
            }
            case CRASHED_STORE -> {
                store.crashProcess();
                yield store::ensureRunning;
            }
            case RECONNECTION -> {
                network.resetConnections(hostId);
                yield () -> network.resetConnections(hostId);
            }
            case CRASHED_GATEWAY -> {
                List<ClusterNode> gateways = cluster.servers.getNodes(Role.GATEWAY);
                gateways.forEach(ClusterNode::crashProcess);
                yield () -> gateways.forEach(ClusterNode::ensureRunning);
            }
            case CONGESTED_SOCKET -> {
                cluster.servers.setSocketBacklog(hostId, 100 << 10);
                yield () -> cluster.servers.setSocketBacklog(hostId, 0);
            }
        };
    }

    private void runEdits(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 25) {
            for (PlayerClient neighbor : neighbors) {
                var _ = neighbor.getSdk().submitAsync(random.nextInt(3) == 0 ? Town.changeAllChunks() : drawTransfer());
            }
            actAsObserver();
            cluster.runMillis(25);
        }
    }

    private void actAsObserver() {
        Position chest = drawElement(CHESTS);
        switch (random.nextInt(24)) {
            case 0 -> submitOwnEdit(Actions.exchangeItems(chest, createStone(1), null));
            case 1 -> submitOwnEdit(Actions.placeBlock(drawElement(STONE_BLOCKS), NaturalBlocks.STONE));
            case 2 -> submitOwnEdit(Actions.breakBlock(drawElement(STONE_BLOCKS)));
            case 3 -> submitOwnEdit(Town.changeAllChunks());
            case 4 -> submitOwnEdit(drawTransfer());
            case 5 -> {
                observer.closeContainer(chest);
                observer.openContainer(chest);
            }
            case 6 -> observer.openContainer(chest);
            case 7 -> {
                // One chunk to the west, the eastern toggles are outside the view.
                offsetChunks = offsetChunks == 0 && random.nextBoolean() ? -1 : 0;
                observer.moveTo(Town.createPosition(offsetChunks * BlockPosition.CHUNK_SIDE - 1, 250, -1));
            }
            default -> {}
        }
    }

    private void submitOwnEdit(Action action) {
        pendingEditCount++;
        observer.submitEdit(action, _ -> pendingEditCount--);
    }

    private Action drawTransfer() {
        int sourceIndex = random.nextInt(CHESTS.size());
        Position target = CHESTS.get((sourceIndex + random.nextInt(1, CHESTS.size())) % CHESTS.size());
        return Actions.transferItems(CHESTS.get(sourceIndex), target, createStone(1));
    }

    private <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns the parts that can hold the stone, each with its count. */
    private List<PartState> readItemParts() {
        var parts = new ArrayList<>(List.of(observer.readInventory()));
        CHESTS.forEach(chest -> parts.add(observer.readContainer(chest)));
        STONE_BLOCKS.stream()
                .map(observer::readBlock)
                .forEach(block ->
                        parts.add(new PartState(block.status(), block.value() == NaturalBlocks.STONE ? 1 : 0)));
        return parts;
    }

    private void checkView() {
        List<PartState> toggles = TOGGLES.stream().map(observer::readBlock).toList();
        assertThat(toggles.stream().filter(PartState::isCurrent).distinct())
                .as("current toggles: toggles=%s", toggles)
                .hasSizeLessThan(2);
        List<PartState> parts = readItemParts();
        if (parts.stream().allMatch(PartState::isCurrent)) {
            counts.completeCount++;
            assertThat(parts.stream().mapToInt(PartState::value).sum())
                    .as("item total: parts=%s", parts)
                    .isEqualTo(INITIAL_COUNT * (CHESTS.size() + 1));
        }
        boolean hasStaleParts = observer.hasStaleParts();
        assertThat(hasStaleParts || parts.stream().noneMatch(part -> part.status() == PartStatus.STALE))
                .as("hasStaleParts: parts=%s", parts)
                .isTrue();
        counts.staleCount += hasStaleParts ? 1 : 0;
    }

    /** Requests the smallest frames, whichever SDK sends the {@code Hello}. */
    private record SmallFrameTransport(Transport transport) implements Transport {
        @Override
        public int getGatewayCount() {
            return transport.getGatewayCount();
        }

        @Override
        public Connection connect(int gatewayIndex, Handler handler) {
            Connection connection = transport.connect(gatewayIndex, handler);
            return new Connection() {
                @Override
                public void send(ClientFrame frame) {
                    ClientFrame.Builder changed = frame.toBuilder();
                    if (frame.hasHello()) {
                        changed.getHelloBuilder().setMaxFrameBytes(RequestLimits.MIN_SERVER_FRAME_LIMIT_BYTES);
                    }
                    connection.send(changed.build());
                }

                @Override
                public void close() {
                    connection.close();
                }
            };
        }
    }
}
