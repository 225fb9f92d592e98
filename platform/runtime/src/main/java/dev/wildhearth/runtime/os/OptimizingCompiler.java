package dev.wildhearth.runtime.os;

import java.util.List;

/**
 * Defers most work of the JVM's optimizing compiler, C2, while the CPUs are saturated. Hot methods meanwhile run as C1 code
 * without profiling counters, which is the cheapest way through a cold start. See journal/design/deferred-optimization.md.
 */
public final class OptimizingCompiler {
    /** With these, a method starts profiling only while C2's queue is empty, and C1 has the priority of event loops. */
    public static final List<String> JVM_OPTIONS = List.of(
            "-XX:CompilerThreadPriority=0",
            "-XX:Tier3DelayOn=1",
            "-XX:Tier3DelayOff=0",
            // By default a method ignores those limits after 2,000 calls.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:TieredOldPercentage=100000000");

    /** A sixth of an event loop's weight. With much less, a load that fits the CPUs only in optimized code would never get it. */
    private static final int NICE_VALUE = 8;

    private OptimizingCompiler() {}

    public static void lowerPriority() {
        BackgroundThreads.lowerNativePriority("C2 Compiler", NICE_VALUE);
    }
}
