package dev.wildhearth.worker.player;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PlayerSpawn;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A login, or the saving of a position. */
final class ConnectionTask extends PlayerTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionTask.class);

    /** Client ids that are at most this far apart belong to attempts of one client instance. */
    private static final long MAX_LOGIN_ATTEMPTS = 1 << 16;

    /** Bounds the search for a spawn position, if whole chunks have been filled. */
    private static final int MAX_SPAWN_CHUNK_COUNT = 16;

    private final Engine engine;
    private final RuleRunner rules;
    private final PlayerRequest request;
    private ResourceSet resources;

    /** Where the search for a new player's position continues, or null if there is no search. */
    private @Nullable BlockPosition spawnOrigin;

    private int spawnChunkCount;

    /** The result of the search. */
    private @Nullable BlockPosition freePosition;

    private @Nullable PlayerSpawn spawn;
    private boolean hasSpawnRuleFailed;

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
        return List.of(request.getClass(), getPlayerId(), spawn != null, spawnOrigin != null);
    }

    @Override
    protected boolean tryExecute() {
        if (request instanceof PlayerRequest.Login login) {
            return tryExecuteLogin(login, getPlayerRecord());
        }
        savePosition((PlayerRequest.SavePosition) request, getPlayerRecord());
        return true;
    }

    /** The search skips an unavailable chunk. The spawn rule runs only once, so the gateway retries that login. */
    @Override
    protected boolean tryRefuse(Outcome outcome) {
        if (spawn != null) {
            if (Refusals.isUnavailability(outcome)) {
                return false;
            }
            skipSpawnRule(outcome.reason());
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

    /** Returns false if the spawn rule needs other resources. */
    private boolean tryCommitLogin(PlayerRequest.Login login, PlayerRecord player) {
        BlockPosition position = player.getPosition().isEmpty() ? freePosition : null;
        boolean needsSpawnRule = !player.hasLoggedIn() && !hasSpawnRuleFailed;
        if (needsSpawnRule && spawn != null) {
            return tryRunSpawnRule(login, player, spawn);
        }
        if (needsSpawnRule) {
            BlockPosition defaultPosition =
                    position != null ? position : login.travelOrigin().position();
            spawn = rules.getEngine()
                    .prepareSpawn(new Actor(login.playerId(), defaultPosition, login.permissions()))
                    .orElse(null);
            if (spawn != null) {
                resources = spawn.getEdit().getResources();
                return false;
            }
        }
        commitLogin(login, player, new ArrayList<>(), position, 0);
        return true;
    }

    private boolean tryRunSpawnRule(PlayerRequest.Login login, PlayerRecord player, PlayerSpawn prepared) {
        switch (rules.executeEdit(
                prepared.getEdit(), login.travelOrigin().position().getChunkId())) {
            case ExecutionResult.Applied applied -> {
                output = applied.output();
                commitLogin(login, player, applied.changes(), prepared.getPosition(), prepared.getRuleId());
            }
            case ExecutionResult.Deferred() -> onAborted();
            case ExecutionResult.Rejected rejected -> {
                skipSpawnRule(rejected.reason());
                return false;
            }
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    private void skipSpawnRule(String reason) {
        LOGGER.warn(
                "the spawn rule has failed, so the player starts at the default position: playerId={} reason={}",
                request.playerId(),
                reason);
        hasSpawnRuleFailed = true;
        spawn = null;
        selectSpawnOrigin(null);
    }

    /** {@code spawnPosition} is null unless this login gives the player a position. */
    private void commitLogin(
            PlayerRequest.Login login,
            PlayerRecord player,
            List<ResourceChange> changes,
            @Nullable BlockPosition spawnPosition,
            int ruleId) {
        long epoch = player.getEpoch() + 1;
        long lastSequenceNumber = player.getLastSequenceNumber();
        ResourceChange.applyMutation(changes, player, new Mutation.SetConnection(epoch, login.clientId()));
        Mutation.SetTravelOrigin travelOrigin = login.travelOrigin();
        if (spawnPosition != null) {
            ResourceChange.applyMutation(changes, player, new Mutation.SetPosition(spawnPosition));
            travelOrigin = new Mutation.SetTravelOrigin(spawnPosition, travelOrigin.unixMillis());
        }
        ResourceChange.applyMutation(changes, player, travelOrigin);
        commitChanges(
                changes,
                0,
                ruleId,
                commit -> new PlayerReply.LoggedIn(login.requestId(), epoch, lastSequenceNumber, commit.position()));
    }

    /** A kick refuses only the client that it disconnected. A record without an epoch has had no kick. */
    private Optional<Ban> findApplicableBan(PlayerRequest.Login login, PlayerRecord player) {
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

    private void savePosition(PlayerRequest.SavePosition save, PlayerRecord player) {
        if (save.epoch() != player.getEpoch()) {
            commitSuperseded();
        } else {
            var changes = new ArrayList<ResourceChange>(1);
            ResourceChange.applyMutation(
                    changes,
                    player,
                    new Mutation.SetPosition(save.travelOrigin().position()));
            ResourceChange.applyMutation(changes, player, save.travelOrigin());
            Teleport teleport = player.findPendingTeleport();
            if (teleport != null && teleport.number() == save.teleportNumber()) {
                ResourceChange.applyMutation(
                        changes, player, new Mutation.SetCustomData(Teleport.DATA_KEY, new byte[0]));
            }
            commitChanges(changes, 0, 0, _ -> new PlayerReply.LoggedOut(save.requestId()));
        }
    }
}
