package dev.wildhearth.compare.load;

/** A closed loop in which each of {@code clientCount} clients keeps {@code batchSize} operations outstanding. */
public record LoadLevel(String variant, int clientCount, int batchSize) {
    public static final String DEFAULT_VARIANT = "default";

    /** Returns a level of a peer's variant with {@code batchSize} operations in each transaction. */
    public static LoadLevel ofBatches(int clientCount, int batchSize) {
        return new LoadLevel("batched_" + batchSize, clientCount, batchSize);
    }
}
