package dev.wildhearth.world;

import java.time.Duration;

/**
 * A block that runs a game rule periodically, with or without viewers.
 *
 * @param label groups machines in metrics
 * @param configuration the payload of the rule
 */
public record Machine(int ruleId, String label, Schedule schedule, byte[] configuration) {
    /** Lower rule ids are those of the built-in game. */
    public static final int FIRST_PLUGIN_RULE_ID = 1000;

    private static final int MAX_LABEL_LENGTH = 64;

    /** A step is due in each tick where {@code tick % periodTicks == phaseTicks}. */
    public record Schedule(int periodTicks, int phaseTicks) {
        public static final Duration TICK_DURATION = Duration.ofMillis(50);

        public Schedule {
            if (phaseTicks < 0 || phaseTicks >= periodTicks) {
                throw new IllegalArgumentException(
                        "phaseTicks must be from 0 to periodTicks-1: periodTicks=%d phaseTicks=%d"
                                .formatted(periodTicks, phaseTicks));
            }
        }

        /** Returns the first tick after {@code tick} in which a step is due. */
        public long getNextTick(long tick) {
            return tick + 1 + Math.floorMod(phaseTicks - tick - 1, periodTicks);
        }
    }

    public Machine {
        if (label.length() > MAX_LABEL_LENGTH) {
            throw new IllegalArgumentException(
                    "label is too long: length=%d maxLength=%d".formatted(label.length(), MAX_LABEL_LENGTH));
        }
    }
}
