package dev.wildhearth.gateway;

import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.gateway.view.ViewAge;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one client the time of its view on the {@link DeadlineClock}, from which it computes its edits' deadlines. */
final class StampWriter {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private final DeadlineClock clock;
    private final @Nullable ViewAge viewAge;
    private final Runnable flushRequester;
    private final EventLoop.Timer timer;
    private boolean isDue = true;

    /** Whether the last stamp lagged by more than the interval. A frame that changes this has a stamp too. */
    private boolean wasLagging;

    /** The caller must close the result. {@code viewAge} is null for a connection without views. */
    StampWriter(EventLoop loop, DeadlineClock clock, @Nullable ViewAge viewAge, Runnable flushRequester) {
        this.clock = clock;
        this.viewAge = viewAge;
        this.flushRequester = flushRequester;
        timer = loop.scheduleRepeating(INTERVAL, () -> {
            isDue = true;
            flushRequester.run();
        });
    }

    /** Call it after each write of views to {@code frame}. */
    void writeStampIfDue(FrameBuilder frame, long nowNanos) {
        OptionalLong completeNanos =
                viewAge == null ? OptionalLong.of(nowNanos) : viewAge.updateCompleteNanos(nowNanos);
        if (completeNanos.isEmpty()) {
            return;
        }
        long lagNanos = nowNanos - completeNanos.getAsLong();
        boolean isLagging = lagNanos > INTERVAL.toNanos();
        if (isLagging) {
            // A lag can end without a change of the view.
            flushRequester.run();
        }
        if (isDue || isLagging != wasLagging) {
            isDue = false;
            wasLagging = isLagging;
            // A stamp of 0 would mean none, and leave the edits without a deadline.
            frame.appendVarint(
                    ServerFrame.STAMP_UNIX_MILLIS_FIELD_NUMBER,
                    Math.max(1, clock.getStampMillis() - TimeUnit.NANOSECONDS.toMillis(lagNanos)));
        }
    }

    void close() {
        timer.cancel();
    }
}
