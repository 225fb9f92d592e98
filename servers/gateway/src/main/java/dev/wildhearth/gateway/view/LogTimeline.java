package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import java.util.TreeMap;

/** Converts a log position to the time, on the gateway's clock, until which the log had nothing beyond it. */
final class LogTimeline {
    /** At one sample per {@link ViewFrontier#CHECK_INTERVAL}, this covers over a minute. */
    private static final int MAX_SAMPLE_COUNT = 4096;

    /** The entry of position 0 stands for all positions that precede the retained samples. */
    private final TreeMap<Long, Long> nanosByPosition = new TreeMap<>();

    private long previousSampleNanos;

    LogTimeline(long nowNanos) {
        previousSampleNanos = nowNanos;
        nanosByPosition.put(0L, nowNanos);
    }

    /** A sample gets the time of the previous one, because later positions may wait in the sockets after a pause. */
    void recordPosition(long highestPosition, long nowNanos) {
        nanosByPosition.put(highestPosition, previousSampleNanos);
        previousSampleNanos = nowNanos;
        if (nanosByPosition.size() > MAX_SAMPLE_COUNT) {
            nanosByPosition.remove(nanosByPosition.higherKey(0L));
        }
    }

    /** Returns a time up to which a copy with {@code watermark} has all changes. */
    long getCompleteNanos(long watermark) {
        return requireNonNull(nanosByPosition.floorEntry(Math.max(0, watermark)))
                .getValue();
    }
}
