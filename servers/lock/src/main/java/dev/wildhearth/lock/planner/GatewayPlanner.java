package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Turns gateways' reports into a {@link GatewayPlan}. It runs on the leader, and takes time as a parameter. */
public final class GatewayPlanner {
    private static final double TOLERATED_FRACTION = 0.03;
    private static final long BALANCE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long REPORT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    /** A gateway that starts fills gradually only if the others have this many players each. */
    private static final int BUSY_GATEWAY_PLAYER_COUNT = 50;

    private record TimedReport(PlacementProtocol.GatewayReport report, long receiptNanos) {}

    private final long startNanos;
    private final NavigableMap<NodeId, TimedReport> reports = new TreeMap<>();
    private final GatewayShares shares;
    private final RegionMembers members;
    private final RegionBalancer balancer = new RegionBalancer(TOLERATED_FRACTION);
    private final Predicate<NodeId> isSlow;
    private List<Region> regions;
    private List<GatewayPlan.Crowd> crowds;
    private long nextBalanceNanos;

    /** Starts from the committed {@code plan}, whose gateways have one timeout to report. */
    public GatewayPlanner(GatewayPlan plan, Predicate<NodeId> isSlow, long nowNanos) {
        this.isSlow = isSlow;
        startNanos = nowNanos;
        shares = new GatewayShares(plan.shares(), isSlow, nowNanos);
        members = new RegionMembers(nowNanos);
        regions = plan.regions();
        crowds = plan.crowds();
    }

    public void recordReport(NodeId gateway, PlacementProtocol.GatewayReport report, long nowNanos) {
        reports.put(gateway, new TimedReport(report, nowNanos));
        long playerCount =
                getPlayerCounts().values().stream().mapToLong(count -> count).sum();
        boolean isBusy = playerCount >= (long) BUSY_GATEWAY_PLAYER_COUNT * reports.size();
        shares.recordState(
                gateway, CrowdPlanner.computeLoad(report, crowds), report, isBusy ? 0 : Shares.FULL, nowNanos);
    }

    public Map<NodeId, Integer> getPlayerCounts() {
        var playerCounts = new TreeMap<NodeId, Integer>();
        reports.forEach((gateway, timed) -> playerCounts.put(
                gateway, timed.report().fixedPlayerCount() + timed.report().movablePlayerCount()));
        return playerCounts;
    }

    /** Stops sending players to {@code gateway}, until it reports again. */
    public void removeGateway(NodeId gateway) {
        reports.remove(gateway);
        shares.retainGateways(other -> !other.equals(gateway));
    }

    /** Returns the next plan. {@code listedGateways} are those of the cluster file. */
    public GatewayPlan planGateways(WorkerTable workerTable, List<NodeId> listedGateways, long nowNanos) {
        reports.values().removeIf(report -> nowNanos - report.receiptNanos() > REPORT_TIMEOUT_NANOS);
        boolean hasAllReports = nowNanos - startNanos > REPORT_TIMEOUT_NANOS;
        if (hasAllReports) {
            shares.retainGateways(reports::containsKey);
        }
        if (regions.isEmpty()) {
            regions = divideWorkers(workerTable.getRegions(), listedGateways);
        } else if (hasAllReports && nowNanos >= nextBalanceNanos) {
            nextBalanceNanos = nowNanos + BALANCE_INTERVAL_NANOS;
            balanceGateways(workerTable, listedGateways, nowNanos);
        }
        return new GatewayPlan(regions, crowds, shares.planShares(nowNanos));
    }

    private void balanceGateways(WorkerTable workerTable, List<NodeId> listedGateways, long nowNanos) {
        List<NodeId> availableGateways =
                reports.keySet().stream().filter(isSlow.negate()).toList();
        Set<NodeId> memberGateways = members.updateMembers(availableGateways, listedGateways, regions, nowNanos);
        if (memberGateways.isEmpty()) {
            return;
        }
        var baseLoads = new TreeMap<NodeId, Double>();
        memberGateways.forEach(gateway -> baseLoads.put(gateway, 0.0));
        var playerCounts = new Long2DoubleOpenHashMap();
        reports.forEach((gateway, timedReport) -> {
            PlacementProtocol.GatewayReport report = timedReport.report();
            if (memberGateways.contains(gateway)) {
                baseLoads.put(gateway, (double) report.fixedPlayerCount());
            }
            for (long slot : report.sampledSlots()) {
                playerCounts.addTo(slot, (double) report.movablePlayerCount() / report.sampledSlots().length);
            }
        });
        crowds = CrowdPlanner.planCrowds(crowds, playerCounts, baseLoads);
        var loadsByKey = new Long2DoubleOpenHashMap(playerCounts.size());
        playerCounts
                .long2DoubleEntrySet()
                .fastForEach(entry -> loadsByKey.put(
                        workerTable.computeGatewayKey((int) entry.getLongKey()), entry.getDoubleValue()));
        var baseLoadsByIndex = new TreeMap<Integer, Double>();
        baseLoads.forEach((gateway, load) -> baseLoadsByIndex.put(gateway.index(), load));
        regions = balancer.balanceRegions(regions, loadsByKey, baseLoadsByIndex);
    }

    /** Gives each gateway an equal part of the workers' first regions. */
    private static List<Region> divideWorkers(List<Region> workerRegions, List<NodeId> gateways) {
        long[] keys = workerRegions.stream()
                .mapToLong(region -> WorkerTable.computeGatewayKey(region.nodeIndex(), 0))
                .sorted()
                .distinct()
                .toArray();
        int regionCount = Math.min(gateways.size(), keys.length);
        return IntStream.range(0, regionCount)
                .mapToObj(index -> new Region(
                        index == 0 ? 0 : keys[index * keys.length / regionCount],
                        gateways.get(index).index()))
                .toList();
    }
}
