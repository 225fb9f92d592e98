package dev.wildhearth.cluster.store;

/** How much of a {@link GenerationPlan} is stored. All values are totals over partition copies. */
public record GenerationProgress(int completedCopyCount, int copyCount, long chunkCount, long byteCount) {
    public static final GenerationProgress ZERO = new GenerationProgress(0, 0, 0, 0);

    public GenerationProgress add(GenerationProgress other) {
        return new GenerationProgress(
                completedCopyCount + other.completedCopyCount,
                copyCount + other.copyCount,
                chunkCount + other.chunkCount,
                byteCount + other.byteCount);
    }
}
