package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Turns load reports into placement changes. It runs on the leader, does no I/O, and takes time as a parameter. */
public final class PlacementPlanner {
    public static final Duration PLAN_INTERVAL = Duration.ofMillis(250);

    /** After this, a new planner's rates are within 5% of the true ones. */
    private static final long WARM_UP_NANOS = Duration.ofSeconds(3).toNanos();

    /** A hot area has at least this fraction of all edits, so that a uniformly busy world has none. */
    private static final double MIN_HOT_AREA_FRACTION = 0.001;

    /** A group with this fraction of a busy worker's load keeps its worker, or it would overload each one in turn. */
    private static final double BUSY_GROUP_FRACTION = 0.5;

    private final PlacementSettings settings;
    private final LoadStatistics statistics;
    private final GroupTable groups;
    private final GroupMerger merger;
    private final GroupSplitter splitter;
    private final WorkerShares shares;
    private final HotGroupBalancer hotGroupBalancer;
    private final WorkerRegionPlanner regionPlanner;
    private final BacklogDetector backlogs;
    private final Duration splitDelay;
    private final long startNanos;
    private double hotAreaRate;

    /** Areas of the groups that were reported as busy since the last plan. */
    private final Set<AreaId> busyGroupAreas = new LinkedHashSet<>();

    /** Starts from the committed {@code overrides}, and undoes none before it has observed their load. */
    public PlacementPlanner(PlacementSettings settings, int sideChunks, List<AreaOverride> overrides, long nowNanos) {
        this.settings = settings;
        startNanos = nowNanos;
        splitDelay = settings.splitDelay();
        statistics = new LoadStatistics(splitDelay);
        groups = new GroupTable(overrides, nowNanos);
        merger = new GroupMerger(groups, statistics, settings.maxGroupEditsPerSecond());
        splitter = new GroupSplitter(groups, statistics, settings.maxGroupEditsPerSecond());
        shares = new WorkerShares(statistics, settings.busyWorkerEditsPerSecond());
        hotGroupBalancer = new HotGroupBalancer(groups, statistics, settings.busyWorkerEditsPerSecond());
        regionPlanner = new WorkerRegionPlanner(groups, sideChunks, nowNanos);
        backlogs = new BacklogDetector(statistics);
        hotAreaRate = settings.hotAreaEditsPerSecond();
    }

    public void recordLoad(NodeId worker, LoadReport report, long nowNanos) {
        statistics.workerRates().addCount(worker, report.editCount(), report.periodMillis(), nowNanos);
        for (LoadReport.AreaLoad load : report.areas()) {
            statistics.areaRates().addCount(load.areaId(), load.editCount(), report.periodMillis(), nowNanos);
            if (statistics.areaRates().getRate(load.areaId(), nowNanos) >= hotAreaRate && !groups.isFull()) {
                groups.setHot(load.areaId(), true);
            }
        }
        report.links().forEach(link -> merger.recordLink(link, report.periodMillis(), nowNanos));
        regionPlanner.recordLoad(report);
        backlogs.recordLoad(worker, report, nowNanos);
        shares.recordLoad(worker, report);
        recordBusyGroups(report);
    }

    /** Returns the next change, which the caller must propose before any later one. */
    public PlacementChange planChange(WorkerTable workerTable, long nowNanos) {
        if (workerTable.getLiveWorkers().isEmpty()) {
            return PlacementChange.EMPTY;
        }
        statistics.workerRates().removeIdleKeys(nowNanos);
        statistics.areaRates().removeIdleKeys(nowNanos);
        statistics.linkRates().removeIdleKeys(nowNanos);
        hotAreaRate = Math.max(
                settings.hotAreaEditsPerSecond(),
                MIN_HOT_AREA_FRACTION * statistics.workerRates().sumRates(workerTable.getLiveWorkers(), nowNanos));
        merger.mergeGroups(nowNanos);
        if (nowNanos - startNanos >= splitDelay.toNanos()) {
            splitter.splitGroups(nowNanos);
        }
        assignHotGroups(workerTable, nowNanos);
        if (nowNanos - startNanos < WARM_UP_NANOS) {
            return groups.takeChange(List.of());
        }
        clearHotFlags(nowNanos);
        hotGroupBalancer.moveHotGroups(workerTable, nowNanos);
        return groups.takeChange(shares.raiseShares(workerTable, nowNanos));
    }

    /** Returns the workers' next regions. {@code listedWorkers} are those of the cluster file. */
    public List<Region> planRegions(WorkerTable workerTable, List<NodeId> listedWorkers, long nowNanos) {
        return regionPlanner.planRegions(workerTable, listedWorkers, isBacklogShared(workerTable, nowNanos), nowNanos);
    }

    /** See {@link BacklogDetector#isBacklogShared}. */
    public boolean isBacklogShared(WorkerTable workerTable, long nowNanos) {
        return backlogs.isBacklogShared(workerTable.getLiveWorkers(), nowNanos);
    }

    /** Returns the share with which a new session starts. */
    public int getInitialShare(WorkerTable workerTable, int listedWorkerCount, long nowNanos) {
        return shares.getInitialShare(workerTable, listedWorkerCount, nowNanos);
    }

    List<AreaOverride> listOverrides() {
        return groups.listOverrides();
    }

    public RateTable<AreaId> getAreaRates() {
        return statistics.areaRates();
    }

    public Optional<NodeId> findOwner(AreaId area, WorkerTable workerTable) {
        return groups.findGroup(area)
                .flatMap(group -> group.findOwner(workerTable))
                .or(() -> workerTable.findOwner(AreaCurve.computeSlot(area)));
    }

    private void recordBusyGroups(LoadReport report) {
        double minEditCount = BUSY_GROUP_FRACTION * settings.busyWorkerEditsPerSecond() * report.periodMillis() / 1000;
        var editCounts = new HashMap<AreaGroup, Integer>();
        for (LoadReport.AreaLoad load : report.areas()) {
            Optional<AreaGroup> group = groups.findGroup(load.areaId());
            if (group.isPresent() && editCounts.merge(group.get(), load.editCount(), Integer::sum) >= minEditCount) {
                busyGroupAreas.add(load.areaId());
            }
        }
    }

    /** Assigns each hot or busy group to its owner, also after a failover, until it is cold for the split delay. */
    private void assignHotGroups(WorkerTable workerTable, long nowNanos) {
        busyGroupAreas.addAll(groups.getHotAreas());
        for (AreaId area : busyGroupAreas) {
            AreaGroup group = groups.getOrCreateGroup(area);
            group.lastHotNanos = nowNanos;
            groups.assignWorker(group, group.findOwner(workerTable));
        }
        busyGroupAreas.clear();
        for (AreaGroup group : groups.getAssignedGroups()) {
            boolean isCold = nowNanos - group.lastHotNanos > splitDelay.toNanos();
            groups.assignWorker(group, isCold ? Optional.empty() : group.findOwner(workerTable));
        }
    }

    private void clearHotFlags(long nowNanos) {
        for (AreaId area : groups.getHotAreas()) {
            if (statistics.areaRates().getRate(area, nowNanos) * 2 < hotAreaRate) {
                groups.setHot(area, false);
            }
        }
    }
}
