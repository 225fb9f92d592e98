package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.lock.LeaderMessage;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A {@link PlacementView} that follows the lock service's leader, and keeps its last version while there is none. */
public final class PlacementClient implements PlacementView {
    private final LeaderConnection<PlacementProtocol.Subscribe, LeaderMessage<PlacementProtocol.Update>> connection;
    private final Long2ObjectMap<AreaOverride> overrides = new Long2ObjectOpenHashMap<>();
    private final LongSet openSessionIds = new LongOpenHashSet();
    private final List<Runnable> listeners = new ArrayList<>();
    private final BitSet changedSlots = new BitSet();
    private List<WorkerSession> sessions = List.of();
    private SlotTable slots = new SlotTable(List.of());
    private long lastSessionId;
    private long version;

    public PlacementClient(NodeContext context) {
        connection = LeaderMessage.openConnection(
                context, PlacementProtocol.PROTOCOL, this::sendSubscription, this::applyUpdate);
    }

    @Override
    public Optional<NodeId> findOwner(AreaId areaId) {
        AreaOverride override = overrides.get(areaId.mortonCode());
        return override == null
                ? slots.findOwner(SlotTable.getSlot(areaId))
                : slots.findOwner(override.slot(), override.assignedWorker());
    }

    @Override
    public boolean isHot(AreaId areaId) {
        AreaOverride override = overrides.get(areaId.mortonCode());
        return override != null && override.isHot();
    }

    @Override
    public boolean isConnected() {
        return connection.findLeader().isPresent();
    }

    @Override
    public List<NodeId> getLiveWorkers() {
        return slots.getLiveWorkers();
    }

    @Override
    public boolean hasSessionEnded(SessionId sessionId) {
        return sessionId.value() <= lastSessionId && !openSessionIds.contains(sessionId.value());
    }

    @Override
    public IntStream streamChangedSlots() {
        return changedSlots.stream();
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void close() {
        connection.close();
    }

    private void sendSubscription() {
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
        version = update.version();
        lastSessionId = update.lastSessionId();
        update.removedOverrides().forEach(areaId -> overrides.remove(areaId.mortonCode()));
        update.overrides().forEach(override -> overrides.put(override.areaId().mortonCode(), override));
        changedSlots.set(0, SlotTable.SLOT_COUNT, update.isComplete());
        update.removedOverrides().forEach(areaId -> changedSlots.set(SlotTable.getSlot(areaId)));
        update.overrides().forEach(override -> changedSlots.set(SlotTable.getSlot(override.areaId())));
        if (!update.sessions().equals(sessions)) {
            sessions = update.sessions();
            slots = slots.withSessions(sessions);
            markUncomputedSlots();
            openSessionIds.clear();
            sessions.forEach(session -> openSessionIds.add(session.sessionId().value()));
        }
        List.copyOf(listeners).forEach(Runnable::run);
    }

    /** A slot that has kept its computed owner has not moved, and neither have its unassigned overrides. */
    private void markUncomputedSlots() {
        IntStream.range(0, SlotTable.SLOT_COUNT)
                .filter(slot -> !slots.hasComputedOwner(slot))
                .forEach(changedSlots::set);
        for (AreaOverride override : overrides.values()) {
            if (override.assignedWorker().isPresent() || !slots.hasComputedOwner(override.slot())) {
                changedSlots.set(SlotTable.getSlot(override.areaId()));
            }
        }
    }
}
