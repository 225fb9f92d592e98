package dev.wildhearth.client;

import dev.wildhearth.client.Prediction.ItemChange;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a series of predicted edits changes in one state of the confirmed view. */
final class PredictedState {
    private record ItemKey(int type, long uniqueId) {
        ItemKey(Items items) {
            this(items.getType(), items.getUniqueId());
        }
    }

    private final Function<ViewPart, @Nullable PredictedSlots> copyConfirmedSlots;
    private final Map<Position, Integer> blockTypes = new HashMap<>();
    private final Map<ViewPart, PredictedSlots> slotsByPart = new HashMap<>();

    /** {@code copyConfirmedSlots} returns null for slots that the view does not have. */
    PredictedState(Function<ViewPart, @Nullable PredictedSlots> copyConfirmedSlots) {
        this.copyConfirmedSlots = copyConfirmedSlots;
    }

    @Nullable
    Integer findBlock(Position position) {
        return blockTypes.get(position);
    }

    Optional<List<Items>> findSlots(ViewPart part) {
        return Optional.ofNullable(slotsByPart.get(part)).map(predicted -> List.copyOf(predicted.slots()));
    }

    /** Applies {@code edit} to the parts that lack it. */
    void applyEdit(PredictedEdit edit) {
        edit.areBlocksShown |= tryMoveItems(edit) || edit.isKnownSaved();
        if (edit.areBlocksShown) {
            edit.prediction.blockTypes().forEach((position, blockType) -> {
                if (edit.isMissingFrom(ViewPart.ofBlock(position))) {
                    blockTypes.put(position, blockType);
                }
            });
        }
    }

    /**
     * Items that their source lacks may be visible elsewhere. An unanswered edit that lacks any moves none, and a saved
     * one moves only the others.
     */
    private boolean tryMoveItems(PredictedEdit edit) {
        var changedSlots = new HashMap<ViewPart, PredictedSlots>();
        var missingCounts = new HashMap<ItemKey, Integer>();
        for (ItemChange removal : edit.prediction.removals()) {
            PredictedSlots slots = findChangedSlots(edit, removal, changedSlots);
            int missingCount = slots == null ? 0 : slots.removeItems(removal.items());
            if (missingCount > 0 && !edit.isKnownSaved()) {
                return false;
            }
            missingCounts.merge(new ItemKey(removal.items()), missingCount, Integer::sum);
        }
        for (ItemChange addition : edit.prediction.additions()) {
            PredictedSlots slots = findChangedSlots(edit, addition, changedSlots);
            Items items = addition.items();
            int missingCount = missingCounts.getOrDefault(new ItemKey(items), 0);
            missingCounts.put(new ItemKey(items), Math.max(0, missingCount - items.getCount()));
            if (slots != null && items.getCount() > missingCount) {
                slots.addItems(items.toBuilder()
                        .setCount(items.getCount() - missingCount)
                        .build());
            }
        }
        slotsByPart.putAll(changedSlots);
        return true;
    }

    /** Returns the copy to which {@code change} applies, or null if its part is not in view or includes the edit. */
    private @Nullable PredictedSlots findChangedSlots(
            PredictedEdit edit, ItemChange change, Map<ViewPart, PredictedSlots> changedSlots) {
        ViewPart part = ViewPart.ofSlots(change.container());
        if (!edit.isMissingFrom(part)) {
            return null;
        }
        return changedSlots.computeIfAbsent(part, _ -> {
            PredictedSlots predicted = slotsByPart.get(part);
            return predicted != null ? predicted.copy() : copyConfirmedSlots.apply(part);
        });
    }
}
