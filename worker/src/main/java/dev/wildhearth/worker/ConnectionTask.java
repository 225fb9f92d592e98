package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.LongFunction;

/** A login or logout. */
final class ConnectionTask extends PlayerTask {
    /** Client ids that are at most this far apart belong to attempts of one client instance. */
    private static final long MAX_LOGIN_ATTEMPTS = 1 << 16;

    private final PlayerRequest request;
    private final ResourceSet resources;

    ConnectionTask(Session session, PlayerRequest request, GatewayConnection gateway) {
        super(session, request, gateway);
        this.request = request;
        resources = session.services
                .engine()
                .prepareEmptyEdit(ResourceId.ofPlayer(request.playerId()))
                .getResources();
    }

    @Override
    ResourceSet getResources() {
        return resources;
    }

    @Override
    boolean tryExecute() {
        if (request instanceof PlayerRequest.Login login) {
            executeLogin(login, getPlayerRecord());
        } else {
            executeLogout((PlayerRequest.Logout) request, getPlayerRecord());
        }
        return true;
    }

    @Override
    boolean tryExpire() {
        return false;
    }

    private void executeLogin(PlayerRequest.Login login, PlayerRecord player) {
        long epoch = player.getEpoch();
        long lastSequenceNumber = player.getLastSequenceNumber();
        if (isSuperseded(login, player)) {
            commitSuperseded();
        } else if (login.expectedEpoch() != epoch) {
            commitRead(_ -> new PlayerReply.EpochMismatch(login.requestId(), epoch));
        } else {
            commitMutation(
                    player,
                    new Mutation.SetConnection(epoch + 1, login.clientId()),
                    position -> new PlayerReply.LoggedIn(login.requestId(), epoch + 1, lastSequenceNumber, position));
        }
    }

    /** A resume is superseded by any other client's login, and a first login by a later attempt of its own client. */
    private static boolean isSuperseded(PlayerRequest.Login login, PlayerRecord player) {
        long idDifference = player.getClientId() - login.clientId();
        return login.isResume() ? idDifference != 0 : idDifference > 0 && idDifference <= MAX_LOGIN_ATTEMPTS;
    }

    private void executeLogout(PlayerRequest.Logout logout, PlayerRecord player) {
        if (logout.epoch() != player.getEpoch()) {
            commitSuperseded();
        } else {
            commitMutation(
                    player,
                    new Mutation.SetPosition(logout.position()),
                    _ -> new PlayerReply.LoggedOut(logout.requestId()));
        }
    }

    private void commitMutation(PlayerRecord player, Mutation mutation, LongFunction<PlayerReply> replyFactory) {
        player.apply(mutation);
        commitChanges(List.of(new ResourceChange(player, List.of(mutation))), 0, 0, replyFactory);
    }
}
