package dev.wildhearth.runtime;

import dev.wildhearth.runtime.config.Durations;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Timing variants that alternate within one benchmark run, because separate runs differ by more than most changes gain.
 * The wall clock selects the variant, so all nodes and the report agree without a message. See docs/benchmarks.md.
 */
public record Variants(List<Variant> variants) {
    public static final String ENVIRONMENT_VARIABLE = "WILDHEARTH_VARIANTS";

    /** The variants of this process, of which there are none outside experiments. */
    public static final Variants CURRENT = parse(System.getenv().getOrDefault(ENVIRONMENT_VARIABLE, ""));

    private static final long SLICE_MILLIS = 5000;

    // Samples from the ends of a slice are affected by its neighbours.
    private static final long FIRST_MEASURED_MILLIS = 1000;
    private static final long LAST_MEASURED_MILLIS = 4500;

    /** {@code intervalsByName} replaces the intervals of the {@link Pacer}s with these names. */
    public record Variant(String name, Map<String, Duration> intervalsByName) {}

    /** Parses text such as {@code base;short:worker_batch=1ms,raft_batch=0ms}. */
    public static Variants parse(String text) {
        return new Variants(
                text.isBlank()
                        ? List.of()
                        : Arrays.stream(text.split(";", -1))
                                .map(Variants::parseVariant)
                                .toList());
    }

    /** Returns the interval {@code name} of the variant that is active at {@code unixMillis}, or {@code defaultNanos}. */
    public long selectNanos(String name, long unixMillis, long defaultNanos) {
        Duration interval = variants.isEmpty()
                ? null
                : getActiveVariant(unixMillis).intervalsByName().get(name);
        return interval == null ? defaultNanos : interval.toNanos();
    }

    /** Returns whether a sample from {@code unixMillis} counts for {@code variant}. */
    public boolean isMeasured(Variant variant, long unixMillis) {
        long offsetMillis = Math.floorMod(unixMillis, SLICE_MILLIS);
        return offsetMillis >= FIRST_MEASURED_MILLIS
                && offsetMillis <= LAST_MEASURED_MILLIS
                && getActiveVariant(unixMillis).equals(variant);
    }

    private Variant getActiveVariant(long unixMillis) {
        return variants.get(Math.floorMod(Math.floorDiv(unixMillis, SLICE_MILLIS), variants.size()));
    }

    private static Variant parseVariant(String text) {
        if (!text.matches("\\w+(:\\w+=[\\w.]+(,\\w+=[\\w.]+)*)?")) {
            throw new IllegalArgumentException(
                    "%s expects NAME or NAME:INTERVAL=DURATION,...: variant=%s".formatted(ENVIRONMENT_VARIABLE, text));
        }
        String[] words = text.split("[:,=]", -1);
        var intervalsByName = new HashMap<String, Duration>();
        for (int index = 1; index < words.length; index += 2) {
            intervalsByName.put(words[index], Durations.parseDuration(words[index + 1]));
        }
        return new Variant(words[0], Map.copyOf(intervalsByName));
    }
}
