package dev.wildhearth.runtime;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Spreads work on many items over time, so that input does not wait for all of it. */
public final class Batches {
    /** About a quarter of a millisecond, if each item is a few cache misses. */
    private static final int MIN_SCAN_BATCH_SIZE = 256;

    private static final int MAX_SCAN_BATCH_COUNT = 10;

    /** For a scan that repeats often, or whose result another node waits for. */
    private static final Duration SHORT_SCAN_DURATION = Duration.ofMillis(20);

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
        scanItems(loop, items, SHORT_SCAN_DURATION, action, onFinished);
    }

    /** Spreads the scan over at most about {@code duration}. Short scans that start together would saturate the loop. */
    public static <T> void scanItems(
            EventLoop loop, Collection<T> items, Duration duration, Consumer<T> action, Runnable onFinished) {
        scanSuffix(loop, List.copyOf(items), 0, duration.dividedBy(MAX_SCAN_BATCH_COUNT), action, onFinished);
    }

    private static <T> void scanSuffix(
            EventLoop loop, List<T> items, int startIndex, Duration interval, Consumer<T> action, Runnable onFinished) {
        int batchSize = Math.max(MIN_SCAN_BATCH_SIZE, Math.ceilDiv(items.size(), MAX_SCAN_BATCH_COUNT));
        int endIndex = Math.min(items.size(), startIndex + batchSize);
        items.subList(startIndex, endIndex).forEach(action);
        if (endIndex == items.size()) {
            onFinished.run();
        } else {
            loop.schedule(interval, () -> scanSuffix(loop, items, endIndex, interval, action, onFinished));
        }
    }
}
