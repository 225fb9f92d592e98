package dev.wildhearth.cluster.edit;

import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.codec.Since;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.PluginData;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;

/** The answer to a {@link PlayerRequest}. It reveals only committed state. */
public sealed interface PlayerReply {
    long requestId();

    /** The login is committed at or before {@code position}. */
    @Tag(1)
    record LoggedIn(long requestId, long epoch, long lastSequenceNumber, long position) implements PlayerReply {}

    /** The login's {@code expectedEpoch} was wrong. The gateway retries if the client is still connected. */
    @Tag(2)
    record EpochMismatch(long requestId, long currentEpoch) implements PlayerReply {}

    /**
     * The request was not run, because of a later login.
     *
     * @param currentClientId the client that made it; if that is the requester's own, the client may reconnect
     */
    @Tag(3)
    record Superseded(long requestId, long currentClientId) implements PlayerReply {}

    /** The position is saved. */
    @Tag(4)
    record LoggedOut(long requestId) implements PlayerReply {}

    /**
     * The edit's outcome is committed at or before {@code position}.
     *
     * @param extraCost the leases, bytes and rule time that the edit used, as a number of further plain edits
     * @param deltas all of the edit's, or none if they were not requested, are large, or an earlier run saved them
     * @param summaries one for each delta if those are omitted for their size, unless that is too many
     * @param payload the reply that the rule has set
     */
    @Tag(5)
    record Completed(
            long requestId,
            Outcome outcome,
            long position,
            int lockWaitMicros,
            int extraCost,
            Optional<WorkerTrace> trace,
            List<CommittedDelta> deltas,
            List<DeltaSummary> summaries,
            byte[] payload)
            implements PlayerReply {
        public Completed(long requestId, Outcome outcome, long position, int lockWaitMicros, int extraCost) {
            this(requestId, outcome, position, lockWaitMicros, extraCost, Optional.empty(), List.of());
        }

        public Completed(
                long requestId,
                Outcome outcome,
                long position,
                int lockWaitMicros,
                int extraCost,
                Optional<WorkerTrace> trace,
                List<CommittedDelta> deltas) {
            this(
                    requestId,
                    outcome,
                    position,
                    lockWaitMicros,
                    extraCost,
                    trace,
                    deltas,
                    List.of(),
                    PlayerRecord.NO_REPLY);
        }
    }

    /**
     * The request may or may not land, because of overload, a failover or a missing predecessor. After a delay, the
     * gateway resends all of the player's unanswered requests in order.
     */
    @Tag(6)
    record Retry(long requestId) implements PlayerReply {}

    /** The edit was not run. It uses a hot chunk, so the gateway sends it, then its successors, by that chunk. */
    @Tag(7)
    record Redirect(long requestId, ResourceId anchorChunk) implements PlayerReply {}

    /** The edit ran so long ago that its outcome is forgotten. The client has broken the limit on outstanding edits. */
    @Tag(8)
    record OutcomeUnknown(long requestId) implements PlayerReply {}

    /** Answers a {@link PlayerRequest.Inquiry}. Unless {@code isInProgress}, no reply to {@code requestId} will follow. */
    @Tag(9)
    record InquiryResult(long requestId, boolean isInProgress) implements PlayerReply {}

    /** Answers no request. It is a message by itself, which precedes a connection's replies and follows each change. */
    @Tag(40)
    record Content(List<BlockDefinition> blocks, List<ItemDefinition> items, boolean hasMovementCheck)
            implements PlayerReply {
        public static Content of(GameContent content) {
            return new Content(content.getBlocks(), content.getItems(), content.hasMovementCheck());
        }

        @Override
        public long requestId() {
            return 0;
        }

        public GameContent toGameContent() {
            return new GameContent(blocks, items, hasMovementCheck);
        }
    }

    /** The login was refused, because the player is banned or the resuming client was kicked. */
    @Tag(70)
    record Banned(long requestId, Ban ban) implements PlayerReply {}

    /** The {@link PlayerRequest.SetBan} is committed. {@code wasBanned} is whether a ban was active before it. */
    @Tag(71)
    record BanSet(long requestId, boolean wasBanned) implements PlayerReply {}

    /** The {@link PlayerRequest.SetBan} exceeds a limit, and has changed nothing. */
    @Tag(72)
    record BanRefused(long requestId, String reason) implements PlayerReply {}

    /** The {@link PlayerRequest.Erase} is committed. Only a preview has {@code pluginData}. */
    @Tag(73)
    @Since(ErasedPlayers.CLUSTER_VERSION)
    record Erased(long requestId, List<PluginData> pluginData) implements PlayerReply {}

    /** A rule has failed, or the {@link PlayerRequest.Erase} exceeds a limit. It has changed nothing. */
    @Tag(74)
    @Since(ErasedPlayers.CLUSTER_VERSION)
    record ErasureRefused(long requestId, String reason) implements PlayerReply {}
}
