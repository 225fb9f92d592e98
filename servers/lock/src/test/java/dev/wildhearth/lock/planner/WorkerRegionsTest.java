package dev.wildhearth.lock.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerRegionsTest {
    @ParameterizedTest
    @CsvSource({"12, 512, 2500, 512", "60, 6325, 2500, 700", "240, 6325, 5000, 6325"})
    void balancesUnevenLoadWithFewRegionsAndThenStaysStable(
            int workerCount, int sideChunks, int homeCount, int settledSideChunks) {
        var fixture = new PlannerFixture(workerCount, sideChunks);
        fixture.addHomes(homeCount, settledSideChunks);
        List<AreaId> town = fixture.addSite(settledSideChunks / 2 - 2, settledSideChunks / 2 - 2, 3200);
        fixture.runSeconds(70);

        Map<AreaId, NodeId> owners = fixture.getOwners();
        Map<NodeId, Double> rates = fixture.getWorkerRates();
        double meanRate = rates.values().stream().mapToDouble(rate -> rate).sum() / workerCount;
        assertThat(rates).hasSize(workerCount);
        assertThat(town.stream().map(fixture::getOwner).distinct()).hasSize(1);
        rates.remove(owners.get(town.getFirst()));
        // A worker with at most four areas has only one home, which cannot be divided.
        rates.keySet().removeIf(worker -> Collections.frequency(owners.values(), worker) <= 4);
        assertThat(rates.values()).allMatch(rate -> rate > 0.3 * meanRate && rate < 1.5 * meanRate);
        assertThat(fixture.regions).hasSizeLessThan(3 * workerCount);
        fixture.runSeconds(30);
        assertThat(fixture.listMovedAreas(owners)).hasSizeLessThan(owners.size() / 200);
    }

    @Test
    void keepsWalkOnOneWorkerForHundredsOfChunks() {
        var fixture = new PlannerFixture(60, 6325);

        long changeCount = IntStream.range(1, 6325)
                .filter(chunkX ->
                        !fixture.getOwner(getArea(chunkX, 3000)).equals(fixture.getOwner(getArea(chunkX - 1, 3000))))
                .count();

        assertThat(changeCount).isBetween(4L, 20L);
    }

    @Test
    void spreadsOnlyFailedWorkersRegionWithoutPlanAndDissolvesItLater() {
        PlannerFixture fixture = createBalancedFixture();
        Map<AreaId, NodeId> owners = fixture.getOwners();
        NodeId failedWorker = fixture.listedWorkers.get(7);

        fixture.failWorker(failedWorker);

        List<AreaId> movedAreas = fixture.listMovedAreas(owners);
        assertThat(movedAreas).allMatch(area -> failedWorker.equals(owners.get(area)));
        assertThat(movedAreas.stream().map(fixture::getOwner).distinct()).hasSizeGreaterThan(15);
        fixture.runSeconds(100);
        assertThat(fixture.regions).noneMatch(region -> region.nodeIndex() == failedWorker.index());
        assertThat(fixture.listMovedAreas(owners)).hasSizeLessThan(owners.size() / 10);
    }

    @Test
    void givesAddedWorkerRegionAndMovesLittleElse() {
        PlannerFixture fixture = createBalancedFixture();
        Map<AreaId, NodeId> owners = fixture.getOwners();

        NodeId addedWorker = fixture.addWorker(60);
        fixture.runSeconds(30);

        assertThat(fixture.getWorkerRates().get(addedWorker)).isGreaterThan(200);
        assertThat(fixture.listMovedAreas(owners)).hasSizeLessThan(owners.size() / 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 9, 20})
    void placesWorldWithFewerAreasThanWorkers(int sideChunks) {
        var fixture = new PlannerFixture(12, sideChunks);
        for (int chunkX = 0; chunkX < sideChunks; chunkX += AreaId.SIDE_CHUNKS) {
            fixture.areaRates.put(getArea(chunkX, 0), 60.0);
        }
        Map<AreaId, NodeId> owners = fixture.getOwners();

        fixture.runSeconds(60);

        assertThat(fixture.getWorkerRates()).hasSameSizeAs(fixture.areaRates);
        assertThat(fixture.listMovedAreas(owners)).isEmpty();
    }

    @Test
    void replacesHashedSlotOfReleasedGroup() {
        AreaId area = getArea(3000, 3000);
        var released = new AreaOverride(area, 1, 16_383, Optional.empty(), false);
        var planner = new PlacementPlanner(PlacementSettings.DEFAULTS, 6325, List.of(released), 0);
        var session = new WorkerSession(new SessionId(1), new NodeId(Role.WORKER, 0), Shares.FULL, false);

        PlacementChange change = planner.planChange(new WorkerTable(List.of(session), List.of()), 1);

        assertThat(change.overrides()).extracting(AreaOverride::slot).containsExactly(AreaCurve.computeSlot(area));
    }

    private static PlannerFixture createBalancedFixture() {
        var fixture = new PlannerFixture(60, 6325);
        fixture.addHomes(2500, 6325);
        fixture.runSeconds(40);
        return fixture;
    }

    private static AreaId getArea(int chunkX, int chunkZ) {
        return AreaId.ofChunk(ResourceId.ofChunk(chunkX, chunkZ));
    }
}
