package dev.wildhearth.worker.context;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;

/**
 * Decides how much of a rule's running time its player pays for. A garbage collection, class loading or a pause of the
 * process can make any single run slow, so a run counts only as far as the player's previous slow run lasted.
 */
public final class RuleTimeCharges {
    /** A longer run has included a pause of the process. */
    private static final long MAX_RUN_NANOS = Duration.ofMillis(500).toNanos();

    /** A slow run is charged only if the player had another within this time. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

    private record SlowRun(int cost, long endNanos) {}

    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<SlowRun> runsByPlayer = new Long2ObjectLinkedOpenHashMap<>();

    private final long nanosPerCost;

    /** A run that is shorter than {@code nanosPerCost} is not slow, and is free. */
    public RuleTimeCharges(long nanosPerCost) {
        this.nanosPerCost = nanosPerCost;
    }

    /** Records a run that took {@code ruleNanos}, and returns its cost. */
    public int chargeRun(long playerId, long ruleNanos, long nowNanos) {
        int cost = (int) (Math.min(ruleNanos, MAX_RUN_NANOS) / nanosPerCost);
        if (cost == 0) {
            return 0;
        }
        while (!runsByPlayer.isEmpty()
                && nowNanos - runsByPlayer.get(runsByPlayer.firstLongKey()).endNanos() >= RETENTION_NANOS) {
            runsByPlayer.removeFirst();
        }
        SlowRun previous = runsByPlayer.get(playerId);
        int previousCost = previous == null ? 0 : previous.cost();
        // Alternating slow and very slow runs must not hide the very slow ones.
        runsByPlayer.putAndMoveToLast(playerId, new SlowRun(Math.max(cost, previousCost / 2), nowNanos));
        return Math.min(cost, previousCost);
    }
}
