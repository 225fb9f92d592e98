package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditId;
import java.util.Arrays;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The audit trail up to {@code endPosition}.
 *
 * @param isReverted whether an undo has reverted an edit, or is about to attempt it
 */
record History(UndoClients clients, long endPosition, Predicate<EditId> isReverted, Consumer<UndoProgress> onProgress) {
    /** Each page's request and response repeat the positions of a query. */
    private static final int MAX_QUERY_POSITIONS = 20_000;

    /** Reads the deltas that match {@code filter} in the batches of {@code editIds}, and ignores other edits. */
    void readEdits(
            Set<EditId> editIds,
            DeltaFilter filter,
            UndoProgress.Phase phase,
            BiConsumer<EditId, ResourceDelta> consumer) {
        long[] positions =
                editIds.stream().mapToLong(EditId::position).sorted().distinct().toArray();
        for (int index = 0; index < positions.length; index += MAX_QUERY_POSITIONS) {
            AuditQuery query = AuditQuery.ofBatches(
                    Arrays.copyOfRange(positions, index, Math.min(positions.length, index + MAX_QUERY_POSITIONS)));
            clients.scanAuditTrail(query.withFilter(filter), phase, onProgress, (editId, delta) -> {
                if (editIds.contains(editId)) {
                    consumer.accept(editId, delta);
                }
            });
        }
    }

    /** Reads the changes of {@code resourceIds} from {@code startPosition}, except reverted edits and their undos. */
    void readChanges(Set<ResourceId> resourceIds, long startPosition, BiConsumer<EditId, ResourceDelta> consumer) {
        AuditQuery query = AuditQuery.ofPositions(startPosition - 1, endPosition)
                .withFilter(DeltaFilter.ALL.withResources(resourceIds));
        clients.scanAuditTrail(query, UndoProgress.Phase.TRACING, onProgress, (editId, delta) -> {
            if (!delta.cause().isUndoStep() && !isReverted.test(editId)) {
                consumer.accept(editId, delta);
            }
        });
    }
}
