package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.lock.planner.PlacementPlanner;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanningServiceTest {
    private static final long PLAN_MILLIS = PlacementPlanner.PLAN_INTERVAL.toMillis();

    private final LockCluster cluster = new LockCluster(1, 3, 2);

    @Test
    void discardsPlanOfEndedTermWhenTheSameReplicaLeadsAgain() {
        SimulatedNode leader = cluster.awaitLeader();
        cluster.plannerDelay.isEnabled = true;
        cluster.runMillis(2 * PLAN_MILLIS);
        reportHotArea(2);
        cluster.runMillis(20);

        // Completes the task in progress, so that the next one has the report.
        cluster.plannerDelay.isEnabled = false;
        cluster.runMillis(20);
        cluster.plannerDelay.isEnabled = true;
        cluster.runMillis(2 * PLAN_MILLIS);
        do {
            SimulatedNode currentLeader = cluster.awaitLeader();
            cluster.simulation.getNetwork().isolateNode(currentLeader.getId());
            cluster.runMillis(2000);
            cluster.simulation.getNetwork().heal();
            cluster.runMillis(2000);
        } while (!cluster.awaitLeader().equals(leader));
        cluster.plannerDelay.isEnabled = false;
        reportHotArea(3);
        cluster.runMillis(4 * PLAN_MILLIS);

        assertThat(cluster.assertPlannerMatchesReplicatedState())
                .extracting(AreaOverride::areaId)
                .contains(new AreaId(3))
                .doesNotContain(new AreaId(2));
    }

    @Test
    void grantsLeasesDuringPlanAndKeepsLatestReportsOfEachWorker() {
        cluster.plannerDelay.isEnabled = true;
        cluster.runMillis(2 * PLAN_MILLIS);
        IntStream.range(0, 10).forEach(this::reportHotArea);

        cluster.acquireLease(cluster.workers.getFirst(), ResourceId.ofPlayer(1));
        cluster.plannerDelay.isEnabled = false;
        cluster.runMillis(2 * PLAN_MILLIS);

        assertThat(cluster.assertPlannerMatchesReplicatedState())
                .extracting(override -> override.areaId().mortonCode())
                .containsExactlyInAnyOrder(6L, 7L, 8L, 9L);
    }

    @Test
    void answersConcurrentQueriesWithTheirOwnLimits() {
        IntStream.range(0, 3).forEach(this::reportHotArea);

        var shortResult = cluster.admin.listBusiestAreas(1);
        var longResult = cluster.admin.listBusiestAreas(5);

        assertThat(cluster.awaitResult(shortResult).hottest())
                .extracting(LockAdminProtocol.AreaRate::areaId)
                .containsExactly(new AreaId(2));
        assertThat(cluster.awaitResult(longResult).hottest()).hasSize(3);
    }

    private void reportHotArea(int mortonCode) {
        int editCount = 1000 * (1 + mortonCode);
        cluster.workers
                .getFirst()
                .session
                .reportLoad(new LoadReport(
                        500,
                        editCount,
                        0,
                        false,
                        List.of(new LoadReport.AreaLoad(new AreaId(mortonCode), editCount)),
                        List.of()));
    }
}
