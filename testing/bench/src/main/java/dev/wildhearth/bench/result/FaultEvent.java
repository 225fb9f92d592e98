package dev.wildhearth.bench.result;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fault that happened. Times count from the start of the first phase.
 *
 * @param endSeconds when it was reverted; for a restart, when the new process was launched
 * @param redundancyRestoredSeconds counted from {@code endSeconds}; {@code null} unless a replica lost its data or a store stopped
 */
public record FaultEvent(
        String type,
        List<String> nodes,
        double startSeconds,
        double endSeconds,
        @Nullable Double redundancyRestoredSeconds) {
    private static final Set<String> TYPES_WITHOUT_EXIT =
            Set.of("pause", "partition", "slow_disk", "wall_clock_step", "slow_network", "cpu_throttle");

    /** Returns whether the fault may end its nodes' processes. */
    boolean mayEndProcess() {
        return !TYPES_WITHOUT_EXIT.contains(type);
    }
}
