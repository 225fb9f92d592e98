package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Divides the world equally among the workers at first, and then by the edits that they report. */
final class WorkerRegionPlanner {
    /** A move costs a handover for each lease, and may move players, whereas a worker has much spare capacity. */
    private static final double TOLERATED_FRACTION = 0.4;

    private static final int MAX_SAMPLES_PER_SIDE = 128;

    // A window of reports ends between these ages, once it has this many edits per worker.
    private static final long MIN_WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
    private static final int MIN_EDITS_PER_WORKER = 1000;

    private final GroupTable groups;
    private final int sideChunks;
    private final RegionMembers members;
    private final RegionBalancer balancer = new RegionBalancer(TOLERATED_FRACTION);

    // The edits of the current window: by slot, except for those of assigned groups.
    private final Long2DoubleOpenHashMap slotLoads = new Long2DoubleOpenHashMap();
    private final Map<NodeId, Double> assignedLoads = new HashMap<>();
    private long editCount;
    private long windowStartNanos;

    WorkerRegionPlanner(GroupTable groups, int sideChunks, long nowNanos) {
        this.groups = groups;
        this.sideChunks = sideChunks;
        members = new RegionMembers(nowNanos);
        windowStartNanos = nowNanos;
    }

    void recordLoad(LoadReport report) {
        for (LoadReport.AreaLoad load : report.areas()) {
            editCount += load.editCount();
            AreaGroup group = groups.findGroup(load.areaId()).orElse(null);
            if (group != null && group.assignedWorker.isPresent()) {
                assignedLoads.merge(group.assignedWorker.get(), (double) load.editCount(), Double::sum);
            } else {
                slotLoads.addTo(group == null ? AreaCurve.computeSlot(load.areaId()) : group.slot, load.editCount());
            }
        }
    }

    /** Moves no region while {@code isBacklogShared}, since gateways then hold back part of the load. */
    List<Region> planRegions(
            WorkerTable workerTable, List<NodeId> listedWorkers, boolean isBacklogShared, long nowNanos) {
        List<Region> regions = workerTable.getRegions();
        if (regions.isEmpty()) {
            return divideWorld(listedWorkers);
        }
        List<NodeId> liveWorkers = workerTable.getLiveWorkers();
        boolean hasEnoughEdits = editCount >= (long) MIN_EDITS_PER_WORKER * liveWorkers.size();
        if (liveWorkers.isEmpty()
                || nowNanos - windowStartNanos < (hasEnoughEdits ? MIN_WINDOW_NANOS : MAX_WINDOW_NANOS)) {
            return regions;
        }
        var baseLoads = new TreeMap<Integer, Double>();
        members.updateMembers(liveWorkers, listedWorkers, regions, nowNanos)
                .forEach(worker -> baseLoads.put(worker.index(), assignedLoads.getOrDefault(worker, 0.0)));
        List<Region> newRegions = isBacklogShared ? regions : balancer.balanceRegions(regions, slotLoads, baseLoads);
        slotLoads.clear();
        assignedLoads.clear();
        editCount = 0;
        windowStartNanos = nowNanos;
        return newRegions;
    }

    /** Returns regions of about equal size. Some workers get none if the world has fewer areas than there are workers. */
    private List<Region> divideWorld(List<NodeId> workers) {
        int sideAreas = Math.ceilDiv(sideChunks, AreaId.SIDE_CHUNKS);
        int sampleCount = Math.min(sideAreas, MAX_SAMPLES_PER_SIDE);
        IntUnaryOperator toChunkCoordinate = index -> index * sideAreas / sampleCount * AreaId.SIDE_CHUNKS;
        int[] slots = IntStream.range(0, sampleCount * sampleCount)
                .map(index -> AreaCurve.computeSlot(AreaId.ofChunk(ResourceId.ofChunk(
                        toChunkCoordinate.applyAsInt(index % sampleCount),
                        toChunkCoordinate.applyAsInt(index / sampleCount)))))
                .sorted()
                .distinct()
                .toArray();
        int regionCount = Math.min(workers.size(), slots.length);
        return IntStream.range(0, regionCount)
                .mapToObj(index -> new Region(
                        slots[index * slots.length / regionCount],
                        workers.get(index).index()))
                .toList();
    }
}
