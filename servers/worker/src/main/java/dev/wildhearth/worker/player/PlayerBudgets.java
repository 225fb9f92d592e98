package dev.wildhearth.worker.player;

import dev.wildhearth.worker.context.RuleTimeCharges;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Outcome;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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

    private static final long RULE_NANOS_PER_COST = 500_000;

    /** When all that a player has been charged is paid off. Only players with a recent charge are present. */
    private final Long2LongMap paidUntilNanosByPlayer = new Long2LongOpenHashMap();

    private final RuleTimeCharges timeCharges = new RuleTimeCharges(RULE_NANOS_PER_COST);
    private final int costPerSecond;
    private final Outcome refusal;

    PlayerBudgets(int costPerSecond) {
        this.costPerSecond = costPerSecond;
        refusal = Refusals.createRateLimited(costPerSecond);
    }

    boolean hasCharges(long playerId) {
        return paidUntilNanosByPlayer.containsKey(playerId);
    }

    /** Returns the outcome of the player's next edit, if the budget is used up. */
    @Nullable
    Outcome findRefusal(long playerId, long nowNanos) {
        return paidUntilNanosByPlayer.get(playerId) - nowNanos > BURST_NANOS ? refusal : null;
    }

    /** Charges an edit, and returns the amount. */
    int chargeEdit(Actor actor, EditCost cost, long nowNanos) {
        long playerId = actor.playerId();
        int amount = cost.computeResourceCost(actor) + timeCharges.chargeRun(playerId, cost.getRuleNanos(), nowNanos);
        if (amount == 0 || actor.hasPermission(Actor.ADMIN_PERMISSION)) {
            return 0;
        }
        chargeAmount(playerId, amount, nowNanos);
        return amount;
    }

    void chargeAmount(long playerId, int amount, long nowNanos) {
        paidUntilNanosByPlayer.put(
                playerId,
                Math.max(paidUntilNanosByPlayer.get(playerId), nowNanos) + amount * SECOND_NANOS / costPerSecond);
    }

    void removeIdlePlayers(long nowNanos) {
        paidUntilNanosByPlayer.values().removeIf((long paidUntilNanos) -> nowNanos > paidUntilNanos);
    }
}
