package dev.wildhearth.bench.result;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The start of the first phase on the {@link ReferenceClock}, from which the times of a run count. */
public record RunStart(long unixMillis) {
    public double getElapsedSeconds() {
        return (ReferenceClock.getUnixNanos() - TimeUnit.MILLISECONDS.toNanos(unixMillis)) / 1e9;
    }

    public void sleepUntil(double timeSeconds) {
        ReferenceClock.sleepFor(Duration.ofNanos((long) ((timeSeconds - getElapsedSeconds()) * 1e9)));
    }
}
