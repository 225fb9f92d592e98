package dev.wildhearth.worker.player;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A login, or the saving of a position. */
final class ConnectionTask extends PlayerTask {
    /** Client ids that are at most this far apart belong to attempts of one client instance. */
    private static final long MAX_LOGIN_ATTEMPTS = 1 << 16;

    /** Bounds the search for a spawn position, if whole chunks have been filled. */
    private static final int MAX_SPAWN_CHUNK_COUNT = 16;

    private final Engine engine;
    private final PlayerRequest request;
    private ResourceSet resources;

    /** Where the search for a new player's position continues, or null if there is no search. */
    private @Nullable BlockPosition spawnOrigin;

    private int spawnChunkCount;

    ConnectionTask(Context context, PlayerRequest request, GatewayConnection gateway) {
        super(context, request, gateway);
        engine = context.worker().engine();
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
    protected boolean tryExecute() {
        if (request instanceof PlayerRequest.Login login) {
            return tryExecuteLogin(login, getPlayerRecord());
        }
        savePosition((PlayerRequest.SavePosition) request, getPlayerRecord());
        return true;
    }

    /** A login does not fail because the spawn's chunk is unavailable. */
    @Override
    protected boolean tryRefuse(Outcome outcome) {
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
        long lastSequenceNumber = player.getLastSequenceNumber();
        if (isSuperseded(login, player)) {
            commitSuperseded();
        } else if (login.expectedEpoch() != epoch) {
            commitRead(_ -> new PlayerReply.EpochMismatch(login.requestId(), epoch));
        } else {
            var mutations = new ArrayList<Mutation>(List.of(new Mutation.SetConnection(epoch + 1, login.clientId())));
            Mutation.SetTravelOrigin travelOrigin = login.travelOrigin();
            BlockPosition origin = spawnOrigin;
            if (origin != null && player.getPosition().isEmpty()) {
                BlockPosition position =
                        SpawnSearch.findFreePosition((Chunk) requireNonNull(findResource(origin.getChunkId())), origin);
                if (position == null) {
                    selectSpawnOrigin(new BlockPosition(origin.x() + BlockPosition.CHUNK_SIDE, origin.y(), origin.z()));
                    return false;
                }
                mutations.add(new Mutation.SetPosition(position));
                travelOrigin = new Mutation.SetTravelOrigin(position, travelOrigin.unixMillis());
            }
            mutations.add(travelOrigin);
            commitMutations(
                    player,
                    mutations,
                    commit -> new PlayerReply.LoggedIn(
                            login.requestId(), epoch + 1, lastSequenceNumber, commit.position()));
        }
        return true;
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
            commitMutations(
                    player,
                    List.of(new Mutation.SetPosition(save.travelOrigin().position()), save.travelOrigin()),
                    _ -> new PlayerReply.LoggedOut(save.requestId()));
        }
    }

    private void commitMutations(
            PlayerRecord player, List<Mutation> mutations, Function<Commit, PlayerReply> replyFactory) {
        mutations.forEach(player::apply);
        commitChanges(List.of(new ResourceChange(player, mutations)), 0, 0, replyFactory);
    }
}
