package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.gateway.routing.PendingRequest;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.gateway.view.NearbyBlocks;
import dev.wildhearth.gateway.view.PlayerEntry;
import dev.wildhearth.gateway.view.ViewAllowance;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs one authenticated connection in, and then watches for a later login. The steps are:
 *
 * <ol>
 *   <li>read the player record, and check the player's limits and priority;
 *   <li>have a worker raise the record's epoch by compare-and-set;
 *   <li>wait until the subscribed record has the new epoch. It then holds all that earlier connections ever did.
 * </ol>
 */
final class LoginAttempt {
    /**
     * A completed login.
     *
     * @param limits null if the token exempts the connection from rate limits
     * @param position a log position that includes the login
     * @param minViewPosition the log position before which nothing may be shown
     * @param isFromOtherHistory whether the client's chunks may have edits that were discarded
     */
    record Result(
            Hello hello,
            Movement movement,
            PlayerEntry player,
            @Nullable PlayerLimits limits,
            long position,
            long minViewPosition,
            boolean isFromOtherHistory) {}

    private static final Duration BLOCK_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int MAX_BLOCK_POLL_COUNT = 200;

    private final GatewayServices services;

    /** Null for a standby. */
    private final @Nullable LoginAdmission admission;

    private final RequestQueue requests;
    private final Consumer<Result> onLoggedIn;
    private final Consumer<RefusalException> onRefused;
    private final PlayerIdentity identity;
    private final Optional<ViewCursor> cursor;
    private final Runnable recordListener = this::advanceLogin;
    private Hello hello;
    private @Nullable PlayerLimits limits;
    private @Nullable PlayerEntry player;
    private PlayerReply.@Nullable LoggedIn loggedIn;
    private @Nullable NearbyBlocks nearbyBlocks;
    private int blockPollCount;
    private long checkedBranchPosition;
    private Consumer<Teleport> onTeleported = _ -> {};

    /** Teleport numbers can recur in another history, where this connection would ignore them. */
    private boolean hasSeenTeleport;

    /** Both have their defaults before {@link PlayerRequest#SESSION_CLUSTER_VERSION}. */
    private long connectionId;

    private boolean isMove;

    /** The transmissions of a login, less those that a worker has refused. */
    private int possibleCommitCount;

    private @Nullable LoginRequest lastRequest;
    private boolean isRequested;
    private boolean isComplete;
    private boolean isRegistered;

    LoginAttempt(
            GatewayServices services,
            Authenticator.Result authentication,
            @Nullable LoginAdmission admission,
            RequestQueue requests,
            Consumer<Result> onLoggedIn,
            Consumer<RefusalException> onRefused) {
        this.services = services;
        this.admission = admission;
        this.requests = requests;
        this.onLoggedIn = onLoggedIn;
        this.onRefused = onRefused;
        hello = authentication.firstFrame().frame().getHello();
        identity = authentication.identity();
        cursor = authentication.cursor();
    }

    /** {@link #close} must follow, also if this throws. A login that {@code followsStandby} is a move between gateways. */
    void start(boolean followsStandby) throws RefusalException {
        if (services.keepsSessions()) {
            connectionId = services.random().nextLong() | 1;
            isMove = followsStandby;
        }
        PlayerLimits playerLimits = services.players().addConnection(identity.playerId(), this);
        isRegistered = true;
        if (!identity.permissions().contains(Actor.ADMIN_PERMISSION)) {
            limits = playerLimits;
            playerLimits.chargeLoginAttempt(services.loop().getMonotonicNanos());
        }
        player = services.views().subscribePlayer(identity.playerId(), recordListener);
        advanceLogin();
    }

    /** {@code listener} receives each teleport that follows the login, possibly more than once. */
    void setTeleportListener(Consumer<Teleport> listener) {
        onTeleported = listener;
    }

    /**
     * Ends the connection if the player's partition is stopped, or if a chosen branch or an accepted rollback lacks its
     * login or its edits up to {@code lastSequenceNumber}.
     */
    void checkHistory(long lastSequenceNumber) {
        ResourceId recordId = ResourceId.ofPlayer(identity.playerId());
        PartitionHistory history = services.views().getHistory(recordId);
        Optional<String> stop = history.describeStop(services.world().getPartition(recordId));
        // A choice stops the partition only until the next flush of the chosen store.
        if (stop.isPresent() && history.stopReason().orElseThrow() != PartitionHistory.StopReason.BRANCH_CHOSEN) {
            onRefused.accept(RefusalException.createUnavailable(stop.get()));
            return;
        }
        long branchPosition = Math.max(
                history.branchPosition(), services.views().getViewHistory().getRollbackPosition());
        if (loggedIn == null
                || branchPosition <= Math.max(loggedIn.position(), checkedBranchPosition)
                || player == null
                || player.getPosition() < branchPosition) {
            return;
        }
        checkedBranchPosition = branchPosition;
        PlayerRecord chosen = requireNonNull(player.findRecord());
        if (hasSeenTeleport
                || chosen.getEpoch() != loggedIn.epoch()
                || chosen.getClientId() != hello.getClientId()
                || chosen.getLastSequenceNumber() < lastSequenceNumber) {
            String reason = branchPosition == history.branchPosition()
                    ? "an operator has chosen a branch of the player's record: branch_position="
                    : "an operator has accepted a rollback of the log: rollback_position=";
            onRefused.accept(RefusalException.createUnavailable(reason + branchPosition));
        }
    }

