package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Areas that share a worker and fail over together. Only {@link GroupTable} changes the areas and the worker. */
final class AreaGroup {
    final long id;
    /** Places the group in a region. It is the slot of one of its areas, unless the group is or just was assigned. */
    int slot;

    final List<AreaId> areas = new ArrayList<>(2);

    /** Present for a group that was recently hot, so that neither a returning worker nor a share change moves it. */
    Optional<NodeId> assignedWorker = Optional.empty();

    long lastHotNanos;

    AreaGroup(long id, int slot) {
        this.id = id;
        this.slot = slot;
    }

    Optional<NodeId> findOwner(WorkerTable workerTable) {
        return workerTable.findOwner(slot, assignedWorker);
    }
}
