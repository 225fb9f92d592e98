package dev.wildhearth.runtime.config;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between durations and text such as {@code 300ms} or {@code 1.5s}. */
public final class Durations {
    private record Unit(String suffix, Duration length) {}

    private static final Pattern FORMAT = Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?) ?([a-z]+)");
    private static final List<Unit> DESCENDING_UNITS = List.of(
            new Unit("d", Duration.ofDays(1)),
            new Unit("h", Duration.ofHours(1)),
            new Unit("m", Duration.ofMinutes(1)),
            new Unit("s", Duration.ofSeconds(1)),
            new Unit("ms", Duration.ofMillis(1)),
            new Unit("us", Duration.ofNanos(1000)),
            new Unit("ns", Duration.ofNanos(1)));

    private Durations() {}

    public static Duration parseDuration(String text) {
        Matcher matcher = FORMAT.matcher(text);
        for (Unit unit : DESCENDING_UNITS) {
            if (matcher.matches() && unit.suffix().equals(matcher.group(2))) {
                BigInteger nanos = new BigDecimal(matcher.group(1))
                        .multiply(BigDecimal.valueOf(unit.length().toNanos()))
                        .toBigInteger();
                if (nanos.bitLength() < Long.SIZE) {
                    return Duration.ofNanos(nanos.longValue());
                }
            }
        }
        throw new IllegalArgumentException(
                "expected a duration below 292 years with a unit of ns, us, ms, s, m, h or d: value=" + text);
    }

    /** Formats {@code duration} in the largest unit that represents it exactly. */
    public static String formatDuration(Duration duration) {
        if (duration.isZero()) {
            return "0s";
        }
        Unit unit = DESCENDING_UNITS.stream()
                .filter(candidate -> duration.toNanos() % candidate.length().toNanos() == 0)
                .findFirst()
                .orElseThrow();
        return duration.dividedBy(unit.length()) + unit.suffix();
    }
}
