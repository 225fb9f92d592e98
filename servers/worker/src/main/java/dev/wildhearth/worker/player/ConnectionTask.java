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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A login, its cancellation, or the saving of a position, which may be a logout. */
final class ConnectionTask extends PlayerTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionTask.class);

    /** Client ids that are at most this far apart belong to attempts of one client instance. */
    private static final long MAX_LOGIN_ATTEMPTS = 1 << 16;

    /** Bounds the search for a spawn position, if whole chunks have been filled. */
    private static final int MAX_SPAWN_CHUNK_COUNT = 16;

    private record RuleSelection(boolean spawns, boolean logsOut, boolean logsIn, BlockPosition position) {}

    private final Engine engine;
    private final RuleRunner rules;
    private final PlayerBudgets budgets;
    private final PlayerRequest request;
    private ResourceSet resources;

    /** Where the search for a new player's position continues, or null if there is no search. */
    private @Nullable BlockPosition spawnOrigin;

    private int spawnChunkCount;

    /** The result of the search. */
    private @Nullable BlockPosition freePosition;

    /** Null if no rule is to run. */
    private @Nullable SessionEdit sessionEdit;

    /** What {@link #sessionEdit} was created for. Another worker may change the record while the rules wait for resources. */
    private @Nullable RuleSelection preparedSelection;

    ConnectionTask(
            Context context,
            RuleRunner rules,
            PlayerBudgets budgets,
            PlayerRequest request,
            GatewayConnection gateway) {
        super(context, request, gateway);
        engine = context.worker().engine();
        this.rules = rules;
        this.budgets = budgets;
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
        return switch (request) {
            case PlayerRequest.Login login -> tryExecuteLogin(login, getPlayerRecord());
            case PlayerRequest.AbortLogin abort -> tryAbortLogin(abort, getPlayerRecord());
            default -> trySavePosition((PlayerRequest.SavePosition) request, getPlayerRecord());
        };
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
        } else if (isSuperseded(login, player) || AbortedLogins.containsConnection(player, login.connectionId())) {
            commitSuperseded();
        } else if (login.expectedEpoch() != epoch) {
            commitRead(_ -> new PlayerReply.EpochMismatch(login.requestId(), epoch));
        } else if (budgets.hasCharges(request.playerId())
                && budgets.findRefusal(request.playerId(), getWorker().loop().getMonotonicNanos()) != null) {
            // No rule may be skipped, so the gateway repeats the login until earlier sessions' rules are paid for.
            onAborted();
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
        Optional<SessionMarker> session = SessionMarker.readFrom(player);
        boolean startsSession = runsSessionRules()
                && session.filter(marker -> continuesSession(login, marker)).isEmpty();
        var selection =
                new RuleSelection(!player.hasLoggedIn(), startsSession && session.isPresent(), startsSession, position);
        return tryRunRules(selection, login.permissions(), 0, () -> commitLogin(login, player, foundPosition));
    }

    /** A connection logs in again if the reply to its first login was lost. Only the last client's resume gets here. */
    private static boolean continuesSession(PlayerRequest.Login login, SessionMarker marker) {
        return marker.hasConnection(login.connectionId())
                || (login.isResume() && (login.isMove() || marker.isMoving()));
    }

    /** Calls {@code committer} once the selected rules, if any, are applied. Returns false if the resources have changed. */
    private boolean tryRunRules(
            RuleSelection selection, List<String> permissions, long completedTeleportNumber, Runnable committer) {
        if (!selection.equals(preparedSelection)) {
            preparedSelection = selection;
            var edit = new SessionEdit(
                    engine, new Actor(getPlayerId(), selection.position(), permissions), completedTeleportNumber);
            if (selection.spawns()) {
                edit.addSpawnRule();
            }
            if (selection.logsOut()) {
                edit.addLogoutRules();
            }
            if (selection.logsIn()) {
                edit.addLoginRules();
            }
            if (trySelectRules(edit)) {
                return false;
            }
        }
        if (sessionEdit == null) {
            committer.run();
            return true;
        }
        switch (sessionEdit.runRules(edit -> rules.hasUniqueItemIds()
                ? rules.executeEdit(edit, selection.position().getChunkId())
                : new ExecutionResult.Deferred())) {
            case ExecutionResult.Applied _ -> {
                output = sessionEdit.collectOutput();
                committer.run();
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

    /** Returns whether {@code edit} has a rule, in which case the resources have changed. */
    private boolean trySelectRules(SessionEdit edit) {
        sessionEdit = edit.isEmpty() ? null : edit;
        if (sessionEdit != null) {
            resources = edit.getResources();
        }
        return sessionEdit != null;
    }

    private void skipFailedRule(SessionEdit edit, String reason) {
        LOGGER.warn(
                "a spawn, login or logout rule has failed, and is skipped: playerId={} ruleId={} reason={}",
                request.playerId(),
                edit.removeFailedRule(),
                reason);
        selectSpawnOrigin(null);
        var _ = trySelectRules(edit);
    }

    /** {@code foundPosition} is the result of the search, for a player who has no position. */
    private void commitLogin(PlayerRequest.Login login, PlayerRecord player, @Nullable BlockPosition foundPosition) {
        long epoch = player.getEpoch() + 1;
        long lastSequenceNumber = player.getLastSequenceNumber();
        var mutations = new ArrayList<Mutation>(List.of(new Mutation.SetConnection(epoch, login.clientId())));
        Mutation.SetTravelOrigin travelOrigin = login.travelOrigin();
        BlockPosition spawnPosition = sessionEdit == null
                ? foundPosition
                : sessionEdit.findSpawnPosition().orElse(foundPosition);
        if (spawnPosition != null) {
            mutations.add(new Mutation.SetPosition(spawnPosition));
            travelOrigin = new Mutation.SetTravelOrigin(spawnPosition, travelOrigin.unixMillis());
        }
        mutations.add(travelOrigin);
        AbortedLogins.createRemoval(player).ifPresent(mutations::add);
        if (runsSessionRules() || SessionMarker.readFrom(player).isPresent()) {
            mutations.add(new SessionMarker(login.connectionId(), false).toMutation());
        }
        commitWithRules(
                player,
                () -> mutations,
                commit -> new PlayerReply.LoggedIn(login.requestId(), epoch, lastSequenceNumber, commit.position()));
    }

    /**
     * Commits one edit for each rule. The last one also has the result of {@code recordMutations}, which is called after
     * the rules' changes. An undo recognizes a login or logout rule's edit by the session marker or the travel origin.
     */
    private void commitWithRules(
            PlayerRecord player, Supplier<List<Mutation>> recordMutations, Function<Commit, PlayerReply> replyFactory) {
        List<SessionEdit.RuleResult> results = sessionEdit == null ? List.of() : sessionEdit.listResults();
        long logBytes = results.stream()
                .mapToLong(result -> result.applied().logBytes())
                .sum();
        if (logBytes >= EditCost.WRITTEN_BYTES_PER_COST) {
            budgets.chargeAmount(
                    request.playerId(),
                    (int) (logBytes / EditCost.WRITTEN_BYTES_PER_COST),
                    getWorker().loop().getMonotonicNanos());
        }
        for (SessionEdit.RuleResult result : results.subList(0, Math.max(0, results.size() - 1))) {
            List<ResourceChange> changes = result.applyChanges();
            if (!result.isSpawn()) {
                ResourceChange.applyMutation(
                        changes,
                        player,
                        SessionMarker.readFrom(player)
                                .map(SessionMarker::toMutation)
                                .orElse(SessionMarker.REMOVAL));
            }
            addPrecedingStep(changes, result.ruleId());
        }
        SessionEdit.RuleResult last = results.isEmpty() ? null : results.getLast();
        List<ResourceChange> changes = last == null ? new ArrayList<>(1) : last.applyChanges();
        recordMutations.get().forEach(mutation -> ResourceChange.applyMutation(changes, player, mutation));
        if (last == null || last.isSpawn()) {
            commitChanges(changes, 0, last == null ? 0 : last.ruleId(), replyFactory);
        } else {
            // A logout and a login can share a batch, and an undo must tell the changes of their rules apart.
            commitAsStep(changes, last.ruleId(), replyFactory);
        }
    }

    /**
     * Before that version, gateways report no logout. While the plug-ins have no session rule, an open session stays open,
     * so that its logout rules still run after a rollback.
     */
    private boolean runsSessionRules() {
        return engine.getRules().hasSessionRules() && rules.getClusterVersion() >= EntityState.CLUSTER_VERSION;
    }

    /** A marker shows that the cluster has the version for session rules. */
    private boolean isLogoutDue(PlayerRecord player) {
        return engine.getRules().hasSessionRules()
                && SessionMarker.readFrom(player).isPresent();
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
        BlockPosition position = save.travelOrigin().position();
        boolean logsOut = save.isLogout() && isLogoutDue(player);
        if (save.epoch() == player.getEpoch()) {
            return tryRunRules(
                    new RuleSelection(false, logsOut, false, position),
                    List.of(),
                    save.teleportNumber(),
                    () -> commitWithRules(
                            player,
                            () -> listPositionMutations(save, player, logsOut),
                            _ -> new PlayerReply.LoggedOut(save.requestId())));
        }
        if (logsOut && player.getClientId() == Ban.NO_CLIENT_ID) {
            // A ban or kick has ended the last connection, which need not be that of the request.
            return save.epoch() == player.getEpoch() - 1
                    ? tryLogOut(player, position, save.teleportNumber(), List.of())
                    : tryLogOut(player, getSavedPosition(player), 0, List.of());
        }
        commitSuperseded();
        return true;
    }

    /** A connection whose first reply was lost can have both a committed login and one under way. */
    private boolean tryAbortLogin(PlayerRequest.AbortLogin abort, PlayerRecord player) {
        boolean needsFence = engine.getRules().hasSessionRules()
                && player.getEpoch() == abort.expectedEpoch()
                && !player.isErased()
                && !AbortedLogins.containsConnection(player, abort.connectionId());
        List<Mutation> fence =
                needsFence ? List.of(AbortedLogins.createAddition(player, abort.connectionId())) : List.of();
        if (isLogoutDue(player) && SessionMarker.readFrom(player).orElseThrow().hasConnection(abort.connectionId())) {
            return tryLogOut(player, getSavedPosition(player), 0, fence);
        }
        var changes = new ArrayList<ResourceChange>(1);
        fence.forEach(mutation -> ResourceChange.applyMutation(changes, player, mutation));
        commitChanges(changes, 0, 0, _ -> new PlayerReply.LoggedOut(abort.requestId()));
        return true;
    }

    /** Runs the logout rules without saving a position. Returns false if they need other resources. */
    private boolean tryLogOut(
            PlayerRecord player, BlockPosition position, long completedTeleportNumber, List<Mutation> otherMutations) {
        var mutations = new ArrayList<>(otherMutations);
        mutations.add(SessionMarker.REMOVAL);
        return tryRunRules(
                new RuleSelection(false, true, false, position),
                List.of(),
                completedTeleportNumber,
                () -> commitWithRules(player, () -> mutations, _ -> new PlayerReply.LoggedOut(request.requestId())));
    }

    /** {@code player} has logged in, which sets a travel origin. */
    private static BlockPosition getSavedPosition(PlayerRecord player) {
        return player.getPosition()
                .orElseGet(() -> player.getTravelOrigin().orElseThrow().position());
    }

    private static List<Mutation> listPositionMutations(
            PlayerRequest.SavePosition save, PlayerRecord player, boolean logsOut) {
        var mutations = new ArrayList<Mutation>(
                List.of(new Mutation.SetPosition(save.travelOrigin().position()), save.travelOrigin()));
        Teleport teleport = player.findPendingTeleport();
        if (teleport != null && teleport.number() == save.teleportNumber()) {
            mutations.add(new Mutation.SetCustomData(Teleport.DATA_KEY, new byte[0]));
        }
        if (logsOut) {
            mutations.add(SessionMarker.REMOVAL);
        } else if (save.isMove()) {
            SessionMarker.readFrom(player)
                    .ifPresent(marker -> mutations.add(new SessionMarker(marker.connectionId(), true).toMutation()));
        }
        return mutations;
    }
}
