package dev.wildhearth.gateway;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.GatewayPlacementView;
import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.GatewayTable;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Assigns columns of areas to the live workers in turn. */
final class FakePlacement implements GatewayPlacementView {
    private long leaderMessageCount;
    final List<Congestion> congestionReports = new ArrayList<>();

    private final List<NodeId> liveWorkers;
    private GatewayPlan plan = GatewayPlan.EMPTY;
    private final List<Runnable> listeners = new ArrayList<>();

    FakePlacement(List<NodeId> workers) {
        liveWorkers = new ArrayList<>(workers);
    }

    void addWorker(NodeId workerId) {
        liveWorkers.add(workerId);
        listeners.forEach(Runnable::run);
    }

    void removeWorker(NodeId workerId) {
        liveWorkers.remove(workerId);
        listeners.forEach(Runnable::run);
    }

    @Override
    public Optional<NodeId> findOwner(AreaId areaId) {
        int column = getSlot(areaId);
        return liveWorkers.isEmpty() ? Optional.empty() : Optional.of(liveWorkers.get(column % liveWorkers.size()));
    }

    void setPlan(GatewayPlan newPlan) {
        plan = newPlan;
    }

    /** Numbers the columns of areas. */
    @Override
    public int getSlot(AreaId areaId) {
        return areaId.getFirstChunk().getChunkX() / AreaId.SIDE_CHUNKS;
    }

    @Override
    public GatewayTable getGateways() {
        return new GatewayTable(plan, new WorkerTable(List.of(), List.of()));
    }

    @Override
    public void sendReport(PlacementProtocol.GatewayReport report) {
        congestionReports.add(report.congestion());
    }

    @Override
    public boolean isHot(AreaId areaId) {
        return false;
    }

    @Override
    public long getLeaderMessageCount() {
        return isConnected() ? ++leaderMessageCount : leaderMessageCount;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public List<NodeId> getLiveWorkers() {
        return liveWorkers;
    }

    @Override
    public boolean hasSessionEnded(SessionId sessionId) {
        return false;
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
