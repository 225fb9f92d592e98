package dev.wildhearth.cluster.log;

import java.util.List;

/**
 * What tells a gateway whether state that was read earlier belongs to the log's present history.
 *
 * @param incarnationStarts the first position of each of the latest incarnations, in ascending order
 * @param rollbackPosition the first position after the last accepted rollback, or 0
 */
public record LogHistory(List<QualifiedPosition> incarnationStarts, long rollbackPosition) {
    public static final LogHistory UNKNOWN = new LogHistory(List.of(), 0);
}
