package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.lock.planner.GatewayPlanner;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.lock.planner.PlacementPlanner;
import dev.wildhearth.lock.planner.RateTable;
import dev.wildhearth.lock.planner.Regions;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the placement planner and serves the {@link PlacementProtocol}, for one leadership term. */
final class PlacementService implements LockState.Observer {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);
    private static final Duration REVOCATION_RETENTION = Duration.ofSeconds(5);

    private final ReplicaContext context;
    private final PlacementPlanner planner;
    private final RateTable<AreaId> revocationRates = new RateTable<>(REVOCATION_RETENTION);
    private final Set<Connection<PlacementProtocol.Update>> subscribers = new LinkedHashSet<>();
    private final GatewayPlanner gatewayPlanner;
    /** The latest proposal, which can be ahead of the replicated state. */
    private Regions regions;

    private WorkerTable workerTable;

    PlacementService(ReplicaContext context) {
        this.context = context;
        PlacementTable table = context.state().placement;
        long nowNanos = context.getMonotonicNanos();
        regions = table.getRegions();
        workerTable = createWorkerTable();
        planner = new PlacementPlanner(
                context.settings().placement(), context.world().sideChunks(), table.getOverrides(), nowNanos);
        gatewayPlanner =
                new GatewayPlanner(regions.gatewayPlan(), context.node().slowNodes()::contains, nowNanos);
    }

    ConnectionHandler<PlacementProtocol.Request> acceptConnection(Connection<PlacementProtocol.Update> connection) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(PlacementProtocol.Request request) {
                switch (request) {
                    case PlacementProtocol.Subscribe subscribe -> {
                        subscribers.add(connection);
                        if (subscribe.knownVersion() > context.state().placement.getVersion()) {
                            context.reportLostState(subscribe.knownVersion());
                        }
                        context.state()
                                .placement
                                .getUpdatesAfter(subscribe.knownVersion())
                                .forEach(update -> connection.send(
                                        update.withRollout(context.state().getRollout())));
                    }
                    case PlacementProtocol.ActivatePlugins(long number, String version, String previousVersion) -> {
                        if (connection.getPeer().role() == Role.ADMIN) {
                            context.proposeCommand(new LockCommand.ActivatePlugins(number, version, previousVersion));
                        }
                    }
                    case PlacementProtocol.AcknowledgeRollout(long number, SessionId sessionId) ->
                        context.state()
                                .sessions
                                .findSession(sessionId)
                                .filter(session -> session.getWorker().equals(connection.getPeer()))
                                .ifPresent(_ ->
                                        context.proposeCommand(new LockCommand.AcknowledgeRollout(number, sessionId)));
                    case PlacementProtocol.GatewayReport report -> {
                        if (connection.getPeer().role() == Role.GATEWAY) {
                            gatewayPlanner.recordReport(connection.getPeer(), report, context.getMonotonicNanos());
                        }
                    }
                }
            }

            @Override
            public void onClose() {
                subscribers.remove(connection);
                gatewayPlanner.removeGateway(connection.getPeer());
            }
        };
    }

    void recordLoad(NodeId worker, LoadReport report) {
        planner.recordLoad(worker, report, context.getMonotonicNanos());
    }

    int getInitialShare() {
        return planner.getInitialShare(
                workerTable, context.node().topology().getNodes(Role.WORKER).size(), context.getMonotonicNanos());
    }

    boolean isBacklogShared() {
        return planner.isBacklogShared(workerTable, context.getMonotonicNanos());
    }

    void planPlacement() {
        long nowNanos = context.getMonotonicNanos();
        revocationRates.removeIdleKeys(nowNanos);
        PlacementChange change = planner.planChange(workerTable, nowNanos);
        if (!change.equals(PlacementChange.EMPTY)) {
            context.proposeCommand(new LockCommand.ChangePlacement(change));
        }
        Topology topology = context.node().topology();
        var newRegions = new Regions(
                planner.planRegions(workerTable, topology.getNodes(Role.WORKER), nowNanos),
                gatewayPlanner.planGateways(workerTable, topology.getNodes(Role.GATEWAY), nowNanos));
        if (!newRegions.equals(regions)) {
            logChanges(newRegions);
            regions = newRegions;
            workerTable = createWorkerTable();
            context.proposeCommand(new LockCommand.ChangeRegions(regions));
        }
    }

    LockAdminProtocol.BusiestAreas getBusiestAreas(int limit) {
        return new LockAdminProtocol.BusiestAreas(
                getHighestRates(planner.getAreaRates(), limit), getHighestRates(revocationRates, limit));
    }

    @Override
    public void onPlacementChanged(PlacementProtocol.Update update) {
        if (update.sessions().isPresent()) {
            workerTable = createWorkerTable();
        }
        subscribers.forEach(subscriber ->
                subscriber.send(subscriber.getPeer().role() == Role.GATEWAY ? update : update.withoutGatewayPlan()));
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId) {
        if (resourceId.isChunk()) {
            revocationRates.addCount(AreaId.ofChunk(resourceId), 1, 0, context.getMonotonicNanos());
        }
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

    private WorkerTable createWorkerTable() {
        return new WorkerTable(context.state().sessions.getPlacements(), regions.workerRegions());
    }

    private List<LockAdminProtocol.AreaRate> getHighestRates(RateTable<AreaId> rates, int limit) {
        long nowNanos = context.getMonotonicNanos();
        return rates.getHighestKeys(limit, nowNanos).stream()
                .map(areaId -> new LockAdminProtocol.AreaRate(
                        areaId, planner.findOwner(areaId, workerTable), Math.round(rates.getRate(areaId, nowNanos))))
                .toList();
    }
}
