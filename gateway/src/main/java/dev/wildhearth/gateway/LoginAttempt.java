package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.gateway.routing.PendingRequest;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.gateway.view.PlayerEntry;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs one connection in, and then watches for a later login. The steps are:
 *
 * <ol>
 *   <li>verify the token, outside the event loop;
 *   <li>read the epoch from the player record, and have a worker raise it by compare-and-set;
 *   <li>wait until the subscribed record has the new epoch. It then holds all that earlier connections ever did.
 * </ol>
 */
final class LoginAttempt {
    private static final int PROTOCOL_VERSION = 1;

    /** Concurrent logins of one player fail each other's compare-and-set, so their number is bounded. */
    private static final int MAX_CONNECTIONS_PER_PLAYER = 8;

    /**
     * A completed login.
     *
     * @param position a log position that includes the login
     * @param minViewPosition the log position before which nothing may be shown
     */
    record Result(Hello hello, Movement movement, PlayerEntry player, long position, long minViewPosition) {}

    private final GatewayServices services;
    private final RequestQueue requests;
    private final Consumer<Result> onLoggedIn;
    private final Consumer<RefusalException> onRefused;
    private final OptionalLong cursorPosition;
    private final @Nullable BlockPosition requestedPosition;
    private final Runnable recordListener = this::advanceLogin;
    private Hello hello;
    private @Nullable PlayerIdentity identity;
    private @Nullable PlayerEntry player;
    private PlayerReply.@Nullable LoggedIn loggedIn;
    private boolean isRequested;
    private boolean isComplete;
    private boolean isClosed;

    LoginAttempt(
            GatewayServices services,
            Hello hello,
            RequestQueue requests,
            Consumer<Result> onLoggedIn,
            Consumer<RefusalException> onRefused)
            throws RefusalException {
        if (hello.getProtocolVersion() != PROTOCOL_VERSION) {
            throw new RefusalException(
                    Disconnect.Code.UNSUPPORTED_VERSION,
                    "protocol_version must be %d: protocol_version=%d"
                            .formatted(PROTOCOL_VERSION, hello.getProtocolVersion()));
        }
        if (hello.getClientId() == 0) {
            throw RefusalException.createMalformed("client_id must not be 0");
        }
        this.services = services;
        this.hello = hello;
        this.requests = requests;
        this.onLoggedIn = onLoggedIn;
        this.onRefused = onRefused;
        cursorPosition = ViewCursor.decodePosition(hello.getCursor(), services.world());
        requestedPosition = hello.hasPosition() ? services.parsePosition(hello.getPosition()) : null;
    }

    void start() throws RefusalException {
        services.authenticator().verifyToken(hello.getToken(), this::subscribeToRecord, onRefused);
    }

    /** Ends the subscription to the player record, and any login in progress. */
    void close() {
        isClosed = true;
        if (player != null) {
            services.views().unsubscribePlayer(player, recordListener);
            player = null;
        }
    }

    private void subscribeToRecord(PlayerIdentity verifiedIdentity) {
        if (isClosed) {
            return;
        }
        identity = verifiedIdentity;
        player = services.views().subscribePlayer(verifiedIdentity.playerId(), recordListener);
        if (player.getSubscriberCount() > MAX_CONNECTIONS_PER_PLAYER) {
            onRefused.accept(RefusalException.createUnavailable(
                    "too many concurrent logins of this player: limit=" + MAX_CONNECTIONS_PER_PLAYER));
        } else {
            advanceLogin();
        }
    }

    private void advanceLogin() {
        PlayerRecord playerRecord = player == null ? null : player.findRecord();
        if (playerRecord == null) {
            return;
        }
        if (!isRequested) {
            isRequested = true;
            ResourceId startChunk =
                    createMovement(playerRecord).getActor().position().getChunkId();
            requests.addRequest(new LoginRequest(startChunk, playerRecord.getEpoch()));
        } else if (loggedIn != null && playerRecord.getEpoch() > loggedIn.epoch()) {
            onRefused.accept(RefusalException.createSuperseded(hello.getClientId(), playerRecord.getClientId()));
        } else if (loggedIn != null && playerRecord.getEpoch() == loggedIn.epoch() && !isComplete) {
            completeLogin(playerRecord, loggedIn.position());
        }
    }

    /**
     * The login was committed after all that the client can have seen. So its position exposes a forged cursor, and
     * replaces a missing one.
     */
    private void completeLogin(PlayerRecord playerRecord, long loginPosition) {
        isComplete = true;
        long minViewPosition = cursorPosition.orElse(loginPosition);
        if (minViewPosition < 0 || minViewPosition > loginPosition) {
            onRefused.accept(RefusalException.createMalformed(
                    "cursor was not issued by this world: position=" + minViewPosition));
            return;
        }
        var result =
                new Result(hello, createMovement(playerRecord), requireNonNull(player), loginPosition, minViewPosition);
        // The token and the known chunks would otherwise stay in memory for the whole connection.
        hello = Hello.newBuilder().setClientId(hello.getClientId()).build();
        // Otherwise a player could outrun the speed limit by reconnecting.
        boolean isRepeatedLogin =
                services.recentLogins().recordPlayer(playerRecord.getId().getPlayerId());
        Duration travelTime = isRepeatedLogin ? result.movement().revokeInitialAllowance() : Duration.ZERO;
        services.loop().schedule(travelTime, () -> {
            if (!isClosed) {
                onLoggedIn.accept(result);
            }
        });
    }

    private Movement createMovement(PlayerRecord playerRecord) {
        BlockPosition savedPosition =
                playerRecord.getPosition().orElseGet(() -> Movement.computeSpawnPosition(services.world()));
        PlayerIdentity claims = requireNonNull(identity);
        var movement = new Movement(services, new Actor(claims.playerId(), savedPosition, claims.permissions()));
        if (requestedPosition != null) {
            movement.moveToward(requestedPosition);
        }
        return movement;
    }

    private final class LoginRequest extends PendingRequest {
        private final ResourceId startChunk;
        private final long expectedEpoch;

        LoginRequest(ResourceId startChunk, long expectedEpoch) {
            super(startChunk);
            this.startChunk = startChunk;
            this.expectedEpoch = expectedEpoch;
        }

        @Override
        protected PlayerRequest createRequest(long requestId, ResourceId routingChunk, boolean wasRedirected) {
            return new PlayerRequest.Login(
                    requestId,
                    requireNonNull(identity).playerId(),
                    expectedEpoch,
                    hello.getClientId(),
                    hello.getResume());
        }

        @Override
        protected void onFinalReply(PlayerReply reply) {
            switch (reply) {
                case PlayerReply.LoggedIn success -> {
                    loggedIn = success;
                    advanceLogin();
                }
                case PlayerReply.EpochMismatch mismatch ->
                    requests.addRequest(new LoginRequest(startChunk, mismatch.currentEpoch()));
                case PlayerReply.Superseded superseded ->
                    onRefused.accept(
                            RefusalException.createSuperseded(hello.getClientId(), superseded.currentClientId()));
                default -> throw new IllegalStateException("unexpected reply to a login: reply=" + reply);
            }
        }
    }
}
