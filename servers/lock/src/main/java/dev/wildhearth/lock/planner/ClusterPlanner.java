package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All planning of one leadership term. It shares no mutable state with the event loop, so it can run on another thread.
 * Its state runs ahead of the replicated one: the caller must propose every plan, once and in order.
 */
public final class ClusterPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterPlanner.class);
    private static final Duration REVOCATION_RETENTION = Duration.ofSeconds(5);

    /**
     * The events since the previous request, and the cluster at {@code nowNanos}.
     *
     * @param busiestAreaLimit the length of the lists in {@link Plan#busiestAreas}
     */
    public record Request(
            List<PlanInput> inputs,
            Map<AreaId, Integer> revocationCounts,
            List<WorkerSession> sessions,
            List<NodeId> listedWorkers,
            List<NodeId> listedGateways,
            Set<NodeId> slowNodes,
            int busiestAreaLimit,
            long nowNanos) {}

    /** {@code regions} are complete, whether or not they have changed. */
    public record Plan(
            PlacementChange change,
            Regions regions,
            int initialShare,
            boolean isBacklogShared,
            LockAdminProtocol.BusiestAreas busiestAreas) {}

    private final RateTable<AreaId> revocationRates = new RateTable<>(REVOCATION_RETENTION);
    private final PlacementPlanner placementPlanner;
    private final GatewayPlanner gatewayPlanner;
    private Regions regions;
    private Set<NodeId> slowNodes = Set.of();

    /** Starts from the committed {@code overrides} and {@code regions}. */
    public ClusterPlanner(
            PlacementSettings settings, int sideChunks, List<AreaOverride> overrides, Regions regions, long nowNanos) {
        this.regions = regions;
        placementPlanner = new PlacementPlanner(settings, sideChunks, overrides, nowNanos);
        gatewayPlanner = new GatewayPlanner(regions.gatewayPlan(), nodeId -> slowNodes.contains(nodeId), nowNanos);
    }

    public Plan createPlan(Request request) {
        long nowNanos = request.nowNanos();
        slowNodes = request.slowNodes();
        request.inputs().forEach(this::recordInput);
        request.revocationCounts().forEach((area, count) -> revocationRates.addCount(area, count, 0, nowNanos));
        revocationRates.removeIdleKeys(nowNanos);

        var workerTable = new WorkerTable(request.sessions(), regions.workerRegions());
        PlacementChange change = placementPlanner.planChange(workerTable, nowNanos);
        var newRegions = new Regions(
                placementPlanner.planRegions(workerTable, request.listedWorkers(), nowNanos),
                gatewayPlanner.planGateways(workerTable, request.listedGateways(), nowNanos));
        logChanges(newRegions);
        regions = newRegions;
        return new Plan(
                change,
                regions,
                placementPlanner.getInitialShare(
                        workerTable, request.listedWorkers().size(), nowNanos),
                placementPlanner.isBacklogShared(workerTable, nowNanos),
                new LockAdminProtocol.BusiestAreas(
                        listHighestRates(placementPlanner.getAreaRates(), workerTable, request),
                        listHighestRates(revocationRates, workerTable, request)));
    }

    /** Returns the overrides that the replicated table has once all plans are committed. */
    public List<AreaOverride> listOverrides() {
        return placementPlanner.listOverrides();
    }

    private void recordInput(PlanInput input) {
        switch (input) {
            case PlanInput.WorkerLoad load ->
                placementPlanner.recordLoad(load.sender(), load.report(), load.receiptNanos());
            case PlanInput.GatewayLoad load ->
                gatewayPlanner.recordReport(load.sender(), load.report(), load.receiptNanos());
            case PlanInput.GatewayDisconnection(NodeId gateway) -> gatewayPlanner.removeGateway(gateway);
        }
    }

    private List<LockAdminProtocol.AreaRate> listHighestRates(
            RateTable<AreaId> rates, WorkerTable workerTable, Request request) {
        if (request.busiestAreaLimit() == 0) {
            return List.of();
        }
        return rates.getHighestKeys(request.busiestAreaLimit(), request.nowNanos()).stream()
                .map(area -> new LockAdminProtocol.AreaRate(
                        area,
                        placementPlanner.findOwner(area, workerTable),
                        Math.round(rates.getRate(area, request.nowNanos()))))
                .toList();
    }

    private void logChanges(Regions newRegions) {
        GatewayPlan plan = newRegions.gatewayPlan();
        if (!newRegions.workerRegions().equals(regions.workerRegions())) {
            LOG.info(
                    "moving regions of workers: regionCount={}",
                    newRegions.workerRegions().size());
        }
        if (!plan.regions().equals(regions.gatewayPlan().regions())
                || !plan.crowds().equals(regions.gatewayPlan().crowds())) {
            LOG.info(
                    "moving regions of gateways: regionCount={} crowds={} playerCounts={}",
                    plan.regions().size(),
                    plan.crowds(),
                    gatewayPlanner.getPlayerCounts());
        }
    }
}
