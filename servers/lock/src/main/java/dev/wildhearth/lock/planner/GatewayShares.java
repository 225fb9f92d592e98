package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import dev.wildhearth.cluster.placement.PlacementProtocol.GatewayReport;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides how many of its players each gateway takes. The share of a new or recovered gateway rises slowly. That of a
 * slow one is 0, and that of an overloaded one falls while at least two thirds of the others have capacity.
 */
final class GatewayShares {
    /** A gateway fills in 32 s. */
    private static final long RAISE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    /** All overloaded gateways together lose one step in this time, because stores serve a view for each moved player. */
    private static final long LOWER_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** A gateway reports congestion for up to 4 s after one stall. */
    private static final long MIN_OVERLOAD_NANOS = Duration.ofSeconds(5).toNanos();
    /** Each overload that recurs doubles the delay before the share rises again, up to the maximum. */
    private static final long MIN_RECOVERY_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long MAX_RECOVERY_DELAY_NANOS = Duration.ofMinutes(5).toNanos();
    /** An overload whose cause is the route to the workers does not empty a gateway. */
    private static final int MIN_OVERLOADED_SHARE = Shares.FULL / 4;

    // A gateway is full above the mean load times the factor, plus the margin.
    private static final double FULL_LOAD_FACTOR = 1.04;
    private static final int FULL_LOAD_MARGIN = 25;

    /** A congested gateway takes moves up to this fraction of the load of a full one that is congested too. */
    private static final double SHARED_CONGESTION_LOAD_FACTOR = 2.0 / 3;

    // A login wave lasts this long after the total load has last grown by the factor.
    private static final long LOGIN_WAVE_NANOS = Duration.ofSeconds(5).toNanos();
    private static final double LOGIN_WAVE_FACTOR = 1.1;
    /** In a login wave, the mean soon overtakes a gateway that has under half of the standard load. */
    private static final int MIN_FULL_LOAD_IN_LOGIN_WAVE = 1600;

    private static final class Gateway {
        int share;
        boolean isShedding;
        boolean isOverloaded;
        boolean isCongestionReceding;
        boolean hasHandshakeBacklog;
        int load;
        long nextRaiseNanos;
        long lastHealthyNanos;
        long lastLowerNanos;
        long recoveryDelayNanos = MIN_RECOVERY_DELAY_NANOS / 2;

        Gateway(int share, boolean isShedding, long nowNanos) {
            this.share = share;
            this.isShedding = isShedding;
            lastHealthyNanos = nowNanos;
        }
    }

    private final Predicate<NodeId> isSlow;
    private final NavigableMap<NodeId, Gateway> gateways = new TreeMap<>();
    private long nextLowerNanos;
    private long referenceTotalLoad;
    private long loginWaveEndNanos = Long.MIN_VALUE;

    /** Gateways recover from a shared congestion one after another, and the last one's players would congest the others. */
    private long sheddingResumeNanos = Long.MIN_VALUE;

    GatewayShares(List<GatewayPlan.Share> shares, Predicate<NodeId> isSlow, long nowNanos) {
        this.isSlow = isSlow;
        shares.forEach(
                share -> gateways.put(share.gateway(), new Gateway(share.share(), share.isShedding(), nowNanos)));
    }

    /** Records that {@code gatewayId} is serving. If it is new, it gets {@code initialShare}. */
    void recordState(NodeId gatewayId, int load, GatewayReport report, int initialShare, long nowNanos) {
        Gateway gateway = gateways.computeIfAbsent(gatewayId, _ -> new Gateway(initialShare, false, nowNanos));
        gateway.load = load;
        gateway.isOverloaded = report.congestion() != Congestion.NONE;
        gateway.isCongestionReceding = report.congestion() == Congestion.RECEDING;
        gateway.hasHandshakeBacklog = report.hasHandshakeBacklog();
        if (!gateway.isOverloaded) {
            gateway.lastHealthyNanos = nowNanos;
        }
    }

    void retainGateways(Predicate<NodeId> isServing) {
        gateways.keySet().removeIf(isServing.negate());
    }

