package dev.wildhearth.worker.player;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.MachineSuspensions;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A ban, a kick or the lifting of a ban. The new epoch fences every edit of the player's current connection. */
final class BanTask extends PlayerTask {
    private final PlayerRequest.SetBan request;
    private final ResourceSet resources;

    BanTask(Context context, PlayerRequest.SetBan request, GatewayConnection gateway) {
        super(context, request, gateway);
        this.request = request;
        resources = context.worker()
                .engine()
                .declareRecords(ResourceId.ofPlayer(request.playerId()), MachineSuspensions.RESOURCE_ID);
    }

    @Override
    public ResourceSet getResources() {
        return resources;
    }

    @Override
    protected Object createFailureKey() {
        return List.of(BanTask.class, getPlayerId());
    }

    @Override
    protected boolean tryExecute() {
        PlayerRecord player = getPlayerRecord();
        long epoch = player.getEpoch();
        long nowMillis = getWorker().getWorldClock().getMillis();
        Optional<Ban> newBan = request.ban()
                .map(ban -> ban.withWorldEnd(request.startUnixMillis(), nowMillis))
                .map(ban -> player.isErased() ? ban.withoutReason() : ban);
        Optional<Ban> activeBan = Ban.readFrom(player).filter(ban -> ban.isActiveAt(nowMillis));
        boolean wasBanned = activeBan.isPresent();
        // A kick must not replace an active ban.
        boolean isRedundant =
                request.ban().map(ban -> ban.isKick() && wasBanned).orElse(!wasBanned);
        if (request.expectedEpoch() != epoch) {
            commitRead(_ -> new PlayerReply.EpochMismatch(requestId, epoch));
        } else if (isRedundant) {
            commitRead(_ -> new PlayerReply.BanSet(requestId, wasBanned));
        } else if (wasBanned
                && newBan.filter(ban -> ban.endWorldMillis() < activeBan.get().endWorldMillis())
                        .isPresent()) {
            commitRead(_ -> new PlayerReply.BanRefused(
                    requestId, "the player has a ban that ends later; unban first to shorten it"));
        } else if (activeBan.filter(Ban::suspendsMachines).isPresent()
                && request.ban().filter(ban -> !ban.suspendsMachines()).isPresent()) {
            commitRead(_ -> new PlayerReply.BanRefused(
                    requestId, "the active ban suspends the player's machines; suspend them again, or unban first"));
        } else {
            commitBan(player, newBan, wasBanned, nowMillis);
        }
        return true;
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        return false;
    }

    private void commitBan(PlayerRecord player, Optional<Ban> newBan, boolean wasBanned, long nowMillis) {
        Resource listResource = requireNonNull(findResource(MachineSuspensions.RESOURCE_ID));
        MachineSuspensions previous = MachineSuspensions.readFrom(listResource);
        long suspensionEndMillis =
                newBan.filter(Ban::suspendsMachines).map(Ban::endWorldMillis).orElse(0L);
        MachineSuspensions suspensions = previous.withEnd(request.playerId(), suspensionEndMillis, nowMillis);
        if (suspensions.endWorldMillisByOwner().size() > MachineSuspensions.MAX_OWNER_COUNT) {
            commitRead(_ -> new PlayerReply.BanRefused(
                    requestId, "too many bans suspend machines: limit=" + MachineSuspensions.MAX_OWNER_COUNT));
            return;
        }
        var changes = new ArrayList<ResourceChange>();
        if (!suspensions.equals(previous)) {
            changes.add(applyMutations(listResource, List.of(suspensions.toMutation())));
        }
        changes.add(applyMutations(
                player,
                List.of(
                        Ban.createMutation(newBan),
                        new Mutation.SetConnection(player.getEpoch() + 1, Ban.NO_CLIENT_ID))));
        commitChanges(changes, 0, 0, _ -> new PlayerReply.BanSet(requestId, wasBanned));
    }

    private static ResourceChange applyMutations(Resource resource, List<Mutation> mutations) {
        mutations.forEach(resource::apply);
        return new ResourceChange(resource, mutations);
    }
}
