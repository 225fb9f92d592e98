package dev.wildhearth.gateway;

import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.gateway.admission.AdmissionLimit;
import dev.wildhearth.gateway.admission.LoginQueue;
import dev.wildhearth.gateway.admission.RetrySchedule;
import dev.wildhearth.gateway.message.MessageService;
import dev.wildhearth.gateway.presence.PresenceService;
import dev.wildhearth.gateway.region.GatewayDirectory;
import dev.wildhearth.gateway.region.PlayerMover;
import dev.wildhearth.gateway.routing.QueryRouter;
import dev.wildhearth.gateway.routing.RequestRouter;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.gateway.view.ViewService;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.WorldSettings;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What all connections of one gateway share. */
record GatewayServices(
        EventLoop loop,
        GatewaySettings settings,
        WorldSettings world,
        IntSupplier clusterVersion,
        RandomGenerator random,
        Authenticator authenticator,
        PlayerRegistry players,
        LoginQueue logins,
        AdmissionLimit admissionLimit,
        RetrySchedule retries,
        GatewayDirectory directory,
        PlayerMover mover,
        RequestRouter router,
        PendingLogouts logouts,
        LoadMonitor load,
        DegradationMonitor degradation,
        ViewService views,
        HeapGovernor heap,
        PresenceService presence,
        MessageService messages,
        QueryRouter queries,
        FlushScheduler flushScheduler,
        FrameBuilder frameBuilder,
        GatewayMetrics metrics) {
    boolean keepsSessions() {
        return clusterVersion.getAsInt() >= PlayerRequest.SESSION_CLUSTER_VERSION;
    }

    /** Returns the nearest position inside the world. A coordinate from 2^31 is a negative number that has wrapped. */
    BlockPosition clampPosition(Position position) {
        int maxCoordinate = world.sideChunks() * BlockPosition.CHUNK_SIDE - 1;
        return new BlockPosition(
                Math.clamp(position.getX(), 0, maxCoordinate),
                Math.clamp(position.getY(), 0, BlockPosition.WORLD_HEIGHT - 1),
                Math.clamp(position.getZ(), 0, maxCoordinate));
    }

    int limitViewRadius(int requestedRadius) {
        return (int) Math.min(
                Integer.toUnsignedLong(requestedRadius), settings.views().maxRadiusChunks());
    }

    /** Converts {@code position}, or returns null if it is outside the world. */
    @Nullable
    BlockPosition findPosition(Position position) {
        BlockPosition clamped = clampPosition(position);
        return clamped.x() == position.getX() && clamped.y() == position.getY() && clamped.z() == position.getZ()
                ? clamped
                : null;
    }
}
