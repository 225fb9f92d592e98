package dev.wildhearth.bench.scenario;

/** A Zipf distribution over ranks. The ranks are reassigned every {@code reshufflePeriodSeconds}, unless that is 0. */
public record Skew(double exponent, double reshufflePeriodSeconds) {
    public static final Skew UNIFORM = new Skew(0, 0);
}
