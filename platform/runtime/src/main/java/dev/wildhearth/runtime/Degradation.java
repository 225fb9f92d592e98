package dev.wildhearth.runtime;

import java.util.Locale;

/** How a gateway has reduced its service under overload, and where its players' edits wait. See docs/overload.md. */
public record Degradation(Step step, Bottleneck bottleneck) {
    public static final Degradation NONE = new Degradation(Step.NONE, Bottleneck.UNKNOWN);

    /** In ascending order of severity. */
    public enum Step {
        NONE,
        LOGINS_QUEUED,
        EDITS_REFUSED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public enum Bottleneck {
        /** Edits wait at neither the gateway nor the workers, or the service is not degraded. */
        UNKNOWN,
        GATEWAY,
        WORKER,
        /** A minority of the workers is saturated. One worker runs a whole area, so more workers may not help. */
        AREA;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
