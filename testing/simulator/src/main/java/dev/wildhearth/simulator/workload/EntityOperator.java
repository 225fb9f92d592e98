package dev.wildhearth.simulator.workload;

import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.EntityPlugin;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.world.Ban;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** An administrator who bans the owners of entities for a while, and deploys versions of the {@link EntityPlugin}. */
final class EntityOperator {
    private final SimulatedCluster cluster;
    private final Choices choices;
    private final PlacementClient placement;
    private final BanClient bans;
    private final Set<Long> bannedIds = new HashSet<>();
    private final Set<Long> everBannedIds = new HashSet<>();

    EntityOperator(SimulatedCluster cluster, Choices choices) {
        this.cluster = cluster;
        this.choices = choices;
        NodeContext context = cluster.startClientHost();
        placement = new PlacementClient(context);
        bans = new BanClient(context, placement);
    }

    /** The ban suspends the steps of the player's entities, and ends within two seconds of its confirmation. */
    void banPlayer(long playerId) {
        everBannedIds.add(playerId);
        if (bannedIds.add(playerId)) {
            cluster.getTrace().addCount("bans", 1);
            Duration duration = choices.drawDuration(1, 2000);
            var _ = bans.setBan(playerId, Optional.of(new Ban(Ban.PERMANENT, true, "")))
                    .whenComplete((_, _) -> cluster.getSimulation().schedule(duration, () -> liftBan(playerId)));
        }
    }

    boolean wasBanned(long playerId) {
        return everBannedIds.contains(playerId);
    }

    /** A version has the number of its rollout. The request can be lost. */
    void deployNextVersion() {
        long number = placement.getRollout().number() + 1;
        placement.sendRequest(new PlacementProtocol.ActivatePlugins(number, Long.toString(number), ""));
    }

    /** Waits until no player is banned and all rules are deployed. Faults must have ended. */
    void finishOperations() {
        cluster.waitUntil(bannedIds::isEmpty, () -> "bans are not lifted: playerIds=" + bannedIds);
        // A request for an earlier rollout, which may still be in flight, has no effect after this one.
        long finalNumber = Math.ceilDiv(placement.getRollout().number() + 1, EntityPlugin.VERSION_COUNT)
                * EntityPlugin.VERSION_COUNT;
        cluster.waitUntil(
                () -> {
                    if (placement.getRollout().number() < finalNumber) {
                        deployNextVersion();
                    }
                    return placement.getRollout().number() == finalNumber
                            && placement.getRollout().isComplete();
                },
                () -> "the deployment does not finish: rollout=" + placement.getRollout());
        cluster.getTrace().addCount("deployments", finalNumber);
    }

    private void liftBan(long playerId) {
        var _ = bans.setBan(playerId, Optional.empty()).whenComplete((_, failure) -> {
            if (failure == null) {
                bannedIds.remove(playerId);
            } else {
                liftBan(playerId);
            }
        });
    }
}
