package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    /** At the center of the world, where four regions meet. */
    private static final List<AreaId> TOWN = IntStream.range(0, 4)
            .mapToObj(corner -> AreaId.ofChunk(ResourceId.ofChunk(127 + corner % 2, 127 + corner / 2)))
            .toList();

    private final LockCluster cluster = new LockCluster(1, 3, 8);

    @Test
    void mergesTownAndKeepsItTogetherAcrossLeaderAndWorkerFailures() {
        assertThat(getTownOwners(cluster.placement)).hasSizeGreaterThan(1);
        var report = new LoadReport(
                500,
                200,
                0,
                false,
                TOWN.stream().map(area -> new LoadReport.AreaLoad(area, 50)).toList(),
                TOWN.stream()
                        .skip(1)
                        .map(area -> new LoadReport.AreaLink(TOWN.getFirst(), area, 10))
                        .toList());
        cluster.workers.forEach(worker -> cluster.getNode(worker)
                .getContext()
                .loop()
                .scheduleRepeating(Duration.ofMillis(500), () -> worker.session.reportLoad(report)));

        assertThat(cluster.waitUntil(() -> getTownOwners(cluster.placement).size() == 1
                        && TOWN.stream().allMatch(cluster.placement::isHot)))
                .isLessThan(Duration.ofSeconds(1));
        NodeId firstOwner = getTownOwners(cluster.placement).getFirst();

        cluster.awaitLeader().crash();
        var lateSubscriber = new PlacementClient(
                cluster.simulation.addNode(new NodeId(Role.COMMITLOG, 0)).start());
        assertTownStaysOn(firstOwner);

        cluster.simulation.getNode(firstOwner).pause();
        cluster.waitUntil(() -> !cluster.placement.getLiveWorkers().contains(firstOwner));
        NodeId secondOwner = getTownOwners(cluster.placement).getFirst();
        cluster.runMillis(1000);
        cluster.simulation.getNode(firstOwner).resume();
        assertTownStaysOn(secondOwner);
        assertThat(getTownOwners(lateSubscriber)).containsExactly(secondOwner).doesNotContain(firstOwner);
    }

    @Test
    void subscriberThatMissedManyVersionsReceivesCompletePlacement() {
        SimulatedNode node = cluster.simulation.addNode(new NodeId(Role.GATEWAY, 1));
        var subscriber = new PlacementClient(node.start());
        for (int step = 0; step < 200; step++) {
            var link = new LoadReport.AreaLink(new AreaId(step), new AreaId(step + 200), 5);
            cluster.workers.getFirst().session.reportLoad(new LoadReport(500, 5, 0, false, List.of(), List.of(link)));
            cluster.runMillis(500);
            if (step == 10) {
                cluster.simulation.getNetwork().isolateNode(node.getId());
            }
        }

        cluster.simulation.getNetwork().heal();

        List<AreaId> areas = LongStream.range(0, 400).mapToObj(AreaId::new).toList();
        BooleanSupplier isCurrent = () ->
                areas.stream().allMatch(area -> subscriber.findOwner(area).equals(cluster.placement.findOwner(area)));
        assertThat(isCurrent.getAsBoolean()).isFalse();
        assertThat(cluster.waitUntil(isCurrent)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void reportsSlotsOfMovedAreasAndFewOthers() {
        SimulatedNode referenceNode = cluster.simulation.addNode(new NodeId(Role.GATEWAY, 1));
        List<AreaId> areas = LongStream.range(0, 1024).mapToObj(AreaId::new).toList();
        NavigableMap<Integer, AreaId> areasBySlot = new TreeMap<>();
        areas.forEach(area -> areasBySlot.put(AreaCurve.computeSlot(area), area));
        cluster.runMillis(1000);
        var owners = new HashMap<AreaId, Optional<NodeId>>();
        Consumer<AreaId> updateOwner = area -> owners.put(area, cluster.placement.findOwner(area));
        areas.forEach(updateOwner);
        cluster.placement.addListener(() -> {
            List<AreaId> reportedAreas = cluster.placement.getChangedSlots().stream()
                    .flatMap(range -> areasBySlot.subMap(range.start(), range.end()).values().stream())
                    .toList();
            assertThat(Set.copyOf(reportedAreas))
                    .hasSizeLessThan(areas.size() * 3 / 4)
                    .filteredOn(area -> cluster.placement.findOwner(area).equals(owners.get(area)))
                    .as("areas that have not moved")
                    .hasSizeLessThan(areas.size() / 4)
                    .filteredOn(area -> area.mortonCode() >= 400)
                    .as("of those, areas without a link")
                    .hasSizeLessThan(areas.size() / 100);
            reportedAreas.forEach(updateOwner);
        });
        List<LoadReport.AreaLink> links = LongStream.range(0, 200)
                .mapToObj(index -> new LoadReport.AreaLink(new AreaId(index), new AreaId(index + 200), 5))
                .toList();

        Consumer<List<LoadReport.AreaLoad>> reportLoad = loads -> {
            for (int step = 0; step < 60; step++) {
                cluster.workers.getFirst().session.reportLoad(new LoadReport(500, 5, 0, false, loads, links));
                cluster.runMillis(500);
            }
        };
        Runnable mergeAreas = () -> reportLoad.accept(List.of(new LoadReport.AreaLoad(TOWN.getFirst(), 500)));
        Runnable overloadWorker = () -> reportLoad.accept(areas.stream()
                .map(area -> new LoadReport.AreaLoad(area, area.mortonCode() > 900 ? 10 : 4))
                .toList());
        Runnable pauseTownOwner = () -> cluster.simulation
                .getNode(getTownOwners(cluster.placement).getFirst())
                .pause();
        Runnable resumeWorkers =
                () -> cluster.workers.forEach(worker -> cluster.getNode(worker).resume());

        for (Runnable change : List.of(mergeAreas, overloadWorker, pauseTownOwner, resumeWorkers)) {
            var previousOwners = new HashMap<>(owners);
            change.run();
            cluster.runMillis(10_000);
            var reference = new PlacementClient(referenceNode.start());
            cluster.waitUntil(() -> !reference.getLiveWorkers().isEmpty());

            assertThat(owners.equals(previousOwners)).isFalse();
            assertThat(areas).allMatch(area -> reference.findOwner(area).equals(owners.get(area)));
            referenceNode.crash();
        }
    }

    private void assertTownStaysOn(NodeId owner) {
        assertThat(cluster.simulation.runUntil(
                        () -> !getTownOwners(cluster.placement).equals(List.of(owner)), Duration.ofSeconds(40)))
                .as("the town moved")
                .isFalse();
    }

    private static List<NodeId> getTownOwners(PlacementView view) {
        return TOWN.stream()
                .map(area -> view.findOwner(area).orElseThrow())
                .distinct()
                .toList();
    }
}
