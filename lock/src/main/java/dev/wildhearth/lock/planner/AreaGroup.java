package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.SlotTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Areas that share a worker and fail over together. Only {@link GroupTable} changes the areas and the worker. */
final class AreaGroup {
    final long id;
    final int slot;
    final List<AreaId> areas = new ArrayList<>(2);

    /** Present for a group that was recently hot, so that neither a returning worker nor a share change moves it. */
    Optional<NodeId> assignedWorker = Optional.empty();

    long lastHotNanos;

    AreaGroup(long id, int slot) {
        this.id = id;
        this.slot = slot;
    }

    Optional<NodeId> findOwner(SlotTable slots) {
        return slots.findOwner(slot, assignedWorker);
    }
}
