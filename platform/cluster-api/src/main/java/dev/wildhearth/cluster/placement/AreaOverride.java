package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.util.Optional;

/**
 * Places an area with its group. All areas of a group have the same {@code groupId}, {@code slot} and
 * {@code assignedWorker}, so they have one owner whichever workers are live.
 *
 * @param slot the {@link AreaCurve slot} whose owner has the group unless {@code assignedWorker} is live
 */
public record AreaOverride(AreaId areaId, long groupId, int slot, Optional<NodeId> assignedWorker, boolean isHot) {}
