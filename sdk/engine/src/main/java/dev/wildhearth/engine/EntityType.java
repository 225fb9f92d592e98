package dev.wildhearth.engine;

import dev.wildhearth.api.EntityRule;
import it.unimi.dsi.fastutil.HashCommon;

/** The rule of one type of entity, and when it runs. */
record EntityType(Registration<EntityRule> rule, int periodTicks, int activationRadiusBlocks) {
    EntityType {
        if (periodTicks < 1) {
            throw new IllegalArgumentException("periodTicks must be positive: periodTicks=" + periodTicks);
        }
        PlayerPositionAccess.requireValidRadius(activationRadiusBlocks, 1);
    }

    /** Returns the last tick up to {@code tick} in which a step became due. The ids spread the steps over the period. */
    long computeDueTick(long entityId, long tick) {
        return tick - Math.floorMod(tick - (HashCommon.mix(entityId) >>> Integer.SIZE), periodTicks);
    }
}
