package dev.wildhearth.client;

import dev.wildhearth.protocol.EarlyEffect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.game.AcceptTrade;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The submitted edits that the confirmed view does not include yet. It implements docs/prediction.md. */
final class PendingPredictions {
    /** In ascending order. They precede {@code queuedEdits}. */
    private final Map<Long, PredictedEdit> sentEdits = new LinkedHashMap<>();

    private final ArrayDeque<PredictedEdit> queuedEdits = new ArrayDeque<>();

    /** Each snapshot and confirmation includes the edits up to this number, whose replies list no effects. */
    private long reloadedNumber;

    void addEdit(PredictedEdit edit) {
        queuedEdits.add(edit);
    }

    void markNextSent(long sequenceNumber) {
        PredictedEdit edit = queuedEdits.remove();
        edit.setSequenceNumber(sequenceNumber);
        sentEdits.put(sequenceNumber, edit);
    }

    void dropNextQueued() {
        queuedEdits.remove();
    }

    void clear() {
        sentEdits.clear();
        queuedEdits.clear();
    }

    int getCount() {
        return sentEdits.size() + queuedEdits.size();
    }

    boolean hasAcceptance(AcceptTrade acceptance) {
        return Stream.concat(sentEdits.values().stream(), queuedEdits.stream())
                .anyMatch(edit -> Objects.equals(acceptance, edit.acceptance));
    }

    void forEachEdit(Consumer<PredictedEdit> action) {
        sentEdits.values().forEach(action);
        queuedEdits.forEach(action);
    }

    /** {@code getVersion} and {@code isViewed} describe the confirmed view after {@code frame}. */
    void applyFrame(ServerFrame frame, ToLongFunction<ViewPart> getVersion, Predicate<ViewPart> isViewed) {
        if (frame.hasWelcome()) {
            // Without the feature no reply lists an effect, so a prediction ends with its reply.
            boolean hasEffects = frame.getWelcome().getFeaturesList().contains(Feature.PREDICTION);
            reloadedNumber = hasEffects ? frame.getWelcome().getLastSequenceNumber() : 0;
        }
        for (EarlyEffect effect : frame.getEarlyEffectsList()) {
            PredictedEdit edit = sentEdits.get(effect.getSequenceNumber());
            if (edit != null) {
                edit.applyEffect(effect.getChunk());
            }
        }
        frame.getEditRepliesList().forEach(this::applyReply);
        frame.getPlayerUpdatesList()
                .forEach(update -> update.getUnsavedSequenceNumbersList().forEach(sentEdits::remove));
        if (sentEdits.isEmpty()) {
            return;
        }
        Set<ViewPart> loadedParts = listLoadedParts(frame);
        for (PredictedEdit edit : sentEdits.values()) {
            if (edit.getSequenceNumber() <= reloadedNumber) {
                edit.markIncluded(loadedParts);
            }
            edit.compareVersions(getVersion);
        }
        sentEdits.values().removeIf(edit -> edit.isSettled(isViewed));
    }

    private void applyReply(EditReply reply) {
        long sequenceNumber = reply.getSequenceNumber();
        if (reply.getReloadsView()) {
            reloadedNumber = sequenceNumber;
        }
        PredictedEdit edit = sentEdits.get(sequenceNumber);
        if (reply.getOutcome() == Outcome.REJECTED || reply.getOutcome() == Outcome.EXPIRED) {
            sentEdits.remove(sequenceNumber);
        } else if (reply.getOutcome() == Outcome.SAVED && edit != null) {
            edit.applySavedReply(reply, sequenceNumber > reloadedNumber);
        }
    }

    private static Set<ViewPart> listLoadedParts(ServerFrame frame) {
        var parts = new HashSet<ViewPart>();
        frame.getChunkSnapshotsList()
                .forEach(chunk -> parts.add(new ViewPart.Blocks(chunk.getChunkX(), chunk.getChunkZ())));
        frame.getConfirmedChunksList()
                .forEach(chunk -> parts.add(new ViewPart.Blocks(chunk.getChunkX(), chunk.getChunkZ())));
        frame.getContainerUpdatesList().stream()
                .filter(update -> update.getIsSnapshot())
                .forEach(update -> parts.add(new ViewPart.Container(update.getPosition())));
        return parts;
    }
}
