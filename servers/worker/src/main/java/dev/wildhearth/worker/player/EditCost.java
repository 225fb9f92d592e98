package dev.wildhearth.worker.player;

import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.world.Actor;

/** What one edit has used. Its unit is one plain edit, which the gateway charges before it knows anything else. */
final class EditCost {
    private static final int LOAD_COST = 2;

    /** Other players' edits can take a player's own record away, so loading it again costs less. */
    private static final int OWN_RECORD_COST = 1;

    private static final int LOADED_BYTES_PER_COST = 32 << 10;
    static final int WRITTEN_BYTES_PER_COST = 1 << 10;

    /** A player who may edit distant chunks needs many more leases and loads than one who walks. */
    private static final int REMOTE_DIVISOR = 16;

    private int loadCost;
    private long loadedBytes;
    private long writtenBytes;
    private long ruleNanos;
    private int mutationCount;

    void addLoad(boolean isOwnRecord, long byteCount) {
        loadCost += isOwnRecord ? OWN_RECORD_COST : LOAD_COST;
        loadedBytes += isOwnRecord ? 0 : byteCount;
    }

    void addWrites(ExecutionResult.Applied result) {
        mutationCount = result.countMutations();
        writtenBytes += result.logBytes() + Math.max(0, result.addedBytes());
    }

    int getMutationCount() {
        return mutationCount;
    }

    void addRuleTime(long durationNanos) {
        ruleNanos += durationNanos;
    }

    boolean exceedsRuleTimeBudget() {
        return ruleNanos >= RuleTimeBudget.BUDGET_NANOS;
    }

    int computeResourceCost(Actor actor) {
        long cost = loadCost + loadedBytes / LOADED_BYTES_PER_COST + writtenBytes / WRITTEN_BYTES_PER_COST;
        return (int) (cost != 0 && actor.hasPermission(Actor.REMOTE_PERMISSION) ? cost / REMOTE_DIVISOR : cost);
    }

    long getRuleNanos() {
        return ruleNanos;
    }
}
