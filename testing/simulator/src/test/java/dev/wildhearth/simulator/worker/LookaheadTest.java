package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A player walks along the x axis from the corner of an area of worker 0. */
class LookaheadTest {
    private final TestCluster cluster = new TestCluster();
    private final Position corner = cluster.findOwnedPosition(getWorkerId(0)).orElseThrow();
    private final PlayerClient player = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void editInNextChunkNeedsNoRead() {
        editAt(4);
        editAt(8);
        Fault outage =
                cluster.links.blockBothWays(List.of(getWorkerId(0)), cluster.servers.getNodeIds(Role.CHUNKSTORE));

        var edit = cluster.startEdit(player, changeBlock(20));

        assertThat(edit).isCompletedWithValueMatching(EditResult::isSaved);
        outage.reversal().run();
        cluster.assertInvariantsHold();
    }

    @Test
    void leavesChunkThatAnotherWorkerHasTaken() {
        PlayerClient other = cluster.logIn(2);
        editAt(4);
        editAt(8);
        cluster.saveEdit(other, cluster.routeToWorker(1, changeBlock(20)));
        long grantCount = cluster.servers.sumMetric("worker_lease_grants_total");

        editAt(12);

        assertThat(cluster.servers.sumMetric("worker_lease_grants_total")).isEqualTo(grantCount);
    }

    private void editAt(int offsetX) {
        player.getSdk().moveTo(createPosition(offsetX));
        cluster.saveEdit(player, changeBlock(offsetX));
        cluster.runMillis(200);
    }

    private Action changeBlock(int offsetX) {
        return Actions.triggerExplosion(List.of(createPosition(offsetX)), 1);
    }

    private Position createPosition(int offsetX) {
        return corner.toBuilder()
                .setX(corner.getX() + offsetX)
                .setZ(corner.getZ() + 8)
                .build();
    }
}
