package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.SlotTable;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.lock.planner.PlacementPlanner;
import dev.wildhearth.lock.planner.RateTable;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Runs the placement planner and serves the {@link PlacementProtocol}, for one leadership term. */
final class PlacementService implements LockState.Observer {
    private static final Duration REVOCATION_RETENTION = Duration.ofSeconds(5);

    private final ReplicaContext context;
    private final PlacementPlanner planner;
    private final RateTable<AreaId> revocationRates = new RateTable<>(REVOCATION_RETENTION);
    private final Set<Connection<PlacementProtocol.Update>> subscribers = new LinkedHashSet<>();
    private SlotTable slots;

    PlacementService(ReplicaContext context) {
        this.context = context;
        slots = new SlotTable(context.state().sessions.getPlacements());
        planner = new PlacementPlanner(
                context.settings().placement(), context.state().placement.getOverrides(), context.getMonotonicNanos());
    }

    ConnectionHandler<PlacementProtocol.Subscribe> acceptConnection(Connection<PlacementProtocol.Update> connection) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(PlacementProtocol.Subscribe subscribe) {
                subscribers.add(connection);
                context.state()
                        .placement
                        .getUpdatesAfter(subscribe.knownVersion())
                        .forEach(connection::send);
            }

            @Override
            public void onClose() {
                subscribers.remove(connection);
            }
        };
    }

    void recordLoad(NodeId worker, LoadReport report) {
        planner.recordLoad(worker, report, context.getMonotonicNanos());
    }

    int getInitialShare() {
        return planner.getInitialShare(
                slots, context.node().topology().getNodes(Role.WORKER).size(), context.getMonotonicNanos());
    }

    void planPlacement() {
        long nowNanos = context.getMonotonicNanos();
        revocationRates.removeIdleKeys(nowNanos);
        PlacementChange change = planner.planChange(slots, nowNanos);
        if (!change.equals(PlacementChange.EMPTY)) {
            context.proposeCommand(new LockCommand.ChangePlacement(change));
        }
    }

    LockAdminProtocol.BusiestAreas getBusiestAreas(int limit) {
        return new LockAdminProtocol.BusiestAreas(
                getHighestRates(planner.getAreaRates(), limit), getHighestRates(revocationRates, limit));
    }

    @Override
    public void onPlacementChanged(PlacementProtocol.Update update) {
        slots = new SlotTable(update.sessions());
        subscribers.forEach(subscriber -> subscriber.send(update));
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId) {
        if (resourceId.isChunk()) {
            planner.recordHandover();
            revocationRates.addCount(AreaId.ofChunk(resourceId), 1, 0, context.getMonotonicNanos());
        }
    }

    private List<LockAdminProtocol.AreaRate> getHighestRates(RateTable<AreaId> rates, int limit) {
        long nowNanos = context.getMonotonicNanos();
        return rates.getHighestKeys(limit, nowNanos).stream()
                .map(areaId -> new LockAdminProtocol.AreaRate(
                        areaId, planner.findOwner(areaId, slots), Math.round(rates.getRate(areaId, nowNanos))))
                .toList();
    }
}
