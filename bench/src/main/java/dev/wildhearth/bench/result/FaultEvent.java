package dev.wildhearth.bench.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fault that happened. Times count from the start of the first phase.
 *
 * @param endSeconds when it was reverted; for a restart, when the new process was launched
 * @param redundancyRestoredSeconds counted from {@code endSeconds}; {@code null} unless a replica lost its data
 */
public record FaultEvent(
        String type,
        List<String> nodes,
        double startSeconds,
        double endSeconds,
        @Nullable Double redundancyRestoredSeconds) {}
