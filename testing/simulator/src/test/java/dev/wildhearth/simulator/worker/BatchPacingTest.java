package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Actions;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit waits for the worker's batch interval, and for no other. */
class BatchPacingTest {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(40);
    private static final int EDIT_PERIOD_MILLIS = 5;
    private static final int EDIT_COUNT = 400;
    private static final int INTERVAL_COUNT = EDIT_COUNT * EDIT_PERIOD_MILLIS / (int) BATCH_INTERVAL.toMillis();
    private static final Position POSITION = TestCluster.createChunkPosition(0, Town.BUILDING_HEIGHT);

    private int batchCount;
    private long maxLatencyNanos;

    private final TestCluster cluster =
            new TestCluster(TestCluster.createSettings(BATCH_INTERVAL).withWorkerCount(1), CountingAssembly::new);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void workerClosesOneBatchPerIntervalAndEditsWaitOnce(int gatewayCount) {
        measureEdits(logInPlayers(gatewayCount));

        assertThat(batchCount).isCloseTo(INTERVAL_COUNT, within(2));
        assertThat(maxLatencyNanos).isLessThan(BATCH_INTERVAL.toNanos() * 3 / 2);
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

    private final class CountingAssembly extends ServerAssembly {
        CountingAssembly(NodeContext context, WorldSettings world) {
            super(context, world);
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
