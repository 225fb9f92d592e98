package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.lock.LeaderMessage;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Streams committed versions of the placement from the lock service's leader, and gateways' reports to it. */
public final class PlacementProtocol {
    public static final Protocol<Request, LeaderMessage<Update>> PROTOCOL = LeaderMessage.createProtocol(
            "placement", 4, Request.class, Update.class, Role.WORKER, Role.GATEWAY, Role.COMMITLOG, Role.ADMIN);

    private PlacementProtocol() {}

    /** A message to the leader. */
    public sealed interface Request {}

    /** Asks for all changes after {@code knownVersion}, which is 0 for a new subscriber. */
    @Tag(1)
    public record Subscribe(long knownVersion) implements Request {}

    /** A gateway counts as congested for some seconds after its queue has drained, but then needs to shed no more. */
    public enum Congestion {
        NONE,
        RECEDING,
        PERSISTENT
    }

    /** Starts the {@link PluginRollout} {@code number}, if that is the next one. Only an administrator may. */
    @Tag(50)
    public record ActivatePlugins(long number, String version, String previousVersion) implements Request {}

    /** The session has no uncommitted edit, and runs no further one with a version before the rollout {@code number}. */
    @Tag(51)
    public record AcknowledgeRollout(long number, SessionId sessionId) implements Request {}

    /**
     * The state of a gateway that is serving.
     *
     * @param fixedPlayerCount its players whose clients follow no redirect
     * @param movablePlayerCount its other players
     * @param sampledSlots evenly spaced quantiles of the movable players' slots
     */
    @Tag(2)
    public record GatewayReport(
            Congestion congestion,
            int fixedPlayerCount,
            int movablePlayerCount,
            long[] sampledSlots,
            boolean hasHandshakeBacklog)
            implements Request {
        private static final int MAX_SAMPLE_COUNT = 256;

        /** Samples {@code slots}, which has an element for each movable player, and sorts it. */
        public static GatewayReport create(
                Congestion congestion, boolean hasHandshakeBacklog, int fixedPlayerCount, int[] slots) {
            Arrays.sort(slots);
            var samples = new long[Math.min(slots.length, MAX_SAMPLE_COUNT)];
            Arrays.setAll(samples, index -> slots[(int) ((index + 0.5) * slots.length / samples.length)]);
            return new GatewayReport(congestion, fixedPlayerCount, slots.length, samples, hasHandshakeBacklog);
        }
    }

    /**
     * One version of the placement. An optional part is present if it has changed, or if the update is complete.
     *
     * @param isComplete whether {@code overrides} lists all overrides, instead of those changed since {@code version - 1}
     * @param lastSessionId every session up to this id that is not open has ended
     * @param sessions all open sessions
     * @param workerRegions by {@link AreaCurve slot}
     */
    public record Update(
            long version,
            boolean isComplete,
            long lastSessionId,
            Optional<List<WorkerSession>> sessions,
            Optional<List<Region>> workerRegions,
            Optional<GatewayPlan> gatewayPlan,
            List<AreaOverride> overrides,
            List<AreaId> removedOverrides,
            PluginRollout rollout) {
        public Update withRollout(PluginRollout newRollout) {
            return new Update(
                    version,
                    isComplete,
                    lastSessionId,
                    sessions,
                    workerRegions,
                    gatewayPlan,
                    overrides,
                    removedOverrides,
                    newRollout);
        }

        /** The plan changes often and grows with the gateways, which alone use it. */
        public Update withoutGatewayPlan() {
            return new Update(
                    version,
                    isComplete,
                    lastSessionId,
                    sessions,
                    workerRegions,
                    Optional.empty(),
                    overrides,
                    removedOverrides,
                    rollout);
        }
    }
}
