package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The latest known slots of an inventory or container, less the items that pending edits will remove. */
final class SlotView {
    private static final int CANDIDATE_COUNT = 3;

    private record ItemKey(int type, long uniqueId) {
        ItemKey(Items items) {
            this(items.getType(), items.getUniqueId());
        }
    }

    private final List<Items> slots = new ArrayList<>();
    private final Map<ItemKey, Integer> reservedCounts = new HashMap<>(2);

    SlotView(Stock initialStock) {
        slots.addAll(initialStock.listItems());
    }

    void applySlots(boolean isSnapshot, List<Slot> changedSlots) {
        if (isSnapshot) {
            slots.clear();
        }
        for (Slot slot : changedSlots) {
            while (slots.size() <= slot.getIndex()) {
                slots.add(Items.getDefaultInstance());
            }
            slots.set(slot.getIndex(), slot.getItems());
        }
    }

    /** Ignores the pending edits. */
    List<Items> getSlots() {
        return Collections.unmodifiableList(slots);
    }

    void reserveItems(Items items) {
        reservedCounts.merge(new ItemKey(items), items.getCount(), Integer::sum);
    }

    void releaseItems(Items items) {
        reservedCounts.computeIfPresent(
                new ItemKey(items), (_, count) -> count > items.getCount() ? count - items.getCount() : null);
    }

    boolean isEmpty() {
        return slots.stream().allMatch(items -> countAvailable(items) == 0);
    }

    /**
     * Chooses one unique item, or up to {@code count} items of a type up to {@code maxType}. It prefers the larger of a
     * few random stacks, which keeps any type from running out.
     */
    Optional<Items> chooseItems(int count, int maxType, RandomGenerator random) {
        Items best = null;
        int bestCount = 0;
        int startIndex = slots.isEmpty() ? 0 : random.nextInt(slots.size());
        for (int offset = 0; offset < slots.size() && (offset < CANDIDATE_COUNT || bestCount < count); offset++) {
            Items items = slots.get((startIndex + offset) % slots.size());
            int availableCount = countAvailable(items);
            if (items.getUniqueId() != 0 && availableCount > 0 && best == null && maxType >= Stock.UNIQUE_ITEM_TYPE) {
                return Optional.of(items);
            }
            if (availableCount > bestCount
                    && items.getType() <= Math.min(maxType, Scenario.World.MAX_ITEM_TYPE_COUNT)) {
                best = items;
                bestCount = availableCount;
            }
        }
        return best == null
                ? Optional.empty()
                : Optional.of(Actions.createItems(best.getType(), Math.min(count, bestCount)));
    }

    private int countAvailable(Items items) {
        return Math.max(0, items.getCount() - reservedCounts.getOrDefault(new ItemKey(items), 0));
    }
}
