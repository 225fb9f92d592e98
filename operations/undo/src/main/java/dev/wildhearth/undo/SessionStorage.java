package dev.wildhearth.undo;

import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the holdings in which login and logout rules store only the items of selected players. An undo keeps those
 * rules' edits, so it must take stolen items from there. In a shared holding, that could leave another player short.
 */
final class SessionStorage {
    private final List<Long> selectedPlayerIds;
    private final Set<EditId> sessionEditIds = new HashSet<>();

    /** What the selected players' edits have added and not removed, since the oldest selected edit. */
    private final Map<Holding, Long> storedCounts = new HashMap<>();

    /** The holdings that another author has changed since then. */
    private final Set<Holding> sharedHoldings = new HashSet<>();

    SessionStorage(List<Long> selectedPlayerIds) {
        this.selectedPlayerIds = selectedPlayerIds;
    }

    void addEditDelta(EditId editId, ResourceDelta delta) {
        if (hasSelectedAuthor(delta.cause()) && UndoSelection.marksSessionEdit(delta)) {
            sessionEditIds.add(editId);
        }
    }

    /** Precedes each read of the changes of {@code holding}. */
    void resetHolding(Holding holding) {
        storedCounts.remove(holding);
    }

    /** Requires the changes of {@code holding} in execution order. */
    void addItemChange(ResourceDelta.Cause cause, Holding holding, long addedCount) {
        if (hasSelectedAuthor(cause)) {
            storedCounts.put(holding, Math.max(0, storedCounts.getOrDefault(holding, 0L) + addedCount));
        } else {
            sharedHoldings.add(holding);
        }
    }

    /** Returns whether {@code editId} is that of a selected player's login or logout rule. */
    boolean isSessionEdit(EditId editId) {
        return sessionEditIds.contains(editId);
    }

    /** Returns whether selected players have stored all {@code itemCount} items that {@code holding} now has. */
    boolean isExclusive(Holding holding, @Nullable Container container, long itemCount) {
        long ownerId =
                container == null ? ContainerSpec.NO_OWNER : container.getSpec().ownerId();
        return (ownerId == ContainerSpec.NO_OWNER || selectedPlayerIds.contains(ownerId))
                && !sharedHoldings.contains(holding)
                && itemCount <= storedCounts.getOrDefault(holding, 0L);
    }

    private boolean hasSelectedAuthor(ResourceDelta.Cause cause) {
        return selectedPlayerIds.contains(cause.getAuthorId());
    }
}