    PlayerIdentity getIdentity() {
        return identity;
    }

    /** Returns null if the token exempts the connection from rate limits. */
    @Nullable
    PlayerLimits findLimits() {
        return limits;
    }

    /** Returns the logout of a connection that closes before its welcome, if its login may have committed or still may. */
    Optional<PlayerUpdate> prepareAbort() {
        if (connectionId == 0 || possibleCommitCount == 0) {
            return Optional.empty();
        }
        long playerId = identity.playerId();
        long abortedId = connectionId;
        long expectedEpoch = requireNonNull(lastRequest).expectedEpoch;
        return Optional.of(new PlayerUpdate(
                playerId,
                lastRequest.start.getChunkId(),
                requestId -> new PlayerRequest.AbortLogin(requestId, playerId, expectedEpoch, abortedId)));
    }

    /** Ends the subscription to the player record, and any login in progress. */
    void close() {
        if (player != null) {
            services.views().unsubscribePlayer(player, recordListener);
            player = null;
        }
        if (nearbyBlocks != null) {
            nearbyBlocks.close();
        }
        if (isRegistered) {
            isRegistered = false;
            services.players().removeConnection(identity.playerId(), this);
        }
    }

    private void advanceLogin() {
        PlayerRecord playerRecord = player == null ? null : player.findRecord();
        if (playerRecord == null || hello.getIsStandby()) {
            return;
        }
        hasSeenTeleport |= playerRecord.findPendingTeleport() != null;
        if (!isRequested) {
            isRequested = true;
            requestLogin(playerRecord);
        } else if (loggedIn != null && playerRecord.getEpoch() == loggedIn.epoch() && !isComplete) {
            completeWhenBlocksArrive(playerRecord, loggedIn.position());
        } else {
            refuseIfSuperseded(playerRecord);
            Teleport teleport = playerRecord.findPendingTeleport();
            if (teleport != null && isRegistered) {
                onTeleported.accept(teleport);
            }
        }
    }

    /** With the movement check, the hello's position is checked like any move, which needs the blocks on its way. */
    private void completeWhenBlocksArrive(PlayerRecord playerRecord, long loginPosition) {
        var movement = createMovement(playerRecord);
        if (nearbyBlocks == null) {
            nearbyBlocks = services.views()
                    .createNearbyBlocks(new ViewAllowance(
                            limits == null ? null : limits.getViewBucket(), movement.getActor(), services.loop()));
        }
        movement.attachBlocks(nearbyBlocks);
        if (nearbyBlocks.isLoaded() || ++blockPollCount > MAX_BLOCK_POLL_COUNT) {
            completeLogin(playerRecord, moveToHelloPosition(movement, playerRecord), loginPosition);
        } else {
            services.loop().schedule(BLOCK_POLL_INTERVAL, this::advanceLogin);
        }
    }

    private Movement createMovement(PlayerRecord playerRecord) {
        return new Movement(services, identity, playerRecord, hello, isFromOtherHistory());
    }

    private boolean isFromOtherHistory() {
        return cursor.isPresent() && !cursor.get().belongsTo(services.views().getViewHistory());
    }

    private void requestLogin(PlayerRecord playerRecord) {
        try {
            if (!requireNonNull(admission).verifyPriority(playerRecord)) {
                return;
            }
            if (limits != null) {
                limits.admitLogin(
                        playerRecord,
                        services.loop().getMonotonicNanos(),
                        services.loop().getWallClockMillis());
            }
            BlockPosition start = moveToHelloPosition(createMovement(playerRecord), playerRecord)
                    .getActor()
                    .position();
            SetTravelOrigin travelOrigin = createMovement(playerRecord).createTravelOrigin();
            redirectToHome(start);
            boolean needsSpawn = playerRecord.getPosition().isEmpty() && !hello.hasPosition();
            requests.addRequest(new LoginRequest(start, travelOrigin, needsSpawn, playerRecord.getEpoch()));
        } catch (RefusalException refusal) {
            onRefused.accept(refusal);
        }
    }

