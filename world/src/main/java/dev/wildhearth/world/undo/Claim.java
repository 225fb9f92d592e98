package dev.wildhearth.world.undo;

/** States that {@code count} items have moved on from {@code holding} to {@code source}, where an undo may take them. */
public record Claim(Holding holding, Holding source, long count) {
    public Claim withCount(long newCount) {
        return new Claim(holding, source, newCount);
    }
}
