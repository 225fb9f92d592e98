package dev.wildhearth.runtime.os;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a new JVM optimize its code only as fast as the machine has idle CPU time. Before HotSpot optimizes a method, it
 * runs it with profiling (tier 3), which is several times slower than without (tier 2). A new process under load would
 * profile all of its code at once, while the optimizing compiler takes further cores. See journal/design/restarts.md.
 *
 * <p>HotSpot compiles at tier 2 while the optimizer's queue is longer than {@code Tier3DelayOn}, and promotes a running
 * method to tier 3 while it is at most {@code Tier3DelayOff}. A value of -1, which the command line refuses, makes either
 * independent of the queue. Promotions are allowed for a part of each period, so the most frequently called methods go first.
 * Only speed depends on this class.
 */
public final class CompilationPacer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompilationPacer.class);
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** Afterwards the JVM's own policy applies, and nothing is sampled. */
    private static final Duration PACING_DURATION = Duration.ofMinutes(5);

    /** A machine that stays saturated needs the optimized code most. */
    private static final double MIN_DUTY_CYCLE = Double.parseDouble(System.getProperty("p.min", "0.02"));

    // The duty cycle rises from the minimum to 1 between these fractions of idle CPU time.
    private static final double MIN_IDLE_FRACTION = Double.parseDouble(System.getProperty("p.lo", "0.05"));
    private static final double MAX_IDLE_FRACTION = Double.parseDouble(System.getProperty("p.hi", "0.3"));

    private static final long ANY_QUEUE_LENGTH = -1;

    private final HotSpotFlag delayOn = HotSpotFlag.findFlag("Tier3DelayOn");
    private final HotSpotFlag delayOff = HotSpotFlag.findFlag("Tier3DelayOff");

    private CompilationPacer() {}

    /** Starts a daemon thread. It does nothing except on Linux with the JDK version whose policy was measured. */
    public static void startPacing() {
        if (LinuxScheduler.IS_AVAILABLE && Runtime.version().feature() == 25 && !Boolean.getBoolean("p.off")) {
            NodeThreads.startDaemon("compilation-pacer", () -> {
                try {
                    new CompilationPacer().paceCompilation();
                } catch (IOException | InterruptedException | RuntimeException e) {
                    LOGGER.warn("compilation is not paced, so a start under load is slower: cause={}", e.toString());
                }
            });
        }
    }

    /** Returns the fraction of a period in which methods are promoted. */
    static double computeDutyCycle(double idleFraction) {
        double headroom =
                Math.clamp((idleFraction - MIN_IDLE_FRACTION) / (MAX_IDLE_FRACTION - MIN_IDLE_FRACTION), 0, 1);
        return Math.max(MIN_DUTY_CYCLE, headroom * headroom);
    }

    private void paceCompilation() throws IOException, InterruptedException {
        long initialDelayOn = delayOn.getValue();
        long initialDelayOff = delayOff.getValue();
        try {
            delayOn.setValue(ANY_QUEUE_LENGTH);
            delayOff.setValue(ANY_QUEUE_LENGTH);
            var scheduler = new LinuxScheduler();
            BitSet cpus = scheduler.getAffinity((int) ProcessHandle.current().pid());
            long idleNanos = readMeanIdleNanos(scheduler, cpus);
            double dutyCycle = MIN_DUTY_CYCLE;
            for (long period = 0; period < PACING_DURATION.dividedBy(PERIOD); period++) {
                long startNanos = System.nanoTime();
                runPeriod(Duration.ofNanos((long) (dutyCycle * PERIOD.toNanos())), initialDelayOff);
                long previousIdleNanos = idleNanos;
                idleNanos = readMeanIdleNanos(scheduler, cpus);
                dutyCycle =
                        computeDutyCycle((double) (idleNanos - previousIdleNanos) / (System.nanoTime() - startNanos));
            }
        } finally {
            delayOn.setValue(initialDelayOn);
            delayOff.setValue(initialDelayOff);
        }
    }

    private void runPeriod(Duration promotionTime, long maxQueueLength) throws InterruptedException {
        delayOff.setValue(maxQueueLength);
        Thread.sleep(promotionTime);
        delayOff.setValue(ANY_QUEUE_LENGTH);
        Thread.sleep(PERIOD.minus(promotionTime));
    }

    private static long readMeanIdleNanos(LinuxScheduler scheduler, BitSet cpus) throws IOException {
        Map<Integer, Long> idleNanosByCpu = scheduler.readIdleNanos();
        return cpus.stream()
                        .mapToLong(cpu -> idleNanosByCpu.getOrDefault(cpu, 0L))
                        .sum()
                / cpus.cardinality();
    }
}
