package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Looks players up in a {@link GatewayPlan}. */
public final class GatewayTable {
    private final WorkerTable workers;
    private final RegionMap homes;
    private final List<GatewayPlan.Share> shares;
    private final Int2ObjectMap<GatewayPlan.Share> sharesByIndex = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<List<NodeId>> crowdGatewaysBySlot = new Int2ObjectOpenHashMap<>();

    public GatewayTable(GatewayPlan plan, WorkerTable workers) {
        this.workers = workers;
        homes = new RegionMap(plan.regions());
        shares = plan.shares();
        shares.forEach(share -> sharesByIndex.put(share.gateway().index(), share));
        plan.crowds().forEach(crowd -> crowdGatewaysBySlot.put(crowd.slot(), crowd.gateways()));
    }

    /** Returns the gateway for a player in {@code slot}, unless that gateway's share excludes the player. */
    public Optional<NodeId> findPreferredNode(int slot, long playerId) {
        List<NodeId> crowdGateways = crowdGatewaysBySlot.get(slot);
        int homeIndex = crowdGateways == null
                ? homes.findPreferredNode(workers.computeGatewayKey(slot))
                : Collections.max(crowdGateways, rankGateways(playerId)).index();
        return Optional.ofNullable(sharesByIndex.get(homeIndex))
                .filter(share -> Shares.computePiece(playerId) < share.share())
                .map(GatewayPlan.Share::gateway);
    }

    /** Returns {@code FULL} also for a gateway that is not serving. */
    public GatewayPlan.Capacity getCapacity(NodeId gateway) {
        GatewayPlan.Share share = sharesByIndex.get(gateway.index());
        return share == null ? GatewayPlan.Capacity.FULL : share.capacity();
    }

    /** Returns whether {@code gateway} is still filling, and another one is overloaded meanwhile. */
    public boolean isRelieving(NodeId gateway) {
        GatewayPlan.Share ownShare = sharesByIndex.get(gateway.index());
        return (ownShare == null || ownShare.share() < Shares.FULL)
                && shares.stream()
                        .anyMatch(share -> share.capacity() == GatewayPlan.Capacity.OVERLOADED
                                && !share.gateway().equals(gateway));
    }

    /** Returns whether the player must leave {@code gateway}, even if it has no home. */
    public boolean isShed(NodeId gateway, long playerId) {
        GatewayPlan.Share share = sharesByIndex.get(gateway.index());
        return share != null && share.isShedding() && Shares.computePiece(playerId) >= share.share();
    }

    /** Returns an eligible gateway whose share includes the player. Neighbors get the same one, except in a crowd. */
    public Optional<NodeId> findSubstitute(int slot, long playerId, Predicate<NodeId> isEligible) {
        return findAnyGateway(
                slot,
                playerId,
                gateway -> Shares.computePiece(playerId)
                                < sharesByIndex.get(gateway.index()).share()
                        && isEligible.test(gateway));
    }

    /** Like {@link #findSubstitute}, among all serving gateways, whatever their shares. */
    public Optional<NodeId> findAnyGateway(int slot, long playerId, Predicate<NodeId> isEligible) {
        return shares.stream()
                .map(GatewayPlan.Share::gateway)
                .filter(isEligible)
                .max(rankGateways(crowdGatewaysBySlot.containsKey(slot) ? playerId : slot));
    }

    private static Comparator<NodeId> rankGateways(long key) {
        return Comparator.comparingLong(gateway -> Shares.computeScore(gateway, key));
    }
}
