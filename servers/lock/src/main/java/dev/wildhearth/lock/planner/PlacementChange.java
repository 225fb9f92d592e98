package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.world.AreaId;
import java.util.List;

/** One atomic step of the planner. No area is in both {@code overrides} and {@code removedOverrides}. */
public record PlacementChange(List<AreaOverride> overrides, List<AreaId> removedOverrides, List<Share> shares) {
    public static final PlacementChange EMPTY = new PlacementChange(List.of(), List.of(), List.of());

    /** A new value of {@link WorkerSession#share}. */
    public record Share(SessionId sessionId, int share) {}
}
