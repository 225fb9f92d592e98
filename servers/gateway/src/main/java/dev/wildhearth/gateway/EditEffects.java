package dev.wildhearth.gateway;

import dev.wildhearth.cluster.edit.DeltaSummary;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.gateway.view.EffectReporter;
import dev.wildhearth.gateway.view.ViewService;
import dev.wildhearth.gateway.view.Viewer;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings the effects of one connection's edits into the views, so that they leave in the frame of the reply.
 *
 * @param viewer null if the connection omits views
 * @param reporter null unless the client predicts its edits
 */
record EditEffects(
        ViewService views,
        @Nullable Viewer viewer,
        @Nullable EffectReporter reporter) {
    boolean hasView() {
        return viewer != null;
    }

    void recordAdmission(long sequenceNumber) {
        if (reporter != null) {
            reporter.recordAdmission(sequenceNumber);
        }
    }

    void applyReply(
            PlayerReply.Completed completed, EditReply.Builder reply, Actor actor, int maxRadiusChunks, long nowNanos) {
        if (viewer != null && reporter != null) {
            List<DeltaSummary> summaries = new ArrayList<>(completed.summaries());
            completed.deltas().forEach(committed -> summaries.add(DeltaSummary.of(committed.delta())));
            boolean isUnlisted = summaries.isEmpty();
            summaries.removeIf(summary -> isHidden(summary.resourceId(), actor, maxRadiusChunks));
            reporter.completeReply(reply, summaries);
            if (isUnlisted && completed.outcome().status() == Outcome.Status.SAVED) {
                reporter.markUnlisted(reply);
                viewer.reloadView(completed.position(), reply.getSequenceNumber());
            }
        }
        views.offerDeltas(completed.deltas(), completed.position(), nowNanos);
    }

    /** No view of the player can hold such a chunk, and its coordinates can be a secret, such as a teleport's destination. */
    private static boolean isHidden(ResourceId resourceId, Actor actor, int maxRadiusChunks) {
        if (!resourceId.isChunk()) {
            return false;
        }
        int distanceChunks = Math.max(
                Math.abs(resourceId.getChunkX() - actor.position().x() / BlockPosition.CHUNK_SIDE),
                Math.abs(resourceId.getChunkZ() - actor.position().z() / BlockPosition.CHUNK_SIDE));
        return distanceChunks > maxRadiusChunks + RequestLimits.VIEW_MARGIN_CHUNKS
                && !actor.hasPermission(Actor.REMOTE_PERMISSION);
    }
}
