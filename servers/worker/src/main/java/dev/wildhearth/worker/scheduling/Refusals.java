package dev.wildhearth.worker.scheduling;

import dev.wildhearth.world.Outcome;

/** The outcomes of edits whose rules do not run. */
public final class Refusals {
    public static final Outcome UNAVAILABLE = new Outcome(Outcome.Status.EXPIRED, "resources were unavailable");
    public static final Outcome PAST_DEADLINE =
            new Outcome(Outcome.Status.EXPIRED, "edit is older than its maximum age");

    private Refusals() {}

    /** {@code reason} says which partition is stopped, and why. */
    static Outcome createStopped(String reason) {
        return new Outcome(Outcome.Status.EXPIRED, UNAVAILABLE.reason() + ": " + reason);
    }

    public static boolean isUnavailability(Outcome outcome) {
        return outcome.status() == UNAVAILABLE.status() && outcome.reason().startsWith(UNAVAILABLE.reason());
    }

    static Outcome createTooLarge(long maxEditBytes) {
        return new Outcome(Outcome.Status.REJECTED, "edit loads too much: maxEditBytes=" + maxEditBytes);
    }

    public static Outcome createRateLimited(int costPerSecond) {
        return new Outcome(Outcome.Status.REJECTED, "rate limit exceeded: playerCostPerSecond=" + costPerSecond);
    }
}
