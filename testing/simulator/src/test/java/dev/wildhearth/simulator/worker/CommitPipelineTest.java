package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** When a worker closes a batch. Each {@link #startEdit} takes 50 ms of simulated time. */
class CommitPipelineTest {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(400);

    private int liveWorkerCount = 1;
    private boolean dropsAcceptances;

    /** The batches that the worker has submitted, and whose acceptance it has not received. */
    private int uncommittedBatchCount;

    private final TestCluster cluster =
            new TestCluster(TestCluster.createSettings(BATCH_INTERVAL).withWorkerCount(1), InterceptingAssembly::new);
    private final PlayerClient player = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void editOnLoadedChunkWaitsForTwoIntervalsWhilePreviousBatchIsUncommitted() {
        submitFirstBatch();

        var _ = startEdit(0);
        cluster.simulation.runFor(BATCH_INTERVAL);
        assertThat(uncommittedBatchCount).isEqualTo(1);

        cluster.simulation.runFor(BATCH_INTERVAL);
        assertThat(uncommittedBatchCount).isEqualTo(2);
    }

    @Test
    void delayedEditsCloseBatchesEarlyWithinBudget() {
        submitFirstBatch();

        for (int index = 1; index <= 5; index++) {
            var _ = startEdit(index);
        }
        assertThat(uncommittedBatchCount).isEqualTo(5);

        cluster.simulation.runFor(BATCH_INTERVAL.dividedBy(2));
        assertThat(uncommittedBatchCount).isEqualTo(6);
    }

    @Test
    void delayedEditClosesBatchEarlyUnlessEightAreUncommitted() {
        submitFirstBatch();

        for (int index = 1; index < 8; index++) {
            cluster.simulation.runFor(BATCH_INTERVAL);
            var _ = startEdit(index);
        }
        assertThat(uncommittedBatchCount).isEqualTo(8);

        var _ = startEdit(8);
        cluster.simulation.runFor(BATCH_INTERVAL);
        assertThat(uncommittedBatchCount).isEqualTo(8);

        cluster.simulation.runFor(BATCH_INTERVAL);
        assertThat(uncommittedBatchCount).isEqualTo(9);
    }

    @Test
    void intervalGrowsWithLiveWorkers() {
        liveWorkerCount = 9600;
        cluster.simulation.runFor(BATCH_INTERVAL.multipliedBy(2));
        cluster.waitUntilSaved(startEdit(1));
        submitFirstBatch();

        var _ = startEdit(0);
        cluster.runMillis(1000);
        assertThat(uncommittedBatchCount).as("after 1,100 of 1,200 ms").isEqualTo(1);

        cluster.runMillis(150);
        assertThat(uncommittedBatchCount).isEqualTo(2);
    }

    /** Loads chunk 0, and starts a batch interval. */
    private void submitFirstBatch() {
        cluster.simulation.runFor(BATCH_INTERVAL.multipliedBy(2));
        dropsAcceptances = true;
        var _ = startEdit(0);
        assertThat(uncommittedBatchCount).as("an idle worker adds no delay").isEqualTo(1);
    }

    /** The first edit on each chunk is delayed, because it waits for the lease. */
    private CompletableFuture<EditResult> startEdit(int chunkX) {
        var position = Actions.createPosition(chunkX * BlockPosition.CHUNK_SIDE, Town.BUILDING_HEIGHT, 0);
        return cluster.startEdit(player, Town.installChest(position, 1, 0));
    }

    private final class InterceptingAssembly extends ServerAssembly {
        InterceptingAssembly(NodeContext context, WorldSettings world) {
            super(context, world);
        }

        @Override
        protected WorkerClients createWorkerClients() {
            WorkerClients clients = super.createWorkerClients();
            return new WorkerClients(
                    clients.lockSessionFactory(),
                    clients.commitStreamFactory().compose(this::interceptAcceptances),
                    clients.resourceReader(),
                    clients.machineIndex(),
                    Proxies.replaceMethod(
                            PlacementView.class,
                            clients.placement(),
                            "getLiveWorkers",
                            _ -> Collections.nCopies(
                                    liveWorkerCount, getContext().nodeId())));
        }

        private CommitStream.Listener interceptAcceptances(CommitStream.Listener worker) {
            return Proxies.replaceVoidMethod(CommitStream.Listener.class, worker, "onBatchAccepted", arguments -> {
                if (dropsAcceptances) {
                    uncommittedBatchCount++;
                } else {
                    worker.onBatchAccepted((long) arguments[0]);
                }
            });
        }
    }
}
