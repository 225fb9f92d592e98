package dev.wildhearth.lock.planner;

import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * Settings of the placement planner. Rates count player edits and machine steps. No safety property depends on them.
 *
 * @param hotAreaEditsPerSecond an area is hot from this rate until it falls below half of it
 * @param maxGroupEditsPerSecond groups do not merge above this rate, and split at 1.25 times this rate
 * @param busyWorkerEditsPerSecond no load is moved off a worker below this rate
 * @param splitDelay how long two areas stay linked after the last edit that used both
 */
public record PlacementSettings(
        int hotAreaEditsPerSecond, int maxGroupEditsPerSecond, int busyWorkerEditsPerSecond, Duration splitDelay) {
    public static final PlacementSettings DEFAULTS = new PlacementSettings(100, 20_000, 1000, Duration.ofSeconds(30));

    public PlacementSettings {
        Ranges.requireAtLeast("hot_area_edits_per_second", hotAreaEditsPerSecond, 1);
        Ranges.requireAtLeast("max_group_edits_per_second", maxGroupEditsPerSecond, 1);
        Ranges.requireAtLeast("busy_worker_edits_per_second", busyWorkerEditsPerSecond, 1);
        Ranges.requireRange("split_delay", splitDelay, Duration.ofSeconds(2), Duration.ofHours(1));
    }
}
