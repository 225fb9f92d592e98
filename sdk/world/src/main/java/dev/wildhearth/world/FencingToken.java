package dev.wildhearth.world;

/** Identifies one grant of a lease. A later grant has a higher token. */
public record FencingToken(long value) implements Comparable<FencingToken> {
    @Override
    public int compareTo(FencingToken other) {
        return Long.compare(value, other.value);
    }
}
