package dev.wildhearth.gateway.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;

/** The latest edit latency of each of the players who edited last. See journal/bugs/hang-31.md. */
final class PlayerLatencies {
    /** The median covers a quarter of the players. With all of them, it would lag by the time between a player's edits. */
    private static final int PLAYERS_PER_SAMPLE = 4;

    private static final int MIN_SAMPLE_COUNT = 16;

    /** 5 s, in which enough players must edit for an overload to show. */
    private static final int MAX_AGE_UPDATES = 50;

    private record Sample(long latencyNanos, long updateNumber) {}

    /** In the order of recording. */
    private final Long2ObjectLinkedOpenHashMap<Sample> samplesByPlayer = new Long2ObjectLinkedOpenHashMap<>();

    private long updateNumber;

    void recordLatency(long playerId, long latencyNanos) {
        samplesByPlayer.putAndMoveToLast(playerId, new Sample(latencyNanos, updateNumber));
    }

    /**
     * Discards old samples and returns the median, in which each missing sample is zero. Must be called once per
     * {@link AdmissionLimit#UPDATE_PERIOD}.
     */
    long updateMedianNanos(int playerCount) {
        int sampleCount = Math.max(MIN_SAMPLE_COUNT, playerCount / PLAYERS_PER_SAMPLE);
        updateNumber++;
        while (samplesByPlayer.size() > sampleCount || hasExpiredSample()) {
            samplesByPlayer.removeFirst();
        }
        long[] latencyNanos = Arrays.copyOf(
                samplesByPlayer.values().stream()
                        .mapToLong(Sample::latencyNanos)
                        .toArray(),
                sampleCount);
        Arrays.sort(latencyNanos);
        return latencyNanos[sampleCount / 2];
    }

    private boolean hasExpiredSample() {
        return !samplesByPlayer.isEmpty()
                && updateNumber
                                - samplesByPlayer
                                        .get(samplesByPlayer.firstLongKey())
                                        .updateNumber()
                        > MAX_AGE_UPDATES;
    }
}
