package dev.wildhearth.undo;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditId;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads the item transfers of edits that are not pending, oldest first and in pages of bounded size. */
record KeptTransferReader(LaterChanges laterChanges, UndoJournal journal, Set<EditId> pendingIds) {
    private static final int MAX_PAGE_POSITION_COUNT = 100_000;
    private static final int MAX_READ_POSITION_COUNT = 2048;

    interface Visitor {
        /** Returns whether to continue. {@code effect} has the item changes of {@code edit} that no undo has reverted. */
        boolean visitTransfer(RecordedEdit edit, EditEffect effect);
    }

    /** Visits the transfers from {@code startPosition} on with a change to {@code resourceIds} that passes {@code changeFilter}. */
    void readTransfers(
            History history,
            long startPosition,
            Set<ResourceId> resourceIds,
            Predicate<ItemChange> changeFilter,
            Visitor visitor) {
        var page = new TreeMap<Long, Set<EditId>>();
        long pagePosition = startPosition;
        boolean hasNextPage = true;
        while (hasNextPage) {
            history.readChanges(resourceIds, pagePosition, (editId, delta) -> {
                if (!pendingIds.contains(editId)
                        && DeltaEffects.computeItemChanges(delta).stream().anyMatch(changeFilter)) {
                    page.computeIfAbsent(editId.position(), _ -> new HashSet<>(2))
                            .add(editId);
                    if (page.size() > MAX_PAGE_POSITION_COUNT) {
                        page.pollLastEntry();
                    }
                }
            });
            hasNextPage = page.size() == MAX_PAGE_POSITION_COUNT;
            pagePosition = hasNextPage ? page.lastKey() + 1 : pagePosition;
            while (!page.isEmpty()) {
                var editIds = new HashSet<EditId>();
                for (int count = 0; count < MAX_READ_POSITION_COUNT && !page.isEmpty(); count++) {
                    editIds.addAll(page.pollFirstEntry().getValue());
                }
                for (RecordedEdit edit : history.readRecordedEdits(editIds)) {
                    if (!visitor.visitTransfer(edit, journal.computeKeptEffect(laterChanges.computeEffect(edit)))) {
                        return;
                    }
                }
            }
        }
    }
}
