package dev.wildhearth.cli.plugin;

import dev.wildhearth.engine.RuleCaller;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The callers for which one rule has recently timed out. Once there are {@link #MAX_CALLER_COUNT} among requests, or among
 * steps, all requests or all steps are suspended, which bounds the time that timeouts take from the worker.
 */
final class SuspendedCallers {
    private static final long SUSPENSION_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MAX_CALLER_COUNT = 8;

    private final Map<RuleCaller, Long> endNanosByCaller = new HashMap<>();

    void suspendCaller(RuleCaller caller) {
        endNanosByCaller.put(caller, System.nanoTime() + SUSPENSION_NANOS);
    }

    boolean isSuspended(RuleCaller caller) {
        if (endNanosByCaller.isEmpty()) {
            return false;
        }
        long nowNanos = System.nanoTime();
        endNanosByCaller.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
        return endNanosByCaller.containsKey(caller)
                || endNanosByCaller.keySet().stream()
                                .filter(other -> other.isRequest() == caller.isRequest())
                                .count()
                        >= MAX_CALLER_COUNT;
    }
}
