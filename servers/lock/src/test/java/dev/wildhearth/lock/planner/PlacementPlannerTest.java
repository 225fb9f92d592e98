package dev.wildhearth.lock.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
    private final PlannerFixture fixture = new PlannerFixture(12, 6325);

    @Test
    void mergesHomesAndThenLeavesThemInPlace() {
        fixture.addHomes(2500, 512);
        fixture.runSeconds(40);
        double linkRate =
                fixture.linkRates.values().stream().mapToDouble(rate -> rate).sum();
        assertThat(fixture.getCrossWorkerRate()).isLessThan(linkRate / 200);

        Map<AreaId, NodeId> owners = fixture.getOwners();
        fixture.runSeconds(30);

        assertThat(fixture.listMovedAreas(owners)).hasSizeLessThan(owners.size() / 100);
    }

    @Test
    void movesFewAreasForScatteredDistantEdits() {
        fixture.addHomes(1000, 320);
        fixture.runSeconds(40);
        List<AreaId> areas = List.copyOf(fixture.areaRates.keySet());
        var random = new SplittableRandom(1);
        for (int count = 0; count < 10_000; count++) {
            fixture.linkRates.putIfAbsent(
                    AreaPair.of(areas.get(random.nextInt(areas.size())), areas.get(random.nextInt(areas.size()))),
                    0.02);
        }
        Map<AreaId, NodeId> owners = areas.stream().collect(Collectors.toMap(area -> area, fixture::getOwner));

        fixture.runSeconds(60);

        assertThat(areas)
                .filteredOn(area -> !fixture.getOwner(area).equals(owners.get(area)))
                .hasSizeLessThan(areas.size() / 10);
    }

    @Test
    void keepsWideNetworkOfMachinesOnOneWorker() {
        for (int index = 0; index < 256; index++) {
            fixture.addSite(6 + index % 16 * 8, 6 + index / 16 * 8, 30);
        }
        fixture.runSeconds(15);
        Set<NodeId> owners = fixture.getWorkerRates().keySet();
        assertThat(owners).hasSize(1);

        for (int second = 0; second < 60; second++) {
            fixture.runSeconds(1);
            assertThat(fixture.getWorkerRates()).containsOnlyKeys(owners);
        }
    }

    @Test
    void splitsGroupOnlyAfterSplitDelay() {
        List<AreaId> town = fixture.addSite(6, 6, 3200);
        fixture.runSeconds(40);
        fixture.areaRates.clear();
        fixture.linkRates.clear();

        fixture.runSeconds(25);
        assertThat(town.stream().map(fixture::getOwner).distinct()).hasSize(1);
        assertThat(fixture.overrides.values()).hasSize(4).noneMatch(AreaOverride::isHot);

        fixture.runSeconds(15);
        assertThat(fixture.overrides).isEmpty();
    }

    @Test
    void keepsMovingCrowdOnOneWorkerAndReleasesItsTrail() {
        Set<NodeId> owners = new HashSet<>();
        for (int chunkX = 6; chunkX < 200; chunkX++) {
            fixture.areaRates.clear();
            fixture.linkRates.clear();
            List<AreaId> crowd = fixture.addSite(chunkX, 6, 3200);
            fixture.runSeconds(1);
            crowd.forEach(area -> owners.add(fixture.getOwner(area)));
            fixture.runSeconds(3);
        }

        assertThat(owners).hasSize(1);
        assertThat(fixture.overrides).hasSizeLessThanOrEqualTo(8);
    }

    @Test
    void keepsCrowdTogetherInDenseSettlement() {
        fixture.addHomes(4000, 200);
        fixture.runSeconds(10);

        List<List<AreaId>> crowds = IntStream.range(0, 5)
                .mapToObj(index -> fixture.addSite(6 + 40 * index, 102, 3200))
                .toList();
        fixture.runSeconds(2);

        assertThat(crowds)
                .allSatisfy(crowd -> assertThat(
                                crowd.stream().map(fixture::getOwner).distinct())
                        .hasSize(1));
    }

    @Test
    void movesOtherAreasOffWorkerOfVeryHotGroup() {
        fixture.addHomes(2500, 6325);
        List<AreaId> town = fixture.addSite(6, 6, 9600);
        fixture.runSeconds(1);
        NodeId owner = fixture.getOwner(town.getFirst());
        assertThat(fixture.getWorkerRates().get(owner)).isGreaterThan(11_000);

        fixture.runSeconds(20);

        assertThat(fixture.areaRates.keySet())
                .filteredOn(area -> fixture.getOwner(area).equals(owner))
                .containsExactlyInAnyOrderElementsOf(town);
    }

    @Test
    void spreadsHotGroupsOverWorkers() {
        IntStream.range(0, 10).forEach(index -> fixture.addSite(6 + 80 * index, 6, 3200));

        fixture.runSeconds(20);

        assertThat(fixture.getWorkerRates().values()).hasSize(10).containsOnly(3200.0);
    }

    @Test
    void splitsGroupOverLoadCapAtWeakestLink() {
        List<AreaId> firstTown = fixture.addSite(6, 6, 5000);
        List<AreaId> secondTown = fixture.addSite(22, 6, 5000);
        fixture.linkRates.put(AreaPair.of(firstTown.getLast(), secondTown.getFirst()), 80.0);
        fixture.runSeconds(35);
        assertThat(fixture.getWorkerRates()).hasSize(1);

        fixture.addSite(6, 6, 10_000);
        fixture.addSite(22, 6, 10_000);
        fixture.runSeconds(10);

        assertThat(fixture.getWorkerRates().values()).containsExactly(15_000.0, 15_000.0);
    }

    @Test
    void keepsMachineChainWithTownThatExceedsLoadCap() {
        List<AreaId> town = fixture.addSite(6, 6, 32_000);
        AreaId chainAnchor = fixture.addSite(16, 0, 10).getFirst();
        fixture.linkRates.put(AreaPair.of(chainAnchor, town.getLast()), 10.0);
        fixture.runSeconds(35);

        for (int second = 0; second < 10; second++) {
            fixture.runSeconds(1);
            assertThat(fixture.getOwner(chainAnchor)).isEqualTo(fixture.getOwner(town.getLast()));
        }
    }

    @ParameterizedTest
    @CsvSource({"40000, false", "0, true"})
    void movesNoRegionWhileAllWorkersHaveBacklog(int queuedCount, boolean isOverloaded) {
        fixture.addHomes(2500, 6325);
        fixture.runSeconds(40);
        var regions = fixture.regions;
        fixture.listedWorkers.forEach(worker -> fixture.queuedRequestCounts.put(worker, queuedCount));
        fixture.areWorkersOverloaded = isOverloaded;

        // A full queue admits only as many requests as the worker runs.
        NodeId stalledWorker = fixture.listedWorkers.getFirst();
        fixture.areaRates.replaceAll((area, rate) -> fixture.getOwner(area).equals(stalledWorker) ? rate / 20 : rate);
        fixture.runSeconds(15);

        assertThat(fixture.regions).isEqualTo(regions);
    }

    @Test
    void givesLoadToAddedWorkerWhileOthersHaveBacklog() {
        fixture.addHomes(2500, 6325);
        fixture.listedWorkers.forEach(worker -> fixture.queuedRequestCounts.put(worker, 40_000));
        fixture.runSeconds(10);

        NodeId addedWorker = fixture.addWorker(12);
        fixture.runSeconds(10);
        assertThat(fixture.regions).anyMatch(region -> region.nodeIndex() == addedWorker.index());
        fixture.runSeconds(30);

        assertThat(fixture.getWorkerRates().get(addedWorker)).isGreaterThan(1000);
    }

    @Test
    void spreadsLoadOverLiveWorkersDuringRollingRestart() {
        fixture.addHomes(2500, 6325);
        fixture.runSeconds(10);

        for (int index = 0; index < 8; index++) {
            fixture.failWorker(new NodeId(Role.WORKER, index));
            fixture.addWorker(index);
            fixture.runSeconds(1);
        }

        double meanRate =
                fixture.areaRates.values().stream().mapToDouble(rate -> rate).sum() / 12;
        assertThat(fixture.getWorkerRates().values()).allMatch(rate -> rate < 1.6 * meanRate);
    }

    @Test
    void movesAreasToReturningWorkerOnlyAsFastAsItRunsTheirEdits() {
        fixture.addHomes(2500, 6325);
        fixture.runSeconds(10);
        fixture.failWorker(new NodeId(Role.WORKER, 5));
        fixture.runSeconds(5);
        NodeId worker = fixture.addWorker(5);

        var areaCounts = new ArrayList<Long>();
        for (int second = 0; second < 30; second++) {
            fixture.queuedRequestCounts.put(worker, second < 20 ? 90 : 0);
            areaCounts.add(fixture.areaRates.keySet().stream()
                    .filter(area -> fixture.getOwner(area).equals(worker))
                    .count());
            fixture.runSeconds(1);
        }

        long fairCount = fixture.areaRates.size() / 12;
        assertThat(areaCounts).startsWith(0L).isSorted();
        assertThat(areaCounts.get(19)).isBetween(fairCount / 8, fairCount / 2);
        assertThat(areaCounts.get(27)).isBetween(fairCount * 3 / 4, fairCount * 5 / 4);
    }
}
