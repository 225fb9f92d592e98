package dev.wildhearth.engine;

import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import org.jspecify.annotations.Nullable;

/**
 * What started an edit, as interceptors see it.
 *
 * @param actor null for a machine step or block update
 * @param sourcePosition the machine or block; null if there is an {@code actor}
 * @param isIsolated whether the edit may have blocked another worker
 */
record EditOrigin(
        int ruleId, @Nullable Actor actor, @Nullable BlockPosition sourcePosition, boolean isIsolated) {}