    List<GatewayPlan.Share> planShares(long nowNanos) {
        double loadPerStep = computeMeanLoad() / Shares.FULL;
        List<Gateway> overloaded = gateways.values().stream()
                .filter(gateway -> gateway.isOverloaded && nowNanos - gateway.lastHealthyNanos >= MIN_OVERLOAD_NANOS)
                .toList();
        long congestedCount = gateways.values().stream()
                .filter(gateway -> gateway.isOverloaded)
                .count();
        boolean isLoginWave = detectLoginWave(nowNanos);
        boolean isCongestionShared = congestedCount == gateways.size() || 3 * (congestedCount - 1) >= gateways.size();
        if (isCongestionShared && congestedCount > 0) {
            sheddingResumeNanos = nowNanos + MIN_RECOVERY_DELAY_NANOS;
        }
        // Shedding adds logins, so it cannot relieve congestion that logins cause.
        boolean mayLower = !isLoginWave && nowNanos >= sheddingResumeNanos;
        // Players outside their regions cost the most, so only moves can end a shared congestion that they cause.
        boolean allowsAllMoves =
                !isLoginWave && isCongestionShared && gateways.keySet().stream().noneMatch(isSlow);
        if (mayLower && nowNanos >= nextLowerNanos && !overloaded.isEmpty()) {
            nextLowerNanos = nowNanos + LOWER_INTERVAL_NANOS * overloaded.size();
            // A lower share would not relieve a gateway that has fewer players already, and would delay its refill.
            overloaded.stream()
                    .filter(gateway ->
                            !gateway.isCongestionReceding && gateway.load >= loadPerStep * (gateway.share - 1))
                    .forEach(gateway -> lowerShare(gateway, nowNanos));
        }
        gateways.forEach((gatewayId, gateway) -> {
            if (isSlow.test(gatewayId)) {
                gateway.share = 0;
            } else if (nowNanos >= gateway.nextRaiseNanos && !(mayLower && overloaded.contains(gateway))) {
                raiseShare(gateway, nowNanos);
            }
        });
        double fullLoad = Math.max(
                FULL_LOAD_FACTOR * computeMeanLoad() + FULL_LOAD_MARGIN, isLoginWave ? MIN_FULL_LOAD_IN_LOGIN_WAVE : 0);
        int maxCongestedLoad = gateways.values().stream()
                .filter(gateway -> gateway.isOverloaded && gateway.load > fullLoad)
                .mapToInt(gateway -> gateway.load)
                .max()
                .orElse(0);
        double maxLoadForMoves =
                allowsAllMoves ? Double.POSITIVE_INFINITY : SHARED_CONGESTION_LOAD_FACTOR * maxCongestedLoad;
        var shares = new ArrayList<GatewayPlan.Share>();
        gateways.forEach((gatewayId, gateway) -> shares.add(new GatewayPlan.Share(
                gatewayId, gateway.share, gateway.isShedding, computeCapacity(gateway, fullLoad, maxLoadForMoves))));
        return shares;
    }

    private boolean detectLoginWave(long nowNanos) {
        long totalLoad =
                gateways.values().stream().mapToLong(gateway -> gateway.load).sum();
        if (totalLoad > LOGIN_WAVE_FACTOR * referenceTotalLoad) {
            loginWaveEndNanos = nowNanos + LOGIN_WAVE_NANOS;
            referenceTotalLoad = totalLoad;
        }
        referenceTotalLoad = Math.min(referenceTotalLoad, totalLoad);
        return nowNanos < loginWaveEndNanos;
    }

    /** The players of a slow gateway count toward the others. */
    private double computeMeanLoad() {
        return gateways.values().stream().mapToDouble(gateway -> gateway.load).sum()
                / Math.max(1, gateways.keySet().stream().filter(isSlow.negate()).count());
    }

    /** A congested gateway takes moves only below {@code maxLoadForMoves}. */
    private static GatewayPlan.Capacity computeCapacity(Gateway gateway, double fullLoad, double maxLoadForMoves) {
        if (gateway.load > fullLoad) {
            return gateway.isOverloaded ? GatewayPlan.Capacity.OVERLOADED : GatewayPlan.Capacity.FULL;
        }
        if (gateway.isOverloaded && gateway.load >= maxLoadForMoves) {
            return gateway.hasHandshakeBacklog ? GatewayPlan.Capacity.CLOSED : GatewayPlan.Capacity.CONGESTED;
        }
        return gateway.hasHandshakeBacklog ? GatewayPlan.Capacity.BACKLOGGED : GatewayPlan.Capacity.AVAILABLE;
    }

    private static void lowerShare(Gateway gateway, long nowNanos) {
        if (!gateway.isShedding) {
            gateway.isShedding = true;
            gateway.recoveryDelayNanos = Math.min(2 * gateway.recoveryDelayNanos, MAX_RECOVERY_DELAY_NANOS);
        }
        if (gateway.share > MIN_OVERLOADED_SHARE) {
            gateway.share--;
        }
        gateway.lastLowerNanos = nowNanos;
        gateway.nextRaiseNanos = nowNanos + gateway.recoveryDelayNanos;
    }

    private static void raiseShare(Gateway gateway, long nowNanos) {
        gateway.isShedding = false;
        gateway.nextRaiseNanos = nowNanos + RAISE_INTERVAL_NANOS;
        gateway.share = Math.min(gateway.share + 1, Shares.FULL);
        if (nowNanos - gateway.lastLowerNanos > 2 * MAX_RECOVERY_DELAY_NANOS) {
            gateway.recoveryDelayNanos = MIN_RECOVERY_DELAY_NANOS / 2;
        }
    }
}