    private void redirectToHome(BlockPosition start) throws RefusalException {
        // A wave of handshakes here is likely at the target too, whose report of it takes a second to arrive.
        boolean hasBacklog = services.admissionLimit().getHandshakeLimit().hasBacklog();
        if (hello.getAcceptsLoginRedirect()
                && !hasBacklog
                && services.directory().isRedirectable(hello)) {
            NodeId target =
                    services.mover().redirectLogin(identity.playerId(), start).orElse(null);
            Optional<String> address = Optional.ofNullable(target).flatMap(services.directory()::findAddress);
            if (address.isPresent()) {
                requireNonNull(admission).transferTo(requireNonNull(target));
                throw RefusalException.createRedirect(address.get());
            }
        }
    }

    private void refuseIfSuperseded(PlayerRecord playerRecord) {
        if (loggedIn != null && playerRecord.getEpoch() > loggedIn.epoch()) {
            onRefused.accept((playerRecord.isErased() ? Optional.of(Ban.ERASED) : Ban.readFrom(playerRecord))
                    .filter(_ -> playerRecord.getClientId() == Ban.NO_CLIENT_ID)
                    .map(RefusalException::createBanned)
                    .orElseGet(
                            () -> RefusalException.createSuperseded(hello.getClientId(), playerRecord.getClientId())));
        }
    }

    /**
     * The login was committed after all that the client can have seen. So its position exposes a forged cursor, and
     * replaces one that is missing or from another history.
     */
    private void completeLogin(PlayerRecord playerRecord, Movement movement, long loginPosition) {
        isComplete = true;
        if (limits != null) {
            limits.chargeRecord(playerRecord, services.loop().getMonotonicNanos());
        }
        services.players()
                .listConnections(identity.playerId())
                .forEach(other -> other.refuseIfSuperseded(playerRecord));
        boolean isFromOtherHistory = isFromOtherHistory();
        long minViewPosition = cursor.isEmpty() || isFromOtherHistory
                ? loginPosition
                : cursor.get().position();
        if (minViewPosition < 0 || minViewPosition > loginPosition) {
            onRefused.accept(RefusalException.createMalformed(
                    "cursor was not issued by this world: position=" + minViewPosition));
            return;
        }
        var result = new Result(
                hello, movement, requireNonNull(player), limits, loginPosition, minViewPosition, isFromOtherHistory);
        // The token and the known chunks would otherwise stay in memory for the whole connection.
        hello = Hello.newBuilder().setClientId(hello.getClientId()).build();
        onLoggedIn.accept(result);
    }

    private Movement moveToHelloPosition(Movement movement, PlayerRecord playerRecord) {
        movement.moveToHelloPosition(hello, playerRecord.getLastSequenceNumber());
        return movement;
    }

    private final class LoginRequest extends PendingRequest {
        private final BlockPosition start;
        private final SetTravelOrigin travelOrigin;
        private final boolean needsSpawn;
        private final long expectedEpoch;

        LoginRequest(BlockPosition start, SetTravelOrigin travelOrigin, boolean needsSpawn, long expectedEpoch) {
            super(start.getChunkId());
            this.start = start;
            this.travelOrigin = travelOrigin;
            this.needsSpawn = needsSpawn;
            this.expectedEpoch = expectedEpoch;
        }

        @Override
        protected PlayerRequest createRequest(long requestId, ResourceId routingChunk, boolean wasRedirected) {
            lastRequest = this;
            possibleCommitCount++;
            return new PlayerRequest.Login(
                    requestId,
                    identity.playerId(),
                    expectedEpoch,
                    hello.getClientId(),
                    hello.getResume(),
                    travelOrigin,
                    needsSpawn,
                    identity.permissions(),
                    connectionId,
                    isMove);
        }

        @Override
        protected void onFinalReply(PlayerReply reply) {
            if (!(reply instanceof PlayerReply.LoggedIn)) {
                possibleCommitCount--;
            }
            switch (reply) {
                case PlayerReply.LoggedIn success -> {
                    loggedIn = success;
                    advanceLogin();
                }
                case PlayerReply.EpochMismatch mismatch ->
                    requests.addRequest(new LoginRequest(start, travelOrigin, needsSpawn, mismatch.currentEpoch()));
                case PlayerReply.Banned banned -> onRefused.accept(RefusalException.createBanned(banned.ban()));
                // A kicked client gets Banned, so a rollback has discarded the player's first login.
                case PlayerReply.Superseded superseded
                when superseded.currentClientId() == Ban.NO_CLIENT_ID ->
                    onRefused.accept(RefusalException.createDiscardedSession());
                case PlayerReply.Superseded superseded ->
                    onRefused.accept(
                            RefusalException.createSuperseded(hello.getClientId(), superseded.currentClientId()));
                default -> throw new IllegalStateException("unexpected reply to a login: reply=" + reply);
            }
        }
    }
}
