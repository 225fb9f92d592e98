package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.lock.LeaderMessage;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import java.util.List;

/** Streams committed versions of the placement from the lock service's leader. */
public final class PlacementProtocol {
    public static final Protocol<Subscribe, LeaderMessage<Update>> PROTOCOL = LeaderMessage.createProtocol(
            "placement", 2, Subscribe.class, Update.class, Role.WORKER, Role.GATEWAY, Role.COMMITLOG, Role.ADMIN);

    private PlacementProtocol() {}

    /** Asks for all changes after {@code knownVersion}, which is 0 for a new subscriber. */
    public record Subscribe(long knownVersion) {}

    /**
     * One version of the placement.
     *
     * @param isComplete whether {@code overrides} lists all overrides, instead of those changed since {@code version - 1}
     * @param lastSessionId every session up to this id that is not in {@code sessions} has ended
     * @param sessions all open sessions
     */
    public record Update(
            long version,
            boolean isComplete,
            long lastSessionId,
            List<WorkerSession> sessions,
            List<AreaOverride> overrides,
            List<AreaId> removedOverrides) {}
}
