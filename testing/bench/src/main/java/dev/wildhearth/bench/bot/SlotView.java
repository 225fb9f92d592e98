package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The latest known slots of an inventory or container, less the items that pending edits will remove. */
final class SlotView {
    private static final int CANDIDATE_COUNT = 3;

    private final List<Items> slots = new ArrayList<>();
    private final List<Items> reservations = new ArrayList<>(0);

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

    void reserveItems(Items items) {
        reservations.add(items);
    }

    void releaseItems(Items items) {
        reservations.remove(items);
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
        int count = items.getCount();
        for (Items reserved : reservations) {
            if (reserved.getType() == items.getType() && reserved.getUniqueId() == items.getUniqueId()) {
                count -= reserved.getCount();
            }
        }
        return Math.max(0, count);
    }
}
