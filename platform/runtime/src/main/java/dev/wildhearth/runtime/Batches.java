package dev.wildhearth.runtime;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Spreads work on many items over time, so that input does not wait for all of it. */
public final class Batches {
    /** About a quarter of a millisecond, if each item is a few cache misses. */
    private static final int MIN_SCAN_BATCH_SIZE = 256;

    /** A scan of any size ends within about 20 ms, so that it can repeat often. */
    private static final int MAX_SCAN_BATCH_COUNT = 10;

    private static final Duration SCAN_INTERVAL = Duration.ofMillis(2);

    private Batches() {}

    /** Applies {@code action} to the present {@code items}: one batch per {@code interval}, the first without delay. */
    public static <T> void scheduleBatches(
            EventLoop loop, Collection<T> items, int batchSize, Duration interval, Consumer<T> action) {
        List<T> snapshot = List.copyOf(items);
        for (int startIndex = 0; startIndex < snapshot.size(); startIndex += batchSize) {
            List<T> batch = snapshot.subList(startIndex, Math.min(snapshot.size(), startIndex + batchSize));
            loop.schedule(interval.multipliedBy(startIndex / batchSize), () -> batch.forEach(action));
        }
    }

    /**
     * Applies a cheap {@code action} to the present {@code items}, and then runs {@code onFinished}. The first batch runs
     * during the call. An item may have left the collection before its turn.
     */
    public static <T> void scanItems(EventLoop loop, Collection<T> items, Consumer<T> action, Runnable onFinished) {
        scanSuffix(loop, List.copyOf(items), 0, action, onFinished);
    }

    private static <T> void scanSuffix(
            EventLoop loop, List<T> items, int startIndex, Consumer<T> action, Runnable onFinished) {
        int batchSize = Math.max(MIN_SCAN_BATCH_SIZE, Math.ceilDiv(items.size(), MAX_SCAN_BATCH_COUNT));
        int endIndex = Math.min(items.size(), startIndex + batchSize);
        items.subList(startIndex, endIndex).forEach(action);
        if (endIndex == items.size()) {
            onFinished.run();
        } else {
            loop.schedule(SCAN_INTERVAL, () -> scanSuffix(loop, items, endIndex, action, onFinished));
        }
    }
}
