package dev.wildhearth.cluster.store;

import java.util.List;
import java.util.SortedMap;

/**
 * All items of the world at one log position.
 *
 * @param totalsByType item counts, including unique items
 * @param uniqueItemCount includes entities, whose ids are from the same sequence
 * @param duplicateUniqueIds unique ids that occur more than once, in ascending order; empty in a correct world
 * @param resourceCount number of chunks and player records that have been written
 */
public record Census(
        long position,
        SortedMap<Integer, Long> totalsByType,
        long uniqueItemCount,
        List<Long> duplicateUniqueIds,
        long resourceCount) {}
