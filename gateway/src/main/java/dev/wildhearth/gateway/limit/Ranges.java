package dev.wildhearth.gateway.limit;

/** Validates settings. */
public final class Ranges {
    private Ranges() {}

    public static void requireRange(String field, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    "%s must be from %d to %d: %s=%d".formatted(field, min, max, field, value));
        }
    }
}
