package dev.wildhearth.world;

import java.util.List;
import java.util.stream.Stream;

/**
 * The ticks in which a machine may still make a step: those after {@code lastTick}, and those strictly inside a long gap
 * between two steps. The gaps let a machine continue after a worker whose clock was far ahead has run it.
 */
record MachineTicks(int blockIndex, long lastTick, List<Gap> gaps) {
    /** One minute. A step that is late by less than this never follows the step of a later tick. */
    private static final int GAP_MARGIN_TICKS = 1200;

    record Gap(long startTick, long endTick) {
        boolean containsTick(long tick) {
            return tick > startTick && tick < endTick;
        }

        /**
         * If a clock error caused this gap, the true time has passed it once the wrong clock is one gap length further.
         * The remaining gaps grow exponentially with their age, so a machine has few.
         */
        boolean isExpired(long tick) {
            return tick - endTick > endTick - startTick + GAP_MARGIN_TICKS;
        }
    }

    /** The stored form. A machine has one entry for each of its gaps, or one with an empty gap. */
    record Entry(int blockIndex, long lastTick, long gapStartTick, long gapEndTick) {}

    static MachineTicks createInitial(int blockIndex) {
        return new MachineTicks(blockIndex, 0, List.of());
    }

    boolean allowsStep(long tick) {
        return tick > lastTick || gaps.stream().anyMatch(gap -> gap.containsTick(tick));
    }

    /** Requires {@link #allowsStep}. */
    MachineTicks withStep(long tick, int periodTicks) {
        Gap currentGap = gaps.isEmpty()
                ? null
                : gaps.stream()
                        .filter(gap -> gap.containsTick(tick))
                        .findFirst()
                        .orElse(null);
        long previousTick = currentGap == null ? lastTick : currentGap.startTick();
        List<Gap> newGaps = currentGap == null
                ? gaps
                : gaps.stream()
                        .map(gap -> gap.equals(currentGap) ? new Gap(tick, gap.endTick()) : gap)
                        .toList();
        long newLastTick = Math.max(lastTick, tick);
        if (tick - previousTick - periodTicks <= GAP_MARGIN_TICKS) {
            return new MachineTicks(blockIndex, newLastTick, newGaps);
        }
        return withGap(
                newLastTick,
                newGaps.stream().filter(gap -> !gap.isExpired(previousTick)),
                new Gap(previousTick, tick - GAP_MARGIN_TICKS));
    }

    MachineTicks withEntry(Entry entry) {
        return entry.gapEndTick() == 0
                ? new MachineTicks(blockIndex, entry.lastTick(), gaps)
                : withGap(entry.lastTick(), gaps.stream(), new Gap(entry.gapStartTick(), entry.gapEndTick()));
    }

    List<Entry> listEntries() {
        return gaps.isEmpty()
                ? List.of(new Entry(blockIndex, lastTick, 0, 0))
                : gaps.stream()
                        .map(gap -> new Entry(blockIndex, lastTick, gap.startTick(), gap.endTick()))
                        .toList();
    }

    private MachineTicks withGap(long newLastTick, Stream<Gap> earlierGaps, Gap gap) {
        return new MachineTicks(
                blockIndex,
                newLastTick,
                Stream.concat(earlierGaps, Stream.of(gap)).toList());
    }
}
