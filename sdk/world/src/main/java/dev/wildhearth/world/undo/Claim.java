package dev.wildhearth.world.undo;

import java.util.List;

/**
 * States that {@code count} items have moved on from {@code holding} to {@code source}, where an undo may take them.
 *
 * @param source equals {@code holding} in a used claim that took nothing, because the items had already returned
 * @param path the transfers that a use of the claim cancels; empty in a journal entry of format 1
 */
public record Claim(Holding holding, Holding source, long count, List<Hop> path) {
    /** An edit's transfer of the claimed items. */
    public record Hop(EditId editId, Holding sender, Holding recipient) {}

    public Claim withCount(long newCount) {
        return new Claim(holding, source, newCount, path);
    }
}
