package dev.wildhearth.worker.player;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.engine.SessionEdit;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A login, or the saving of a position, which may be a logout. */
final class ConnectionTask extends PlayerTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionTask.class);

    /** Client ids that are at most this far apart belong to attempts of one client instance. */
    private static final long MAX_LOGIN_ATTEMPTS = 1 << 16;

    /** Bounds the search for a spawn position, if whole chunks have been filled. */
    private static final int MAX_SPAWN_CHUNK_COUNT = 16;

    private record PlayerState(boolean hasLoggedIn, boolean hasSession) {}

    private final Engine engine;
    private final RuleRunner rules;
    private final PlayerRequest request;
    private ResourceSet resources;

    /** Where the search for a new player's position continues, or null if there is no search. */
    private @Nullable BlockPosition spawnOrigin;

    private int spawnChunkCount;

    /** The result of the search. */
    private @Nullable BlockPosition freePosition;

    /** Null if no rule is to run. */
    private @Nullable SessionEdit sessionEdit;

    /** The state for which the rules were selected. Another worker may change it while they wait for resources. */
    private @Nullable PlayerState preparedState;

    ConnectionTask(Context context, RuleRunner rules, PlayerRequest request, GatewayConnection gateway) {
        super(context, request, gateway);
        engine = context.worker().engine();
        this.rules = rules;
        this.request = request;
        selectSpawnOrigin(
                request instanceof PlayerRequest.Login login && login.needsSpawn()
                        ? login.travelOrigin().position()
                        : null);
    }

    @Override
    public ResourceSet getResources() {
        return resources;
    }

    @Override
    protected Object createFailureKey() {
        return List.of(
                request.getClass(),
                getPlayerId(),
                sessionEdit == null ? 0 : sessionEdit.getRuleId(),
                spawnOrigin != null);
    }

    @Override
    protected boolean tryExecute() {
        if (request instanceof PlayerRequest.Login login) {
            return tryExecuteLogin(login, getPlayerRecord());
        }
        return trySavePosition((PlayerRequest.SavePosition) request, getPlayerRecord());
    }

    /** The search skips an unavailable chunk. A rule runs only once, so the gateway retries that request. */
    @Override
    protected boolean tryRefuse(Outcome outcome) {
        if (sessionEdit != null) {
            if (Refusals.isUnavailability(outcome)) {
                return false;
            }
            skipFailedRule(sessionEdit, outcome.reason());
            return true;
        }
        boolean isSearching = spawnOrigin != null;
        selectSpawnOrigin(null);
        return isSearching;
    }

    private void selectSpawnOrigin(@Nullable BlockPosition origin) {
        resources =
                engine.prepareEmptyEdit(ResourceId.ofPlayer(request.playerId())).getResources();
        boolean isSearchable = origin != null
                && engine.getWorld().contains(origin.getChunkId())
                && ++spawnChunkCount <= MAX_SPAWN_CHUNK_COUNT;
        spawnOrigin = isSearchable ? origin : null;
        if (spawnOrigin != null) {
            resources.addChunkWithBlocks(spawnOrigin);
        }
    }

    private boolean tryExecuteLogin(PlayerRequest.Login login, PlayerRecord player) {
        long epoch = player.getEpoch();
        Optional<Ban> ban = findApplicableBan(login, player);
        if (ban.isPresent()) {
            commitRead(_ -> new PlayerReply.Banned(login.requestId(), ban.get()));
        } else if (isSuperseded(login, player)) {
            commitSuperseded();
        } else if (login.expectedEpoch() != epoch) {
            commitRead(_ -> new PlayerReply.EpochMismatch(login.requestId(), epoch));
        } else {
            return trySearchSpawn(player) && tryCommitLogin(login, player);
        }
        return true;
    }

    /** Returns false if the search continues in another chunk. */
    private boolean trySearchSpawn(PlayerRecord player) {
        BlockPosition origin = spawnOrigin;
        if (origin == null || player.getPosition().isPresent()) {
            return true;
        }
        freePosition = SpawnSearch.findFreePosition((Chunk) requireNonNull(findResource(origin.getChunkId())), origin);
        if (freePosition == null) {
            selectSpawnOrigin(new BlockPosition(origin.x() + BlockPosition.CHUNK_SIDE, origin.y(), origin.z()));
            return false;
        }
        spawnOrigin = null;
        return true;
    }

    /** Returns false if the rules need other resources. */
    private boolean tryCommitLogin(PlayerRequest.Login login, PlayerRecord player) {
        BlockPosition foundPosition = player.getPosition().isEmpty() ? freePosition : null;
        BlockPosition position = foundPosition != null
                ? foundPosition
                : player.getPosition().orElse(login.travelOrigin().position());
        var state = new PlayerState(player.hasLoggedIn(), hasSession(player));
        if (!state.equals(preparedState)) {
            var edit = new SessionEdit(engine, new Actor(login.playerId(), position, login.permissions()));
            if (!state.hasLoggedIn()) {
                edit.addSpawnRule();
            }
            if (runsSessionRules()) {
                if (state.hasSession()) {
                    edit.addLogoutRules();
                }
                edit.addLoginRules();
            }
            if (trySelectRules(edit, state)) {
                return false;
            }
        }
        return tryRunRules(position, changes -> commitLogin(login, player, changes, foundPosition));
    }

    /** Returns whether {@code edit} has a rule, in which case the resources have changed. */
    private boolean trySelectRules(SessionEdit edit, PlayerState state) {
        preparedState = state;
        sessionEdit = edit.isEmpty() ? null : edit;
        if (sessionEdit != null) {
            resources = edit.getEdit().getResources();
        }
        return sessionEdit != null;
    }

    /** Passes the changes of the rules, if any, to {@code committer}. Returns false if the resources have changed. */
    private boolean tryRunRules(BlockPosition position, Consumer<List<ResourceChange>> committer) {
        if (sessionEdit == null) {
            committer.accept(new ArrayList<>(1));
            return true;
        }
        switch (rules.executeEdit(sessionEdit.getEdit(), position.getChunkId())) {
            case ExecutionResult.Applied applied -> {
                output = applied.output();
                committer.accept(applied.changes());
            }
            case ExecutionResult.Deferred() -> onAborted();
            case ExecutionResult.Rejected rejected -> {
                skipFailedRule(sessionEdit, rejected.reason());
                return false;
            }
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    private void skipFailedRule(SessionEdit edit, String reason) {
        LOGGER.warn(
                "a spawn, login or logout rule has failed, and is skipped: playerId={} ruleId={} reason={}",
                request.playerId(),
                edit.removeFailedRule(),
                reason);
        selectSpawnOrigin(null);
        var _ = trySelectRules(edit, requireNonNull(preparedState));
    }

    /** {@code foundPosition} is the result of the search, for a player who has no position. */
    private void commitLogin(
            PlayerRequest.Login login,
            PlayerRecord player,
            List<ResourceChange> changes,
            @Nullable BlockPosition foundPosition) {
        long epoch = player.getEpoch() + 1;
        long lastSequenceNumber = player.getLastSequenceNumber();
        ResourceChange.applyMutation(changes, player, new Mutation.SetConnection(epoch, login.clientId()));
        Mutation.SetTravelOrigin travelOrigin = login.travelOrigin();
        BlockPosition spawnPosition = sessionEdit == null
                ? foundPosition
                : sessionEdit.findSpawnPosition().orElse(foundPosition);
        if (spawnPosition != null) {
            ResourceChange.applyMutation(changes, player, new Mutation.SetPosition(spawnPosition));
            travelOrigin = new Mutation.SetTravelOrigin(spawnPosition, travelOrigin.unixMillis());
        }
        ResourceChange.applyMutation(changes, player, travelOrigin);
        setSession(changes, player, runsSessionRules());
        commitWithRules(
                changes,
                commit -> new PlayerReply.LoggedIn(login.requestId(), epoch, lastSequenceNumber, commit.position()));
    }

    /** A logout and a login can share a batch, and an undo must tell the changes of their rules apart. */
    private void commitWithRules(List<ResourceChange> changes, Function<Commit, PlayerReply> replyFactory) {
        if (sessionEdit != null && sessionEdit.hasSessionRule()) {
            commitAsStep(changes, sessionEdit.getRuleId(), replyFactory);
        } else {
            commitChanges(changes, 0, sessionEdit == null ? 0 : sessionEdit.getRuleId(), replyFactory);
        }
    }

    /** Before that version, gateways report no logout. */
    private boolean runsSessionRules() {
        return engine.getRules().hasSessionRules() && rules.getClusterVersion() >= EntityState.CLUSTER_VERSION;
    }

    private static boolean hasSession(PlayerRecord player) {
        return player.getCustomValue(PlayerRecord.SESSION_KEY).length > 0;
    }

    private static void setSession(List<ResourceChange> changes, PlayerRecord player, boolean hasSession) {
        if (hasSession != hasSession(player)) {
            ResourceChange.applyMutation(
                    changes,
                    player,
                    new Mutation.SetCustomData(PlayerRecord.SESSION_KEY, new byte[hasSession ? 1 : 0]));
        }
    }

    /** A kick refuses only the client that it disconnected. A record without an epoch has had no kick. */
    private Optional<Ban> findApplicableBan(PlayerRequest.Login login, PlayerRecord player) {
        if (player.isErased()) {
            return Optional.of(Ban.ERASED);
        }
        boolean wasKicked = login.isResume() && player.getEpoch() > 0 && player.getClientId() == Ban.NO_CLIENT_ID;
        long worldMillis = getWorker().getWorldClock().getMillis();
        return Ban.readFrom(player)
                .filter(ban -> ban.isKick() ? wasKicked : ban.isActiveAt(worldMillis))
                .map(ban -> ban.withExpectedEnd(getWorker().loop().getWallClockMillis(), worldMillis))
                .or(() -> wasKicked ? Optional.of(Ban.createKick("")) : Optional.empty());
    }

    /** A resume is superseded by any other client's login, and a first login by a later attempt of its own client. */
    private static boolean isSuperseded(PlayerRequest.Login login, PlayerRecord player) {
        long idDifference = player.getClientId() - login.clientId();
        return login.isResume() ? idDifference != 0 : idDifference > 0 && idDifference <= MAX_LOGIN_ATTEMPTS;
    }

    /** Returns false if the logout rules need other resources. */
    private boolean trySavePosition(PlayerRequest.SavePosition save, PlayerRecord player) {
        if (save.epoch() != player.getEpoch()) {
            commitSuperseded();
            return true;
        }
        BlockPosition position = save.travelOrigin().position();
        var state = new PlayerState(true, save.isLogout() && hasSession(player));
        if (!state.hasSession()) {
            sessionEdit = null;
        } else if (!state.equals(preparedState)) {
            var edit = new SessionEdit(engine, new Actor(save.playerId(), position, List.of()));
            edit.addLogoutRules();
            if (trySelectRules(edit, state)) {
                return false;
            }
        }
        return tryRunRules(position, changes -> commitPosition(save, player, changes));
    }

    private void commitPosition(PlayerRequest.SavePosition save, PlayerRecord player, List<ResourceChange> changes) {
        ResourceChange.applyMutation(
                changes, player, new Mutation.SetPosition(save.travelOrigin().position()));
        ResourceChange.applyMutation(changes, player, save.travelOrigin());
        Teleport teleport = player.findPendingTeleport();
        if (teleport != null && teleport.number() == save.teleportNumber()) {
            ResourceChange.applyMutation(changes, player, new Mutation.SetCustomData(Teleport.DATA_KEY, new byte[0]));
        }
        if (save.isLogout()) {
            setSession(changes, player, false);
        }
        commitWithRules(changes, _ -> new PlayerReply.LoggedOut(save.requestId()));
    }
}
