package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Metric;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;

/** Finds the intervals in which a chunk has a valid pending player edit and saves none. */
final class ChunkAvailability {
    private static final int START = 0;
    private static final int SAVE = 1;
    private static final int FAILURE = 2;
    private static final int GROUP_BITS = 16;
    private static final int TIME_SHIFT = GROUP_BITS + 2;

    /** Each event holds its time, kind and group index, from the high bits down, so events sort by time. */
    private final Long2ObjectOpenHashMap<LongArrayList> eventsByChunk = new Long2ObjectOpenHashMap<>();

    void addEdit(Sample.Edit edit) {
        if (edit.outcome() == Sample.Outcome.REJECTED) {
            return;
        }
        for (long chunkId : edit.chunkIds()) {
            LongArrayList events = eventsByChunk.computeIfAbsent(chunkId, _ -> new LongArrayList(2));
            events.add(encodeEvent(edit.scheduledMicros(), START, edit));
            events.add(encodeEvent(
                    edit.scheduledMicros() + edit.durationMicros(),
                    edit.outcome() == Sample.Outcome.SAVED ? SAVE : FAILURE,
                    edit));
        }
    }

    /** Attributes each interval to the group of the edit that ends it. */
    void emitIntervals(Consumer<Sample.Interval> consumer) {
        for (LongArrayList events : eventsByChunk.values()) {
            events.sort(null);
            int pendingCount = 0;
            long startMicros = 0;
            for (long event : events) {
                long timeMicros = event >> TIME_SHIFT;
                int kind = (int) (event >> GROUP_BITS) & 3;
                if (pendingCount == 0) {
                    startMicros = timeMicros;
                }
                pendingCount += kind == START ? 1 : -1;
                if (kind == SAVE || pendingCount == 0) {
                    consumer.accept(new Sample.Interval(
                            Metric.Latency.CHUNK_UNAVAILABLE, startMicros, timeMicros - startMicros, (int)
                                    (event & ((1 << GROUP_BITS) - 1))));
                    startMicros = timeMicros;
                }
            }
        }
    }

    private static long encodeEvent(long timeMicros, long kind, Sample.Edit edit) {
        return (timeMicros << TIME_SHIFT) | (kind << GROUP_BITS) | edit.groupIndex();
    }
}
