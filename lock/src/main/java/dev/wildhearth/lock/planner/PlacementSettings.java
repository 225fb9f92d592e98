package dev.wildhearth.lock.planner;

/**
 * Settings of the placement planner. Rates count player edits and machine steps. No safety property depends on them.
 *
 * @param hotAreaEditsPerSecond an area is hot from this rate until it falls below half of it
 * @param maxGroupEditsPerSecond groups do not merge above this rate, and split at 1.25 times this rate
 * @param busyWorkerEditsPerSecond no load is moved off a worker below this rate
 * @param splitDelaySeconds how long two areas stay linked after the last edit that used both
 */
public record PlacementSettings(
        int hotAreaEditsPerSecond, int maxGroupEditsPerSecond, int busyWorkerEditsPerSecond, int splitDelaySeconds) {
    public static final PlacementSettings DEFAULTS = new PlacementSettings(100, 20_000, 1000, 30);

    public PlacementSettings {
        if (hotAreaEditsPerSecond < 1 || maxGroupEditsPerSecond < 1 || busyWorkerEditsPerSecond < 1) {
            throw new IllegalArgumentException(
                    "rates must be positive: hotAreaEditsPerSecond=%d maxGroupEditsPerSecond=%d busyWorkerEditsPerSecond=%d"
                            .formatted(hotAreaEditsPerSecond, maxGroupEditsPerSecond, busyWorkerEditsPerSecond));
        }
        if (splitDelaySeconds < 2 || splitDelaySeconds > 3600) {
            throw new IllegalArgumentException(
                    "splitDelaySeconds must be from 2 to 3600: splitDelaySeconds=" + splitDelaySeconds);
        }
    }
}
