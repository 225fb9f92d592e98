package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.Since;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;

/** A request on one player's record. Any of them may be resent, to any worker. */
public sealed interface PlayerRequest {
    /** From this cluster version on, a session survives a move between gateways, and an abandoned login is logged out. */
    int SESSION_CLUSTER_VERSION = 3;

    /** Chosen by the gateway for each transmission, and repeated in the reply. */
    long requestId();

    long playerId();

    /**
     * Raises the connection epoch to {@code expectedEpoch + 1}. The comparison stops a delayed login from disabling a
     * newer connection.
     *
     * @param isResume whether the login requires that {@code clientId} made the previous one
     * @param needsSpawn whether a player without a saved position gets a free position near {@code travelOrigin}
     * @param permissions for the spawn rule
     * @param connectionId random and equal in all logins of one connection, or 0
     * @param isMove whether the client has left its previous connection for this one, so that its session continues
     */
    @Tag(1)
    record Login(
            long requestId,
            long playerId,
            long expectedEpoch,
            long clientId,
            boolean isResume,
            SetTravelOrigin travelOrigin,
            boolean needsSpawn,
            List<String> permissions,
            @Since(SESSION_CLUSTER_VERSION) long connectionId,
            @Since(SESSION_CLUSTER_VERSION) boolean isMove)
            implements PlayerRequest {}

    /**
     * Saves {@code travelOrigin} and its position as the player's, if {@code epoch} is current.
     *
     * @param teleportNumber the last teleport that the client has completed, or 0
     * @param isLogout whether the session has ended. After a ban or kick, the logout rules run without the save.
     * @param isMove whether the connection has closed because the gateway has sent the client to another one
     */
    @Tag(2)
    record SavePosition(
            long requestId,
            long playerId,
            long epoch,
            SetTravelOrigin travelOrigin,
            long teleportNumber,
            @Since(EntityState.CLUSTER_VERSION) boolean isLogout,
            @Since(SESSION_CLUSTER_VERSION) boolean isMove)
            implements PlayerRequest {}

    /**
     * A connection has closed before its welcome. If the last login is its own, the logout rules run. If the epoch still
     * is the {@code expectedEpoch} of its login, that login can no longer commit.
     */
    @Tag(5)
    @Since(SESSION_CLUSTER_VERSION)
    record AbortLogin(long requestId, long playerId, long expectedEpoch, long connectionId) implements PlayerRequest {}

    /**
     * Runs a game rule exactly once.
     *
     * @param clientId the client that logged in with {@code epoch}; on a chosen branch, that epoch may belong to another
     * @param anchorChunk the chunk by which the gateway routed the edit
     * @param isRedirected whether a worker chose {@code anchorChunk}, in which case none redirects the edit again
     * @param wasUnanswered whether a worker may have received the edit and then stopped, perhaps because of its rule
     * @param needsDeltas whether the player has a view, which the reply is to update
     * @param ageMillis how long the edit has waited before this transmission, at the client and at the gateway
     */
    @Tag(3)
    record Edit(
            long requestId,
            Actor actor,
            long epoch,
            long clientId,
            long sequenceNumber,
            int actionId,
            byte[] payload,
            Preconditions preconditions,
            ResourceId anchorChunk,
            boolean isRedirected,
            boolean wasUnanswered,
            boolean needsDeltas,
            Pace pace,
            int ageMillis)
            implements PlayerRequest {
        @Override
        public long playerId() {
            return actor.playerId();
        }
    }

    /** What the gateway knows of an edit's claim on an overloaded worker. */
    enum Pace {
        /** Within the rate of an ordinary player. */
        ORDINARY,
        /** Above that rate, so the edit does not delay ordinary ones. */
        BULK,
        /** The edit has waited too long for a credit, and is shed if it is large. */
        OVERDUE
    }

    /** Asks whether the transmission {@code requestId}, which has no reply yet, is still in progress at the worker. */
    @Tag(4)
    record Inquiry(long requestId, long playerId) implements PlayerRequest {}

    /**
     * An administrator's ban or kick, which raises the epoch like a login, or the lifting of a ban if {@code ban} is empty.
     * The comparison with {@code expectedEpoch} stops a delayed copy from reversing a later request.
     *
     * @param startUnixMillis the sender's time at the start of the ban, which gives its duration
     */
    @Tag(70)
    record SetBan(long requestId, long playerId, long expectedEpoch, Optional<Ban> ban, long startUnixMillis)
            implements PlayerRequest {}

    /**
     * An administrator's erasure of a player. It is final and idempotent, so a delayed copy is harmless.
     *
     * @param isPreview whether to change nothing, and report what the erase rules would remove
     */
    @Tag(71)
    @Since(ErasedPlayers.CLUSTER_VERSION)
    record Erase(long requestId, long playerId, boolean isPreview) implements PlayerRequest {}
}
