package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Actions;
import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which of the gateway and the worker keeps the batch interval. */
class MainGatewayTest {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(40);
    private static final int EDIT_PERIOD_MILLIS = 5;
    private static final int EDIT_COUNT = 400;
    private static final int INTERVAL_COUNT = EDIT_COUNT * EDIT_PERIOD_MILLIS / (int) BATCH_INTERVAL.toMillis();
    private static final Position POSITION = TestCluster.createChunkPosition(0, Town.BUILDING_HEIGHT);

    private int batchCount;
    private int messageCount;
    private long maxLatencyNanos;

    private final TestCluster cluster =
            new TestCluster(TestCluster.createSettings(BATCH_INTERVAL).withWorkerCount(1), CountingAssembly::new);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void mainGatewaySendsOneMessagePerBatchAndEditsWaitOnce() {
        measureEdits(logInPlayers(1));

        assertThat(messageCount).isCloseTo(INTERVAL_COUNT, within(2));
        assertThat(batchCount).isCloseTo(INTERVAL_COUNT, within(2));
        assertThat(maxLatencyNanos).isLessThan(BATCH_INTERVAL.toNanos() * 3 / 2);
    }

    @Test
    void workerKeepsIntervalAgainOnceGatewaysShareItsLoad() {
        List<PlayerClient> players = logInPlayers(2);
        measureEdits(players.subList(0, 1));

        measureEdits(players);

        assertThat(messageCount).isGreaterThan(4 * INTERVAL_COUNT);
        assertThat(batchCount).isCloseTo(INTERVAL_COUNT, within(2));
        assertThat(maxLatencyNanos).isLessThan(BATCH_INTERVAL.toNanos() * 3 / 2);
    }

    @Test
    void actionThatUsuallyWaitsForLeaseIsNotDelayedByGateway() {
        PlayerClient player = logInPlayers(1).getFirst();
        measureEdits(List.of(player));
        for (int chunkIndex = 1; chunkIndex <= 16; chunkIndex++) {
            cluster.saveEdit(
                    player, Town.installChest(TestCluster.createChunkPosition(chunkIndex, Town.BUILDING_HEIGHT), 1, 0));
        }

        messageCount = 0;
        for (int chunkIndex = 17; chunkIndex < 21; chunkIndex++) {
            player.getSdk()
                    .submit(
                            Town.installChest(TestCluster.createChunkPosition(chunkIndex, Town.BUILDING_HEIGHT), 1, 0),
                            _ -> {});
            cluster.runMillis(BATCH_INTERVAL.toMillis() / 4);
        }

        assertThat(messageCount).isEqualTo(4);
    }

    /** Logs in one player at each of {@code gatewayCount} gateways. */
    private List<PlayerClient> logInPlayers(int gatewayCount) {
        List<PlayerClient> players = IntStream.range(0, gatewayCount)
                .mapToObj(index -> cluster.startClient(index + 1, index))
                .toList();
        cluster.waitUntil(
                () -> players.stream().allMatch(player -> player.getSdk().isConnected()));
        return players;
    }

    private void measureEdits(List<PlayerClient> players) {
        submitEdits(players);
        batchCount = 0;
        messageCount = 0;
        maxLatencyNanos = 0;
        submitEdits(players);
    }

    private void submitEdits(List<PlayerClient> players) {
        for (int index = 0; index < EDIT_COUNT; index++) {
            long startNanos = cluster.simulation.getNowNanos();
            players.get(index % players.size())
                    .getSdk()
                    .submit(
                            Actions.triggerExplosion(List.of(POSITION), 1),
                            _ -> maxLatencyNanos =
                                    Math.max(maxLatencyNanos, cluster.simulation.getNowNanos() - startNanos));
            cluster.runMillis(EDIT_PERIOD_MILLIS);
        }
    }

    private Network countRequests(Network network) {
        return new Network() {
            @Override
            public ClusterVersion getClusterVersion() {
                return network.getClusterVersion();
            }

            @Override
            public void probePort(NodeId peer, Consumer<Boolean> onResult) {
                network.probePort(peer, onResult);
            }

            @Override
            public <Q, R> void listen(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor) {
                network.listen(
                        protocol,
                        protocol.equals(EditProtocol.PROTOCOL)
                                ? acceptor.andThen(MainGatewayTest.this::countMessages)
                                : acceptor);
            }

            @Override
            public <Q, R> Connection<Q> connect(NodeId peer, Protocol<Q, R> protocol, ConnectionHandler<R> handler) {
                return network.connect(peer, protocol, handler);
            }
        };
    }

    private <Q> ConnectionHandler<Q> countMessages(ConnectionHandler<Q> handler) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(Q message) {
                messageCount += EditProtocol.Requests.PING.equals(message) ? 0 : 1;
                handler.onMessage(message);
            }

            @Override
            public void onClose() {
                handler.onClose();
            }
        };
    }

    private final class CountingAssembly extends ServerAssembly {
        CountingAssembly(NodeContext context, WorldSettings world) {
            super(Proxies.replaceDevices(context, countRequests(context.network()), context.disk()), world);
        }

        @Override
        protected WorkerClients createWorkerClients() {
            WorkerClients clients = super.createWorkerClients();
            return new WorkerClients(
                    clients.lockSessionFactory(),
                    clients.commitStreamFactory()
                            .andThen(stream ->
                                    Proxies.replaceVoidMethod(CommitStream.class, stream, "submitBatch", arguments -> {
                                        batchCount++;
                                        stream.submitBatch((Batch) arguments[0]);
                                    })),
                    clients.resourceReader(),
                    clients.machineIndex(),
                    clients.placement());
        }
    }
}
