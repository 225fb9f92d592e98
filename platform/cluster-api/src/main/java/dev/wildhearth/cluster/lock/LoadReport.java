package dev.wildhearth.cluster.lock;

import dev.wildhearth.world.AreaId;
import java.util.List;

/**
 * What one worker ran during the last {@code periodMillis}, counting player edits and machine steps.
 *
 * @param editCount all edits, where a large one counts as several
 * @param queuedRequestCount players' requests that have not run at the end of the period
 * @param isOverloaded whether the worker's queueing delay has approached its target during the period
 * @param areas edits by the area of their anchor chunk, counting a player's on admission; may omit nearly idle areas
 * @param links edits that used chunks of two areas, whether or not both are on this worker
 */
public record LoadReport(
        int periodMillis,
        int editCount,
        int queuedRequestCount,
        boolean isOverloaded,
        List<AreaLoad> areas,
        List<AreaLink> links) {
    /** Edits anchored in one area. */
    public record AreaLoad(AreaId areaId, int editCount) {}

    /** Edits anchored in {@code anchorArea} that also used {@code otherArea}. */
    public record AreaLink(AreaId anchorArea, AreaId otherArea, int editCount) {}
}
