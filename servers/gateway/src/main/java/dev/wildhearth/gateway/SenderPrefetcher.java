package dev.wildhearth.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Loads the state of many connections into the processor's cache before they are flushed. A flush follows a chain of
 * references that were last used 100 ms ago, and waits for each. Here the cache misses of different connections overlap.
 * Java has no prefetch instruction, so each {@code prefetch} method reads fields and returns a meaningless sum. See
 * journal/design/fewer-frames.md.
 */
final class SenderPrefetcher {
    /** The state of this many connections fits the second-level cache. */
    private static final int MAX_SENDER_COUNT = 128;

    private final List<FrameSender> batch = new ArrayList<>(MAX_SENDER_COUNT);

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    void prefetchSenders(Iterable<FrameSender> senders, Predicate<FrameSender> isDue) {
        for (FrameSender sender : senders) {
            if (isDue.test(sender) && batch.add(sender) && batch.size() == MAX_SENDER_COUNT) {
                break;
            }
        }
        for (FrameSender sender : batch) {
            sum += sender.prefetchViews();
        }
        for (FrameSender sender : batch) {
            sum += sender.prefetchChanges();
        }
        batch.clear();
    }
}
