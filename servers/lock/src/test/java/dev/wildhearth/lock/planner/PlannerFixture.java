package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a planner against Poisson traffic that is reported by the workers that its own changes select. */
final class PlannerFixture {
    final Map<AreaId, Double> areaRates = new LinkedHashMap<>();
    final Map<AreaPair, Double> linkRates = new LinkedHashMap<>();
    final Map<AreaId, AreaOverride> overrides = new LinkedHashMap<>();
    final Map<SessionId, WorkerSession> sessions = new LinkedHashMap<>();
    final Map<NodeId, Integer> queuedRequestCounts = new TreeMap<>();
    boolean areWorkersOverloaded;

    private final PlacementPlanner planner;
    private final RandomGenerator random = new SplittableRandom(1);
    final List<NodeId> listedWorkers = new ArrayList<>();
    List<Region> regions = List.of();
    private WorkerTable workerTable = new WorkerTable(List.of(), List.of());
    private long nowNanos;

    PlannerFixture(int workerCount, int sideChunks) {
        planner = new PlacementPlanner(PlacementSettings.DEFAULTS, sideChunks, List.of(), 0);
        IntStream.range(0, workerCount).forEach(this::addWorker);
        planRegions();
    }

    /** Ends the session of {@code worker}, without a plan. */
    void failWorker(NodeId worker) {
        sessions.values().removeIf(session -> session.worker().equals(worker));
        updateTable();
    }

    NodeId addWorker(int index) {
        var session = new WorkerSession(
                new SessionId(index + 1L),
                new NodeId(Role.WORKER, index),
                planner.getInitialShare(workerTable, listedWorkers.size(), nowNanos),
                false);
        sessions.put(session.sessionId(), session);
        if (!listedWorkers.contains(session.worker())) {
            listedWorkers.add(session.worker());
        }
        updateTable();
        return session.worker();
    }

    /** Adds traffic on 4x4 chunks, of which a fifth links its areas, and returns those areas. */
    List<AreaId> addSite(int chunkX, int chunkZ, double editsPerSecond) {
        List<AreaId> areas = IntStream.range(0, 4)
                .mapToObj(
                        corner -> AreaId.ofChunk(ResourceId.ofChunk(chunkX + corner % 2 * 3, chunkZ + corner / 2 * 3)))
                .distinct()
                .toList();
        areas.forEach(area -> areaRates.merge(area, editsPerSecond / areas.size(), Double::sum));
        areas.stream()
                .skip(1)
                .forEach(area -> linkRates.merge(
                        AreaPair.of(areas.getFirst(), area), editsPerSecond / 5 / (areas.size() - 1), Double::sum));
        return areas;
    }

    /** Adds homes with Zipf-distributed players, averaging 8 player edits and 2.5 machine steps per second. */
    void addHomes(int homeCount, int sideChunks) {
        double weightSum = IntStream.rangeClosed(1, homeCount)
                .mapToDouble(rank -> Math.pow(rank, -0.6))
                .sum();
        for (int rank = 1; rank <= homeCount; rank++) {
            addSite(
                    random.nextInt(sideChunks),
                    random.nextInt(sideChunks),
                    2.5 + 8 * homeCount * Math.pow(rank, -0.6) / weightSum);
        }
    }

    void runSeconds(int seconds) {
        for (int planIndex = 0; planIndex < seconds * 4; planIndex++) {
            nowNanos += PlacementPlanner.PLAN_INTERVAL.toNanos();
            if (planIndex % 2 == 0) {
                reportLoad();
            }
            PlacementChange change = planner.planChange(workerTable, nowNanos);
            change.removedOverrides().forEach(overrides::remove);
            change.overrides().forEach(override -> overrides.put(override.areaId(), override));
            change.shares()
                    .forEach(share -> sessions.computeIfPresent(
                            share.sessionId(), (_, session) -> session.withShare(share.share())));
            planRegions();
        }
    }

    NodeId getOwner(AreaId area) {
        AreaOverride override = overrides.get(area);
        return (override == null
                        ? workerTable.findOwner(AreaCurve.computeSlot(area))
                        : workerTable.findOwner(override.slot(), override.assignedWorker()))
                .orElseThrow();
    }

    Map<NodeId, Double> getWorkerRates() {
        Map<NodeId, Double> rates = new TreeMap<>();
        areaRates.forEach((area, rate) -> rates.merge(getOwner(area), rate, Double::sum));
        return rates;
    }

    /** Returns the rate of edits whose two areas have different owners. */
    double getCrossWorkerRate() {
        return linkRates.entrySet().stream()
                .filter(link -> !getOwner(link.getKey().first())
                        .equals(getOwner(link.getKey().second())))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    Map<AreaId, NodeId> getOwners() {
        return areaRates.keySet().stream().collect(Collectors.toMap(area -> area, this::getOwner));
    }

    /** Returns the areas whose owner is not that in {@code owners}. */
    List<AreaId> listMovedAreas(Map<AreaId, NodeId> owners) {
        return owners.keySet().stream()
                .filter(area -> !getOwner(area).equals(owners.get(area)))
                .toList();
    }

    private void planRegions() {
        regions = planner.planRegions(workerTable, listedWorkers, nowNanos);
        updateTable();
    }

    private void updateTable() {
        workerTable = new WorkerTable(List.copyOf(sessions.values()), regions);
    }

    private void reportLoad() {
        Map<NodeId, List<LoadReport.AreaLoad>> loads = areaRates.entrySet().stream()
                .map(area -> new LoadReport.AreaLoad(area.getKey(), drawEditCount(area.getValue())))
                .filter(load -> load.editCount() > 0)
                .collect(Collectors.groupingBy(load -> getOwner(load.areaId())));
        Map<NodeId, List<LoadReport.AreaLink>> links = linkRates.entrySet().stream()
                .map(link -> new LoadReport.AreaLink(
                        link.getKey().first(), link.getKey().second(), drawEditCount(link.getValue())))
                .filter(link -> link.editCount() > 0)
                .collect(Collectors.groupingBy(link -> getOwner(link.anchorArea())));
        for (NodeId worker : workerTable.getLiveWorkers()) {
            List<LoadReport.AreaLoad> workerLoads = loads.getOrDefault(worker, List.of());
            int editCount = workerLoads.stream()
                    .mapToInt(LoadReport.AreaLoad::editCount)
                    .sum();
            planner.recordLoad(
                    worker,
                    new LoadReport(
                            500,
                            editCount,
                            queuedRequestCounts.getOrDefault(worker, 0),
                            areWorkersOverloaded,
                            workerLoads,
                            links.getOrDefault(worker, List.of())),
                    nowNanos);
        }
    }

    private int drawEditCount(double editsPerSecond) {
        int editCount = 0;
        for (double arrival = random.nextExponential();
                arrival < editsPerSecond / 2;
                arrival += random.nextExponential()) {
            editCount++;
        }
        return editCount;
    }
}
