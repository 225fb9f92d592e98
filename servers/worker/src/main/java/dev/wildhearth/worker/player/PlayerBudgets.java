package dev.wildhearth.worker.player;

import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Outcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the {@link EditCost} that one player causes on this worker. Gateways limit the sustained rate on all workers
 * together, but they learn a cost only from the reply, when they have already admitted a whole window of edits.
 */
final class PlayerBudgets {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    /** A player may use the budget of this time at once. */
    private static final long BURST_NANOS = Duration.ofSeconds(20).toNanos();

    /** A slow run is charged only if the player had another within this time. */
    private static final long SLOW_RUN_RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

    private static final class Budget {
        /** When all that has been charged is paid off. */
        long paidUntilNanos;

        int previousTimeCost;
        long previousTimeCostExpirationNanos;
    }

    /** Only players with a recent charge are present. */
    private final Long2ObjectMap<Budget> budgetsByPlayer = new Long2ObjectOpenHashMap<>();

    private final int costPerSecond;
    private final Outcome refusal;

    PlayerBudgets(int costPerSecond) {
        this.costPerSecond = costPerSecond;
        refusal = Refusals.createRateLimited(costPerSecond);
    }

    boolean hasCharges(long playerId) {
        return budgetsByPlayer.containsKey(playerId);
    }

    /** Returns the outcome of the player's next edit, if the budget is used up. */
    @Nullable
    Outcome findRefusal(long playerId, long nowNanos) {
        Budget budget = budgetsByPlayer.get(playerId);
        return budget != null && budget.paidUntilNanos - nowNanos > BURST_NANOS ? refusal : null;
    }

    /**
     * Charges an edit, and returns the amount. Rule time counts only as far as the player's previous slow run lasted,
     * because a garbage collection or class loading can make any single run slow.
     */
    int chargeEdit(Actor actor, EditCost cost, long nowNanos) {
        int amount = cost.computeResourceCost(actor);
        int timeCost = cost.computeTimeCost();
        if (amount + timeCost == 0 || actor.hasPermission(Actor.ADMIN_PERMISSION)) {
            return 0;
        }
        Budget budget = budgetsByPlayer.computeIfAbsent(actor.playerId(), (long _) -> new Budget());
        if (timeCost > 0) {
            boolean isRepeated = nowNanos < budget.previousTimeCostExpirationNanos;
            amount += isRepeated ? Math.min(timeCost, budget.previousTimeCost) : 0;
            // Alternating slow and very slow runs must not hide the very slow ones.
            budget.previousTimeCost = Math.max(timeCost, isRepeated ? budget.previousTimeCost / 2 : 0);
            budget.previousTimeCostExpirationNanos = nowNanos + SLOW_RUN_RETENTION_NANOS;
        }
        budget.paidUntilNanos = Math.max(budget.paidUntilNanos, nowNanos) + amount * SECOND_NANOS / costPerSecond;
        return amount;
    }

    void removeIdlePlayers(long nowNanos) {
        budgetsByPlayer
                .values()
                .removeIf(budget -> nowNanos > Math.max(budget.paidUntilNanos, budget.previousTimeCostExpirationNanos));
    }
}
