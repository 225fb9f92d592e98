package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.DeltaSummary;
import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.EarlyEffect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells a predicting client which versions include its edits, before it is shown any of those versions. A reply lists
 * its edit's effects. A delta that a store delivers before the reply, or after a reply that listed none, is announced by
 * itself. A store's snapshot does not say whose edits it includes, so it is withheld until all of this player's edits up
 * to its position are answered.
 */
public final class EffectReporter {
    private final EditSequencer sequencer;
    private final PlayerEntry player;
    private final Consumer<EarlyEffect> earlyEffectSink;

    private long lastAdmitted;
    private long lastAnswered;

    /** The last saved edit whose reply could not list its effects, or 0. */
    private long lastUnlisted;

    /** Every edit of the player up to this log position is answered. */
    private long answeredPosition;

    /**
     * The next value of {@code answeredPosition}, which holds once {@code candidateNumber} is answered. It is fixed
     * until then, so that a player who keeps editing does not postpone a snapshot.
     */
    private long candidatePosition;

    private long candidateNumber;

    EffectReporter(EditSequencer sequencer, PlayerEntry player, Consumer<EarlyEffect> earlyEffectSink) {
        this.sequencer = sequencer;
        this.player = player;
        this.earlyEffectSink = earlyEffectSink;
        lastAnswered = requireNonNull(player.findRecord()).getLastSequenceNumber();
        lastAdmitted = lastAnswered;
    }

    public void recordAdmission(long sequenceNumber) {
        lastAdmitted = sequenceNumber;
    }

    /** Adds the effects of {@code deltas}, which are all of an edit's, to its {@code reply}. */
    public void completeReply(EditReply.Builder reply, List<DeltaSummary> deltas) {
        lastAnswered = reply.getSequenceNumber();
        for (DeltaSummary delta : deltas) {
            if (delta.resourceId().isChunk()) {
                reply.addChangedChunks(describeDelta(delta));
            } else if (delta.resourceId().equals(player.resourceId)) {
                reply.setChangesInventory(delta.changesSlots());
            }
        }
    }

    /** Marks {@code reply} as one that cannot list its edit's effects. They are announced as they arrive. */
    public void markUnlisted(EditReply.Builder reply) {
        lastUnlisted = reply.setReloadsView(true).getSequenceNumber();
    }

    /** {@code delta} is of a chunk, and one of the player's edits has caused it. */
    void reportDelta(ResourceDelta delta) {
        long sequenceNumber = delta.cause().sequenceNumber();
        boolean isUnanswered = sequenceNumber > lastAnswered && sequenceNumber <= lastAdmitted;
        if (isUnanswered || (sequenceNumber > 0 && sequenceNumber <= lastUnlisted)) {
            earlyEffectSink.accept(EarlyEffect.newBuilder()
                    .setSequenceNumber(sequenceNumber)
                    .setChunk(describeDelta(DeltaSummary.of(delta)))
                    .build());
        }
    }

    /** Returns whether the client has been told of each of its edits that {@code entry} includes. */
    boolean mayShow(ChunkEntry entry) {
        if (lastAnswered == lastAdmitted) {
            return true;
        }
        if (entry.getSnapshotPosition() > answeredPosition && tryAdoptCandidate()) {
            candidatePosition = sequencer.getWatermark(player.resourceId);
            candidateNumber = requireNonNull(player.findRecord()).getLastSequenceNumber();
            tryAdoptCandidate();
        }
        return entry.getSnapshotPosition() <= answeredPosition;
    }

    private boolean tryAdoptCandidate() {
        if (candidateNumber > lastAnswered) {
            return false;
        }
        answeredPosition = Math.max(answeredPosition, candidatePosition);
        return true;
    }

    private static ChunkEffect describeDelta(DeltaSummary delta) {
        return ChunkEffect.newBuilder()
                .setChunkX(delta.resourceId().getChunkX())
                .setChunkZ(delta.resourceId().getChunkZ())
                .setVersion(delta.version())
                .setChangesBlocks(delta.changesBlocks())
                .addAllContainerIndexes(delta.containerKeys())
                .build();
    }
}
