package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.lock.LeaderMessage;
import dev.wildhearth.cluster.lock.OpenSessions;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A {@link PlacementView} that follows the lock service's leader, and keeps its last version while there is none. */
public final class PlacementClient implements GatewayPlacementView {
    private final LeaderConnection<PlacementProtocol.Request, LeaderMessage<PlacementProtocol.Update>> connection;
    private final Long2ObjectMap<AreaOverride> overrides = new Long2ObjectOpenHashMap<>();
    private final LongSet openSessionIds = new LongOpenHashSet();
    private final List<Runnable> listeners = new ArrayList<>();
    private final List<SlotRange> changedSlots = new ArrayList<>();
    private final boolean isTool;
    private List<WorkerSession> sessions = List.of();
    private GatewayPlan gatewayPlan = GatewayPlan.EMPTY;
    private WorkerTable workers = new WorkerTable(List.of(), List.of());
    private GatewayTable gateways = new GatewayTable(gatewayPlan, workers);
    private PluginRollout rollout = PluginRollout.NONE;
    private long lastSessionId;
    private long version;

    public PlacementClient(NodeContext context) {
        isTool = context.nodeId().role() == Role.ADMIN;
        connection = LeaderMessage.openConnection(
                context, PlacementProtocol.PROTOCOL, this::sendSubscription, this::applyUpdate);
    }

    @Override
    public Optional<NodeId> findOwner(AreaId areaId) {
        AreaOverride override = overrides.get(areaId.mortonCode());
        return override == null
                ? workers.findOwner(AreaCurve.computeSlot(areaId))
                : workers.findOwner(override.slot(), override.assignedWorker());
    }

    @Override
    public boolean isHot(AreaId areaId) {
        AreaOverride override = overrides.get(areaId.mortonCode());
        return override != null && override.isHot();
    }

    @Override
    public long getLeaderMessageCount() {
        return connection.getLeaderMessageCount();
    }

    @Override
    public boolean isConnected() {
        return connection.findLeader().isPresent();
    }

    @Override
    public List<NodeId> getLiveWorkers() {
        return workers.getLiveWorkers();
    }

    @Override
    public boolean hasFullShare(NodeId worker) {
        return workers.hasFullShare(worker.index());
    }

    @Override
    public boolean hasSessionEnded(SessionId sessionId) {
        return sessionId.value() <= lastSessionId && !openSessionIds.contains(sessionId.value());
    }

    @Override
    public OpenSessions getOpenSessions() {
        return new OpenSessions(
                lastSessionId, sessions.stream().map(WorkerSession::sessionId).toList());
    }

    @Override
    public List<SlotRange> getChangedSlots() {
        return changedSlots;
    }

    @Override
    public int getSlot(AreaId areaId) {
        AreaOverride override = overrides.get(areaId.mortonCode());
        return override == null ? AreaCurve.computeSlot(areaId) : override.slot();
    }

    @Override
    public GatewayTable getGateways() {
        return gateways;
    }

    @Override
    public void sendReport(PlacementProtocol.GatewayReport report) {
        connection.send(report);
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Returns the latest known rollout, once the first update has arrived. */
    public Optional<PluginRollout> findRollout() {
        return version == 0 ? Optional.empty() : Optional.of(rollout);
    }

    @Override
    public PluginRollout getRollout() {
        return rollout;
    }

    @Override
    public boolean isOlderThan(SessionId sessionId) {
        return lastSessionId < sessionId.value();
    }

    @Override
    public void sendRequest(PlacementProtocol.Request request) {
        connection.send(request);
    }

    public void close() {
        connection.close();
    }

    /** A tool starts anew with each leader, because its version may be from before a rollback of all disks. */
    private void sendSubscription() {
        if (isTool) {
            version = 0;
            overrides.clear();
        }
        connection.send(new PlacementProtocol.Subscribe(version));
    }

    private void applyUpdate(PlacementProtocol.Update update) {
        if (update.version() <= version) {
            return;
        }
        if (update.isComplete()) {
            overrides.clear();
        } else if (update.version() != version + 1) {
            throw new IllegalStateException(
                    "gap in placement updates: updateVersion=%d version=%d".formatted(update.version(), version));
        }
        // A former leader may have sent a later rollout with an earlier version.
        if (version == 0 || update.rollout().number() >= rollout.number()) {
            rollout = update.rollout();
        }
        version = update.version();
        lastSessionId = update.lastSessionId();
        update.removedOverrides().forEach(areaId -> overrides.remove(areaId.mortonCode()));
        update.overrides().forEach(override -> overrides.put(override.areaId().mortonCode(), override));
        changedSlots.clear();
        if (update.sessions().isPresent() || update.workerRegions().isPresent()) {
            replaceWorkers(
                    update.sessions().orElse(sessions), update.workerRegions().orElse(workers.getRegions()));
        }
        if (update.isComplete()) {
            changedSlots.clear();
            changedSlots.add(SlotRange.ALL);
        } else {
            update.removedOverrides().forEach(this::markChanged);
            update.overrides().forEach(override -> markChanged(override.areaId()));
        }
        gatewayPlan = update.gatewayPlan().orElse(gatewayPlan);
        gateways = new GatewayTable(gatewayPlan, workers);
        List.copyOf(listeners).forEach(Runnable::run);
    }

    private void replaceWorkers(List<WorkerSession> newSessions, List<Region> regions) {
        WorkerTable previousWorkers = workers;
        sessions = newSessions;
        workers = new WorkerTable(sessions, regions);
        openSessionIds.clear();
        sessions.forEach(session -> openSessionIds.add(session.sessionId().value()));
        changedSlots.addAll(workers.listChangedSlots(previousWorkers));
        for (AreaOverride override : overrides.values()) {
            if (override.assignedWorker().isPresent() || !workers.keepsOwner(override.slot(), previousWorkers)) {
                markChanged(override.areaId());
            }
        }
    }

    private void markChanged(AreaId areaId) {
        int slot = AreaCurve.computeSlot(areaId);
        changedSlots.add(new SlotRange(slot, slot + 1));
    }
}
