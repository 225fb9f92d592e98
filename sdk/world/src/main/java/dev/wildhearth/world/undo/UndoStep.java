package dev.wildhearth.world.undo;

import dev.wildhearth.codec.Since;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One edit that reverts several others, in the order of {@code effects}. It may be sent repeatedly, to any worker.
 *
 * @param runId random for each undo command
 * @param stepNumber the step runs only if the journal has the preceding number
 * @param pausedIds the resources that no machine or block rule may change until their pause or its {@link UndoOperation} ends
 * @param resumedIds the resources whose pause ends, unless it also has a scope that {@code pauseScope} does not include
 * @param pauseScope the edits for which the step pauses or resumes resources
 * @param abortsOperation whether all pauses end
 * @param confirmedPlayerIds if present, the step stops before an edit whose reversal would take items from a player who is
 *     not among these
 * @param entityHints where to find the entities that {@code effects} and their claims name
 * @param guards the step reverts nothing if the items of one of these may have returned
 */
public record UndoStep(
        long runId,
        long stepNumber,
        List<EditEffect> effects,
        List<ResourceId> pausedIds,
        List<ResourceId> resumedIds,
        PauseScope pauseScope,
        boolean abortsOperation,
        Optional<List<Long>> confirmedPlayerIds,
        @Since(EntityState.CLUSTER_VERSION) List<EntityHint> entityHints,
        @Since(ReturnGuard.CLUSTER_VERSION) List<ReturnGuard> guards) {
    public UndoStep(
            long runId,
            long stepNumber,
            List<EditEffect> effects,
            List<ResourceId> pausedIds,
            List<ResourceId> resumedIds) {
        this(
                runId,
                stepNumber,
                effects,
                pausedIds,
                resumedIds,
                PauseScope.NONE,
                false,
                Optional.empty(),
                List.of(),
                List.of());
    }

    /** Returns the chunk whose worker should run the step. */
    public ResourceId selectAnchorChunk() {
        return streamResourceIds().filter(ResourceId::isChunk).findFirst().orElse(ResourceId.ofChunk(0, 0));
    }

    /** Returns stored resources. The result may have repetitions, and can omit the sources of claims. */
    public Stream<ResourceId> streamResourceIds() {
        List<ResourceId> hintedChunkIds =
                entityHints.stream().map(EntityHint::chunkId).toList();
        return Stream.concat(
                        effects.stream().map(EditEffect::listResourceIds),
                        Stream.of(hintedChunkIds, pausedIds, resumedIds))
                .flatMap(List::stream)
                .filter(resourceId -> !resourceId.isEntity());
    }
}
