package dev.wildhearth.chunkstore.audit;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest time in each of consecutive ranges of a trail's positions. It assumes no order of the times, which are the workers'.
 * No merged range is longer than its distance from the trail's end, so the number of ranges is logarithmic, and a search for
 * recent records reads at most twice the positions that it needs.
 *
 * @param ranges oldest first; the first starts at position 0
 */
public record TimeIndex(List<Range> ranges) {
    public static final TimeIndex EMPTY = new TimeIndex(List.of());

    /** The {@code maxMillis} of records that were written without an index. */
    static final long UNKNOWN_MILLIS = Long.MAX_VALUE;

    /** No record after the previous range, up to and including {@code endPosition}, has a time after {@code maxMillis}. */
    public record Range(long endPosition, long maxMillis) {}

    /** Returns a position from {@code afterPosition} up to which all later records precede {@code startMillis}. */
    public long skipEarlierRecords(long afterPosition, long startMillis) {
        long position = afterPosition;
        for (Range range : ranges) {
            if (range.endPosition() > position) {
                if (range.maxMillis() >= startMillis) {
                    break;
                }
                position = range.endPosition();
            }
        }
        return position;
    }

    /** Returns the index with a range up to {@code endPosition}, unless it already reaches that. */
    TimeIndex withRange(long endPosition, long maxMillis) {
        if (endPosition <= (ranges.isEmpty() ? 0 : ranges.getLast().endPosition())) {
            return this;
        }
        var merged = new ArrayList<Range>();
        for (Range range : ranges) {
            long startPosition =
                    merged.size() < 2 ? 0 : merged.get(merged.size() - 2).endPosition();
            if (!merged.isEmpty() && range.endPosition() - startPosition <= endPosition - range.endPosition()) {
                merged.add(new Range(
                        range.endPosition(),
                        Math.max(range.maxMillis(), merged.removeLast().maxMillis())));
            } else {
                merged.add(range);
            }
        }
        merged.add(new Range(endPosition, maxMillis));
        return new TimeIndex(List.copyOf(merged));
    }
}
