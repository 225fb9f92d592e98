package dev.wildhearth.runtime.config;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses sizes such as {@code 128MiB}. */
final class ByteSizes {
    private static final List<String> ASCENDING_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,18}) ?(" + String.join("|", ASCENDING_UNITS) + ")");

    private ByteSizes() {}

    static long parseBytes(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (matcher.matches()) {
            long unitCount = Long.parseLong(matcher.group(1));
            int shift = 10 * ASCENDING_UNITS.indexOf(matcher.group(2));
            if (shift < Long.numberOfLeadingZeros(unitCount)) {
                return unitCount << shift;
            }
        }
        throw new IllegalArgumentException("expected an integer size below 2^63 bytes with a unit from %s: value=%s"
                .formatted(ASCENDING_UNITS, text));
    }
}
