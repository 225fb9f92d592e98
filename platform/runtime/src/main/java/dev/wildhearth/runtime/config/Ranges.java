package dev.wildhearth.runtime.config;

import java.time.Duration;

/** Validates settings. {@code field} is the name in the cluster file, and bounds are inclusive. */
public final class Ranges {
    private Ranges() {}

    public static void requireAtLeast(String field, long value, long min) {
        if (value < min) {
            throw createError(field, "at least " + min, value);
        }
    }

    public static void requireRange(String field, long value, long min, long max) {
        if (value < min || value > max) {
            throw createError(field, "from " + min + " to " + max, value);
        }
    }

    public static void requireAtLeast(String field, Duration value, Duration min) {
        if (value.compareTo(min) < 0) {
            throw createError(field, "at least " + Durations.formatDuration(min), Durations.formatDuration(value));
        }
    }

    public static void requireRange(String field, Duration value, Duration min, Duration max) {
        if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
            throw createError(
                    field,
                    "from " + Durations.formatDuration(min) + " to " + Durations.formatDuration(max),
                    Durations.formatDuration(value));
        }
    }

    private static IllegalArgumentException createError(String field, String range, Object value) {
        return new IllegalArgumentException("%s must be %s: %s=%s".formatted(field, range, field, value));
    }
}
