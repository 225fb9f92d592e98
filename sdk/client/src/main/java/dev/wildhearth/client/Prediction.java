package dev.wildhearth.client;

import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes that an edit is expected to make. As in the built-in rules, items are removed before any are added.
 *
 * @param blockTypes the new type at each position
 */
public record Prediction(Map<Position, Integer> blockTypes, List<ItemChange> removals, List<ItemChange> additions) {
    public static final Prediction NONE = new Builder().build();

    /** Items that enter or leave {@code container}, or the player's inventory if that is null. */
    public record ItemChange(@Nullable Position container, Items items) {}

    public Prediction {
        blockTypes = Map.copyOf(blockTypes);
        removals = List.copyOf(removals);
        additions = List.copyOf(additions);
    }

    /** Collects the changes. A null container is the player's inventory. */
    public static final class Builder {
        private final Map<Position, Integer> blockTypes = new LinkedHashMap<>();
        private final List<ItemChange> removals = new ArrayList<>();
        private final List<ItemChange> additions = new ArrayList<>();

        public Builder setBlock(Position position, int blockType) {
            blockTypes.put(position, blockType);
            return this;
        }

        public Builder removeItems(@Nullable Position container, Items items) {
            if (items.getCount() > 0) {
                removals.add(new ItemChange(container, items));
            }
            return this;
        }

        public Builder addItems(@Nullable Position container, Items items) {
            if (items.getCount() > 0) {
                additions.add(new ItemChange(container, items));
            }
            return this;
        }

        public Builder moveItems(@Nullable Position source, @Nullable Position target, Items items) {
            return removeItems(source, items).addItems(target, items);
        }

        public Prediction build() {
            return new Prediction(blockTypes, removals, additions);
        }
    }
}
