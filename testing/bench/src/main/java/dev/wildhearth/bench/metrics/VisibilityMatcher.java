package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Metric;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Matches viewers' receipts of block changes with the edits that made them, across shards. */
final class VisibilityMatcher {
    /** A receipt may appear to precede its edit by the error of the measured clock offsets. */
    private static final long CLOCK_TOLERANCE_MICROS = 2000;

    private static final int GROUP_BITS = 16;
    private static final long NEAR_FLAG = 1 << GROUP_BITS;
    private static final int TIME_SHIFT = GROUP_BITS + 1;

    private record Change(long chunkId, int changeKey) {}

    private final Map<Change, NavigableMap<Long, Long>> ackTimesByScheduledTime = new HashMap<>();

    /** Each element holds the time, {@link #NEAR_FLAG} and the group index, from the high bits down. */
    private final Map<Change, LongArrayList> receipts = new HashMap<>();

    void addSave(Sample.ChangeSaved save, double clockDriftRatio) {
        long scheduledMicros = correctDrift(save.scheduledMicros(), clockDriftRatio);
        ackTimesByScheduledTime
                .computeIfAbsent(new Change(save.chunkId(), save.changeKey()), _ -> new TreeMap<>())
                .put(scheduledMicros, scheduledMicros + save.durationMicros());
    }

    void addReceipt(Sample.ChangeReceived receipt, double clockDriftRatio) {
        receipts.computeIfAbsent(new Change(receipt.chunkId(), receipt.changeKey()), _ -> new LongArrayList(2))
                .add((correctDrift(receipt.timeMicros(), clockDriftRatio) << TIME_SHIFT)
                        | (receipt.isNear() ? NEAR_FLAG : 0)
                        | receipt.groupIndex());
    }

    /** Times each receipt from the earlier of the acknowledgement and the first receipt by any viewer. */
    void emitIntervals(Consumer<Sample.Interval> consumer) {
        receipts.forEach((change, changeReceipts) -> {
            NavigableMap<Long, Long> evidenceTimes =
                    ackTimesByScheduledTime.getOrDefault(change, Collections.emptyNavigableMap());
            changeReceipts.sort(null);
            for (long receipt : changeReceipts) {
                long timeMicros = receipt >> TIME_SHIFT;
                Long scheduledMicros = evidenceTimes.floorKey(timeMicros + CLOCK_TOLERANCE_MICROS);
                if (scheduledMicros != null) {
                    long evidenceMicros = evidenceTimes.merge(scheduledMicros, timeMicros, Math::min);
                    int groupIndex = (int) (receipt & (NEAR_FLAG - 1));
                    consumer.accept(new Sample.Interval(
                            Metric.Latency.VISIBILITY, evidenceMicros, timeMicros - evidenceMicros, groupIndex));
                    if ((receipt & NEAR_FLAG) != 0) {
                        consumer.accept(new Sample.Interval(
                                Metric.Latency.NEAR_VISIBILITY,
                                evidenceMicros,
                                timeMicros - evidenceMicros,
                                groupIndex));
                    }
                }
            }
        });
    }

    private static long correctDrift(long timeMicros, double clockDriftRatio) {
        return timeMicros + Math.round(timeMicros * clockDriftRatio);
    }
}
