package dev.wildhearth.commitlog;

import static dev.wildhearth.cluster.log.QualifiedPosition.LOST_INCARNATION;
import static dev.wildhearth.cluster.log.QualifiedPosition.UNKNOWN_INCARNATION;

import dev.wildhearth.cluster.log.LogHistory;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Replicated: the {@linkplain QualifiedPosition incarnation} that assigned each position, for the latest incarnations. */
final class IncarnationTable {
    private static final int MAX_INCARNATION_COUNT = 4096;

    /** A client whose cursor is older than this many incarnations downloads its view again. */
    private static final int PUBLISHED_INCARNATION_COUNT = 64;

    private static final Codec<List<QualifiedPosition>> CODEC =
            Codecs.createListCodec(Codecs.derive(QualifiedPosition.class));

    private final NavigableMap<Long, Long> incarnationsByFirstPosition = new TreeMap<>();

    /** Replaces the previous incarnation if that one has assigned no position. */
    void startIncarnation(long firstPosition, long incarnation) {
        incarnationsByFirstPosition.put(firstPosition, incarnation);
        if (incarnationsByFirstPosition.size() > MAX_INCARNATION_COUNT) {
            incarnationsByFirstPosition.pollFirstEntry();
        }
    }

    void startLostRange(long firstPosition) {
        startIncarnation(firstPosition, LOST_INCARNATION);
    }

    /** Requires that the log has reached {@code position}. */
    long getIncarnation(long position) {
        Map.Entry<Long, Long> entry = incarnationsByFirstPosition.floorEntry(position);
        return entry == null ? UNKNOWN_INCARNATION : entry.getValue();
    }

    QualifiedPosition createWitness(long position) {
        return new QualifiedPosition(position, getIncarnation(position));
    }

    /** Requires that the log has reached the position of {@code witness}. */
    boolean contradictsWitness(QualifiedPosition witness) {
        long incarnation = getIncarnation(witness.position());
        return incarnation != UNKNOWN_INCARNATION
                && incarnation != LOST_INCARNATION
                && incarnation != witness.incarnation();
    }

    /** Returns the first position of each incarnation, in ascending order. */
    List<QualifiedPosition> listStarts() {
        return listLatestStarts(MAX_INCARNATION_COUNT);
    }

    List<QualifiedPosition> listLatestStarts(int maxCount) {
        return incarnationsByFirstPosition.reversed().entrySet().stream()
                .limit(maxCount)
                .map(entry -> new QualifiedPosition(entry.getKey(), entry.getValue()))
                .toList()
                .reversed();
    }

    LogHistory createHistory() {
        long rollbackPosition = 0;
        boolean followsLostRange = false;
        for (Map.Entry<Long, Long> start : incarnationsByFirstPosition.entrySet()) {
            rollbackPosition = followsLostRange ? start.getKey() : rollbackPosition;
            followsLostRange = start.getValue() == LOST_INCARNATION;
        }
        return new LogHistory(listLatestStarts(PUBLISHED_INCARNATION_COUNT), rollbackPosition);
    }

    byte[] takeSnapshot() {
        return CODEC.encode(listStarts());
    }

    /** An empty {@code snapshot} holds no incarnation. */
    void restoreSnapshot(byte[] snapshot) {
        incarnationsByFirstPosition.clear();
        if (snapshot.length > 0) {
            CODEC.decode(snapshot).forEach(first -> startIncarnation(first.position(), first.incarnation()));
        }
    }
}
