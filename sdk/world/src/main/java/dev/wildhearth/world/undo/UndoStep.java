package dev.wildhearth.world.undo;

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
 */
public record UndoStep(
        long runId,
        long stepNumber,
        List<EditEffect> effects,
        List<ResourceId> pausedIds,
        List<ResourceId> resumedIds,
        PauseScope pauseScope,
        boolean abortsOperation,
        Optional<List<Long>> confirmedPlayerIds) {
    public UndoStep(
            long runId,
            long stepNumber,
            List<EditEffect> effects,
            List<ResourceId> pausedIds,
            List<ResourceId> resumedIds) {
        this(runId, stepNumber, effects, pausedIds, resumedIds, PauseScope.NONE, false, Optional.empty());
    }

    /** Returns the chunk whose worker should run the step. */
    public ResourceId selectAnchorChunk() {
        return streamResourceIds().filter(ResourceId::isChunk).findFirst().orElse(ResourceId.ofChunk(0, 0));
    }

    /** The result may have repetitions, and omits the sources of claims. */
    public Stream<ResourceId> streamResourceIds() {
        return Stream.concat(effects.stream().map(EditEffect::listResourceIds), Stream.of(pausedIds, resumedIds))
                .flatMap(List::stream);
    }
}
