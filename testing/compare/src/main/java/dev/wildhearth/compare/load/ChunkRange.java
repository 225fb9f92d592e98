package dev.wildhearth.compare.load;

/** The chunk indexes from {@code start}, inclusive, to {@code end}, exclusive. */
public record ChunkRange(int start, int end) {
    /** Returns an element of the sequence that repeats the range, which must not be empty. */
    public int getCyclic(long sequenceNumber) {
        return start + Math.floorMod(sequenceNumber, end - start);
    }
}
