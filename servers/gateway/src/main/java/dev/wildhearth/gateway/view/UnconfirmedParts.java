package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.PlayerRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The chunks or containers of which a predicting client has yet to learn that they include edits whose replies listed no
 * effects. They keep receiving their changes meanwhile.
 */
final class UnconfirmedParts<T> {
    /** A part that lags behind more edits than this is sent again instead. */
    private static final int MAX_EFFECT_COUNT = PlayerRecord.OUTCOME_WINDOW;

    private final Map<T, Long> firstSequenceNumbers = new LinkedHashMap<>();
    private long lastSequenceNumber;

    void addPart(T part, long sequenceNumber) {
        firstSequenceNumbers.putIfAbsent(part, sequenceNumber);
        lastSequenceNumber = sequenceNumber;
    }

    void removePart(T part) {
        firstSequenceNumbers.remove(part);
    }

    boolean isEmpty() {
        return firstSequenceNumbers.isEmpty();
    }

    List<T> listParts() {
        return List.copyOf(firstSequenceNumbers.keySet());
    }

    /** Writes {@code effect} for each edit since {@code part} was added. Returns false if those are too many. */
    boolean tryWriteEffects(T part, ChunkEffect effect, FrameBuilder frame) {
        long firstNumber = requireNonNull(firstSequenceNumbers.get(part));
        if (lastSequenceNumber - firstNumber >= MAX_EFFECT_COUNT) {
            return false;
        }
        ServerFrame.Builder fields = ServerFrame.newBuilder();
        for (long number = firstNumber; number <= lastSequenceNumber; number++) {
            fields.addEarlyEffectsBuilder().setSequenceNumber(number).setChunk(effect);
        }
        frame.append(fields.build());
        return true;
    }
}
