package dev.wildhearth.world;

import java.util.regex.Pattern;

/**
 * An item type that clients are told about.
 *
 * @param name identifies the type to clients: up to 64 lower-case letters, digits and {@code _.:/-}
 * @param stackLimit the most items in one slot, unless the container's limit is lower
 */
public record ItemDefinition(int type, String name, int stackLimit) {
    /** Leaves the limit to each container. */
    public static final int NO_STACK_LIMIT = Integer.MAX_VALUE;

    private static final Pattern NAME_PATTERN = Pattern.compile("[a-z0-9_.:/-]{1,64}");

    public ItemDefinition {
        requireValidName(name);
        if (type < 1 || stackLimit < 1) {
            throw new IllegalArgumentException("type and stackLimit must be positive: name=%s type=%d stackLimit=%d"
                    .formatted(name, type, stackLimit));
        }
    }

    public static ItemDefinition of(int type, String name) {
        return new ItemDefinition(type, name, NO_STACK_LIMIT);
    }

    public ItemDefinition withStackLimit(int newStackLimit) {
        return new ItemDefinition(type, name, newStackLimit);
    }

    static void requireValidName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("name must match " + NAME_PATTERN + ": name=" + name);
        }
    }
}
