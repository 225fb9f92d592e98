package dev.wildhearth.world.undo;

import dev.wildhearth.world.ResourceId;
import java.util.List;

/**
 * One edit that reverts several others, in the order of {@code effects}. It may be sent repeatedly, to any worker.
 *
 * @param runId random for each undo command
 * @param stepNumber the step runs only if the journal has the preceding number
 * @param allowsMissingItems whether an edit is reverted in part if some of its items cannot return
 */
public record UndoStep(
        long runId, long stepNumber, List<EditEffect> effects, List<Claim> claims, boolean allowsMissingItems) {
    /** Returns the chunk whose worker should run the step. */
    public ResourceId selectAnchorChunk() {
        return effects.stream()
                .flatMap(effect -> effect.listResourceIds().stream())
                .filter(ResourceId::isChunk)
                .findFirst()
                .orElse(ResourceId.ofChunk(0, 0));
    }
}
