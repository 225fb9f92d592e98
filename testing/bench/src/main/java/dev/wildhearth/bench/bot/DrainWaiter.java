package dev.wildhearth.bench.bot;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits after the load, since an edit that is saved after the final views were recorded would violate convergence. */
final class DrainWaiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DrainWaiter.class);

    /**
     * A longer drain invalidates the run. It continues while the number of pending edits falls within each such period,
     * so that convergence can still be checked.
     */
    private static final Duration DRAIN_PERIOD = Duration.ofSeconds(40);

    private static final int MAX_DRAIN_PERIODS = 8;

    private DrainWaiter() {}

    /** {@code settlementPoller} blocks for at most the given timeout, and returns whether the bots have settled. */
    static void awaitDrain(
            Predicate<Duration> settlementPoller, IntSupplier pendingEditCounter, Consumer<String> onError) {
        int pendingCount = pendingEditCounter.getAsInt();
        for (int period = 1; !settlementPoller.test(DRAIN_PERIOD); period++) {
            int previousCount = pendingCount;
            pendingCount = pendingEditCounter.getAsInt();
            String state =
                    "pending_edit_count=%d elapsed_s=%d".formatted(pendingCount, period * DRAIN_PERIOD.toSeconds());
            if (pendingCount >= previousCount || period == MAX_DRAIN_PERIODS) {
                onError.accept(
                        "drain timeout: players were offline or had pending edits or incomplete views, so convergence cannot be checked: "
                                + state);
                return;
            }
            if (period == 1) {
                onError.accept("slow drain: edits were still pending after the load: " + state);
            }
            LOGGER.warn("still draining: {}", state);
        }
    }
}
