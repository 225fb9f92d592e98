package dev.wildhearth.gateway;

import dev.wildhearth.protocol.RateLimit;

/**
 * The distance that a player may still travel, kept in seconds at the speed limit. Unused time accumulates for
 * {@link #BURST_SECONDS}. A pause between two moves may have been a stalled link, so all of it counts in
 * addition, up to {@link #MAX_SECONDS}, until the moves that the stall delayed have had time to arrive. Those can include a
 * whole burst.
 */
final class TravelAllowance {
    static final double BURST_SECONDS = 3;
    static final double MAX_SECONDS = 30;

    private static final long BACKLOG_NANOS = 3_000_000_000L;

    private final double blocksPerSecond;
    private double balanceSeconds;
    private long lastMoveNanos;
    private double capacitySeconds;
    private long capacityEndNanos;

    /** The moves that follow a welcome can be delayed too, so the login's capacity lapses only after the first. */
    private boolean awaitsFirstMove = true;

    TravelAllowance(double blocksPerSecond, double balanceSeconds, long nowNanos) {
        this.blocksPerSecond = blocksPerSecond;
        this.balanceSeconds = Math.clamp(balanceSeconds, 0, MAX_SECONDS);
        lastMoveNanos = nowNanos;
        setCapacity(this.balanceSeconds, nowNanos);
    }

    /** Charges as much of a move of {@code distanceBlocks} as is allowed, and returns that distance. */
    double takeDistance(double distanceBlocks, long nowNanos) {
        double pauseSeconds = (nowNanos - lastMoveNanos) / 1e9;
        if (awaitsFirstMove) {
            awaitsFirstMove = false;
            setCapacity(Math.max(capacitySeconds, balanceSeconds + pauseSeconds), nowNanos);
        }
        if (pauseSeconds + BURST_SECONDS > capacitySeconds || nowNanos - capacityEndNanos > 0) {
            setCapacity(pauseSeconds + BURST_SECONDS, nowNanos);
        }
        lastMoveNanos = nowNanos;
        balanceSeconds = Math.min(capacitySeconds, balanceSeconds + pauseSeconds);
        double allowedBlocks = Math.min(distanceBlocks, balanceSeconds * blocksPerSecond);
        balanceSeconds -= allowedBlocks / blocksPerSecond;
        return allowedBlocks;
    }

    /** Makes the next move count as the first, although the hello's was charged. */
    void finishLogin() {
        awaitsFirstMove = true;
    }

    boolean allowsDistance(double distanceBlocks, long nowNanos) {
        return distanceBlocks <= getUnusedSeconds(nowNanos) * blocksPerSecond;
    }

    /** Returns the unused time, including all of it since the last move. */
    double getUnusedSeconds(long nowNanos) {
        return Math.min(MAX_SECONDS, balanceSeconds + (nowNanos - lastMoveNanos) / 1e9);
    }

    RateLimit toMessage() {
        return RateLimit.newBuilder()
                .setPerSecond(blocksPerSecond)
                .setBurst(BURST_SECONDS * blocksPerSecond)
                .setAvailable(balanceSeconds * blocksPerSecond)
                .build();
    }

    private void setCapacity(double seconds, long nowNanos) {
        capacitySeconds = Math.clamp(seconds, BURST_SECONDS, MAX_SECONDS);
        capacityEndNanos = nowNanos + BACKLOG_NANOS;
    }
}
