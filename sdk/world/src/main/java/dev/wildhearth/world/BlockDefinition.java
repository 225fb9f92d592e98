package dev.wildhearth.world;

import java.util.List;

/**
 * A block type, and the item with the same number that places it.
 *
 * @param name see {@link ItemDefinition#name}
 * @param stackLimit see {@link ItemDefinition#stackLimit}
 * @param isSolid whether the block stops players, if the game has enabled the movement check
 * @param drops the items that breaking a {@link Kind#BUILDABLE} block creates
 */
public record BlockDefinition(
        int type, String name, int stackLimit, Kind kind, boolean isSolid, List<ItemStack> drops) {
    public static final int MAX_TYPE = 65_535;

    private static final int MAX_DROP_COUNT = 16;

    /** What the built-in actions can do with a block. */
    public enum Kind {
        /** Players place it, break it and blow it up. */
        BUILDABLE,
        /** Only rules and administrators change it. */
        PROTECTED,
        /** Like {@link #PROTECTED}, but a placed block replaces it, as it does air and water. */
        REPLACEABLE
    }

    public BlockDefinition {
        ItemDefinition.requireValidName(name);
        drops = List.copyOf(drops);
        if (type < 1 || type > MAX_TYPE || stackLimit < 1) {
            throw new IllegalArgumentException(
                    "type must be from 1 to %d and stackLimit positive: name=%s type=%d stackLimit=%d"
                            .formatted(MAX_TYPE, name, type, stackLimit));
        }
        if (drops.size() > MAX_DROP_COUNT || drops.stream().anyMatch(drop -> drop.isEmpty() || drop.uniqueId() != 0)) {
            throw new IllegalArgumentException("drops must be at most %d stacks, none empty or unique: name=%s drops=%s"
                    .formatted(MAX_DROP_COUNT, name, drops));
        }
    }

    /** Returns a solid, buildable block that drops its own item. */
    public static BlockDefinition of(int type, String name) {
        return new BlockDefinition(
                type, name, ItemDefinition.NO_STACK_LIMIT, Kind.BUILDABLE, true, List.of(ItemStack.of(type, 1)));
    }

    /** Returns a replaceable block that is not solid. */
    public static BlockDefinition ofFluid(int type, String name) {
        return of(type, name).withKind(Kind.REPLACEABLE).withSolid(false).withDrops();
    }

    public BlockDefinition withStackLimit(int newStackLimit) {
        return new BlockDefinition(type, name, newStackLimit, kind, isSolid, drops);
    }

    public BlockDefinition withKind(Kind newKind) {
        return new BlockDefinition(type, name, stackLimit, newKind, isSolid, drops);
    }

    public BlockDefinition withSolid(boolean newIsSolid) {
        return new BlockDefinition(type, name, stackLimit, kind, newIsSolid, drops);
    }

    public BlockDefinition withDrops(ItemStack... newDrops) {
        return new BlockDefinition(type, name, stackLimit, kind, isSolid, List.of(newDrops));
    }
}
