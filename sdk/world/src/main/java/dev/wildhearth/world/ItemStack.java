package dev.wildhearth.world;

/**
 * A quantity of one item.
 *
 * @param type positive, except in {@link #EMPTY}
 * @param uniqueId 0 for interchangeable items; otherwise the identity of a single item
 */
public record ItemStack(int type, int count, long uniqueId) {
    public static final ItemStack EMPTY = new ItemStack(0, 0, 0);

    public ItemStack {
        boolean isValid =
                count == 0 ? type == 0 && uniqueId == 0 : type > 0 && count > 0 && (uniqueId == 0 || count == 1);
        if (!isValid) {
            throw new IllegalArgumentException(
                    "invalid items: type=%d count=%d uniqueId=%d".formatted(type, count, uniqueId));
        }
    }

    public static ItemStack of(int type, int count) {
        return new ItemStack(type, count, 0);
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public ItemStack withCount(int newCount) {
        return newCount == 0 ? EMPTY : new ItemStack(type, newCount, uniqueId);
    }
}
