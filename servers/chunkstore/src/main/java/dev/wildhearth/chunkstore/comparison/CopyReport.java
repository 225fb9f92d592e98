package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.runtime.NodeId;

/**
 * One copy's contribution to a comparison. Every participant receives the same report.
 *
 * @param origin the store whose copy this one derives from, or its own; copies with one origin have one vote together
 * @param hasConflict whether a delta up to the marker did not fit
 * @param hasSecondVersion whether such a delta had a version that the copy already had
 */
public record CopyReport(
        NodeId origin,
        long branchPosition,
        boolean isMigrated,
        boolean hasConflict,
        boolean hasSecondVersion,
        CopyDigest digest) {}
