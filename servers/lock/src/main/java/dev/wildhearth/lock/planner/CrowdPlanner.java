package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Spreads the players of each crowded slot over several gateways. */
final class CrowdPlanner {
    private static final int MAX_PLAYERS_PER_GATEWAY = 200;
    private static final int MIN_PLAYERS_PER_GATEWAY = 25;
    /** A crowd loses a gateway only if the others then have at most this fraction of their limit. */
    private static final double SHRINK_FRACTION = 0.6;
    /** A player in a crowd gets a frame at every flush, about as many as this number of other players. */
    private static final int PLAYER_WEIGHT = 2;

    private CrowdPlanner() {}

    /**
     * Returns the next crowds, which keep their gateways where possible. Moves their load from {@code playerCounts},
     * which is by slot, to {@code baseLoads}, which has every eligible gateway.
     */
    static List<GatewayPlan.Crowd> planCrowds(
            List<GatewayPlan.Crowd> crowds, Long2DoubleMap playerCounts, NavigableMap<NodeId, Double> baseLoads) {
        double limit = Math.clamp(
                playerCounts.values().doubleStream().sum() / baseLoads.size() / 2,
                MIN_PLAYERS_PER_GATEWAY,
                MAX_PLAYERS_PER_GATEWAY);
        var gatewaysBySlot = new LinkedHashMap<Integer, List<NodeId>>();
        crowds.forEach(crowd -> gatewaysBySlot.put(crowd.slot(), crowd.gateways()));
        playerCounts
                .keySet()
                .longStream()
                .filter(slot -> playerCounts.get(slot) > limit)
                .sorted()
                .forEach(slot -> gatewaysBySlot.putIfAbsent((int) slot, List.of()));
        var newCrowds = new ArrayList<GatewayPlan.Crowd>();
        gatewaysBySlot.forEach((slot, previousGateways) -> {
            double playerCount = playerCounts.get(slot.longValue());
            int gatewayCount = Math.min(
                    baseLoads.size(), Math.clamp(previousGateways.size(), (int) Math.ceil(playerCount / limit), (int)
                            Math.ceil(playerCount / (limit * SHRINK_FRACTION))));
            if (gatewayCount > 1) {
                List<NodeId> gateways = selectGateways(previousGateways, gatewayCount, baseLoads);
                gateways.forEach(
                        gateway -> baseLoads.merge(gateway, PLAYER_WEIGHT * playerCount / gatewayCount, Double::sum));
                playerCounts.remove(slot.longValue());
                newCrowds.add(new GatewayPlan.Crowd(slot, gateways));
            }
        });
        return newCrowds;
    }

    /** Returns the number of players in {@code report}, where those in {@code crowds} count as several. */
    static int computeLoad(PlacementProtocol.GatewayReport report, List<GatewayPlan.Crowd> crowds) {
        Set<Long> crowdSlots = crowds.stream().map(crowd -> (long) crowd.slot()).collect(Collectors.toSet());
        double meanWeight = Arrays.stream(report.sampledSlots())
                .map(slot -> crowdSlots.contains(slot) ? PLAYER_WEIGHT : 1)
                .average()
                .orElse(1);
        return report.fixedPlayerCount() + (int) (meanWeight * report.movablePlayerCount());
    }

    private static List<NodeId> selectGateways(
            List<NodeId> previous, int count, NavigableMap<NodeId, Double> baseLoads) {
        Stream<NodeId> lightestFirst = baseLoads.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
        return Stream.concat(previous.stream().filter(baseLoads::containsKey), lightestFirst)
                .distinct()
                .limit(count)
                .toList();
    }
}
