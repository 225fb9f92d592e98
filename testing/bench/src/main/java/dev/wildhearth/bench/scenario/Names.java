package dev.wildhearth.bench.scenario;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;

/** Converts enum constants to the names used in scenario files and reports. */
public final class Names {
    private Names() {}

    public static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static <E extends Enum<E>> Optional<E> findConstant(Class<E> type, String name) {
        return EnumSet.allOf(type).stream()
                .filter(constant -> formatName(constant).equals(name))
                .findFirst();
    }
}
