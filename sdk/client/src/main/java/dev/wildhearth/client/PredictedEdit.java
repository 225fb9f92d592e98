package dev.wildhearth.client;

import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A submitted edit, and the parts of the confirmed view that do not include it yet. */
final class PredictedEdit {
    private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

    final Prediction prediction;

    /** The edit's payload, if it accepts an offer. */
    final @Nullable AcceptTrade acceptance;

    /** Once the blocks have been shown, only the edit's outcome removes them. */
    boolean areBlocksShown;

    /** For each predicted part that lacks the edit, the first version that includes it. */
    private final Map<ViewPart, Long> requiredVersions = new HashMap<>();

    private long sequenceNumber;
    private boolean hasReply;
    private boolean isKnownSaved;

    PredictedEdit(Prediction prediction, @Nullable AcceptTrade acceptance) {
        this.acceptance = acceptance;
        this.prediction = prediction;
        Stream.concat(
                        prediction.blockTypes().keySet().stream().map(ViewPart::ofBlock),
                        Stream.concat(prediction.removals().stream(), prediction.additions().stream())
                                .map(change -> ViewPart.ofSlots(change.container())))
                .forEach(part -> requiredVersions.put(part, UNKNOWN_VERSION));
    }

    long getSequenceNumber() {
        return sequenceNumber;
    }

    void setSequenceNumber(long number) {
        sequenceNumber = number;
        requiredVersions.replace(ViewPart.INVENTORY, number);
    }

    boolean isKnownSaved() {
        return isKnownSaved;
    }

    boolean isMissingFrom(ViewPart part) {
        return requiredVersions.containsKey(part);
    }

    void applyEffect(ChunkEffect effect) {
        isKnownSaved = true;
        if (effect.getChangesBlocks()) {
            requiredVersions.replace(new ViewPart.Blocks(effect.getChunkX(), effect.getChunkZ()), effect.getVersion());
        }
        ResourceId chunkId = ResourceId.ofChunk(effect.getChunkX(), effect.getChunkZ());
        for (int blockIndex : effect.getContainerIndexesList()) {
            BlockPosition position = BlockPosition.ofBlockIndex(chunkId, blockIndex);
            requiredVersions.replace(
                    new ViewPart.Container(Actions.createPosition(position.x(), position.y(), position.z())),
                    effect.getVersion());
        }
    }

    /** If {@code listsEffects}, a part that {@code reply} does not name is unchanged. Ignores a repeated reply. */
    void applySavedReply(EditReply reply, boolean listsEffects) {
        if (hasReply) {
            return;
        }
        hasReply = true;
        isKnownSaved = true;
        reply.getChangedChunksList().forEach(this::applyEffect);
        if (listsEffects) {
            requiredVersions.values().removeIf(version -> version == UNKNOWN_VERSION);
            if (!reply.getChangesInventory()) {
                requiredVersions.remove(ViewPart.INVENTORY);
            }
        }
    }

    void markIncluded(Set<ViewPart> parts) {
        requiredVersions.keySet().removeIf(parts::contains);
    }

    void compareVersions(ToLongFunction<ViewPart> getVersion) {
        requiredVersions.entrySet().removeIf(part -> getVersion.applyAsLong(part.getKey()) >= part.getValue());
    }

    /** Returns whether the edit is saved, and no part that passes {@code isViewed} lacks it. */
    boolean isSettled(Predicate<ViewPart> isViewed) {
        return hasReply && requiredVersions.keySet().stream().noneMatch(isViewed);
    }
}
