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
        edit.areBlocksShown |= tryMoveItems(edit);
        if (edit.areBlocksShown) {
            edit.prediction.blockTypes().forEach((position, blockType) -> {
                if (edit.isMissingFrom(ViewPart.ofBlock(position))) {
                    blockTypes.put(position, blockType);
                }
            });
        }
    }

    /** Items that have left their source may be visible elsewhere, so an edit that lacks any moves none. */
    private boolean tryMoveItems(PredictedEdit edit) {
        var changedSlots = new HashMap<ViewPart, PredictedSlots>();
        for (ItemChange removal : edit.prediction.removals()) {
            PredictedSlots slots = findChangedSlots(edit, removal, changedSlots);
            if (slots != null && !slots.removeItems(removal.items()) && !edit.isKnownSaved()) {
                return false;
            }
        }
        for (ItemChange addition : edit.prediction.additions()) {
            PredictedSlots slots = findChangedSlots(edit, addition, changedSlots);
            if (slots != null) {
                slots.addItems(addition.items());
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
