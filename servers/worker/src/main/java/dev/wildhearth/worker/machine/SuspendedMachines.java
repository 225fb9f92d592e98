package dev.wildhearth.worker.machine;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.Machine;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Suspends machines whose steps keep failing, for a time that doubles with each further failure. A rule's own rejection
 * is no failure, because a rule may reject every step that has nothing to do.
 */
final class SuspendedMachines {
    private static final int MIN_FAULT_COUNT = 3;
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(30);
    private static final int MAX_DOUBLING_COUNT = 6;

    /** A suspended machine's chunk is read this often, because the index does not show a new configuration. */
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private static final class Suspension {
        /** The machine that failed, or null if its chunk could not be loaded. */
        final @Nullable Machine machine;

        final long endNanos;
        long nextCheckNanos;

        Suspension(@Nullable Machine machine, long endNanos) {
            this.machine = machine;
            this.endNanos = endNanos;
        }
    }

    private final Map<ScheduledMachine, Suspension> suspensions = new HashMap<>();
    private final EventLoop loop;
    private final MachineFaultLog faultLog;
    private final Metrics.Gauge suspendedCount;

    SuspendedMachines(EventLoop loop, MachineFaultLog faultLog, Metrics.Gauge suspendedCount) {
        this.loop = loop;
        this.faultLog = faultLog;
        this.suspendedCount = suspendedCount;
    }

    /** Returns whether a due step may load the machine's chunk. */
    boolean tryStartStep(ScheduledMachine scheduled) {
        Suspension suspension = findSuspension(scheduled);
        if (suspension == null) {
            return true;
        }
        long nowNanos = loop.getMonotonicNanos();
        if (nowNanos < suspension.endNanos && (suspension.machine == null || nowNanos < suspension.nextCheckNanos)) {
            return false;
        }
        suspension.nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        return true;
    }

    /** Returns whether a step may run {@code machine}, which it has read from the chunk. */
    boolean mayRunStep(ScheduledMachine scheduled, Machine machine) {
        Suspension suspension = findSuspension(scheduled);
        if (suspension == null || loop.getMonotonicNanos() >= suspension.endNanos) {
            return true;
        }
        Machine failed = suspension.machine;
        boolean isReplaced = failed != null
                && (failed.ruleId() != machine.ruleId()
                        || !Arrays.equals(failed.configuration(), machine.configuration()));
        if (isReplaced) {
            clearFaults(scheduled);
        }
        return isReplaced;
    }

    /** {@code isRepeatable} is whether every further step would fail in the same way, after loading as much. */
    void recordFault(ScheduledMachine scheduled, @Nullable Machine machine, String reason, boolean isRepeatable) {
        scheduled.faultCount = Math.max(scheduled.faultCount + 1, isRepeatable ? MIN_FAULT_COUNT : 0);
        if (scheduled.faultCount >= MIN_FAULT_COUNT && !scheduled.isCancelled) {
            Duration retryDelay = MIN_RETRY_DELAY.multipliedBy(
                    1L << Math.min(scheduled.faultCount - MIN_FAULT_COUNT, MAX_DOUBLING_COUNT));
            suspensions.put(scheduled, new Suspension(machine, loop.getMonotonicNanos() + retryDelay.toNanos()));
            suspendedCount.set(suspensions.size());
            faultLog.reportSuspension(scheduled, machine, retryDelay, reason);
        }
    }

    /** A step has succeeded, or the machine is replaced or no longer runs here. */
    void clearFaults(ScheduledMachine scheduled) {
        if (scheduled.faultCount != 0) {
            scheduled.faultCount = 0;
            suspensions.remove(scheduled);
            suspendedCount.set(suspensions.size());
        }
    }

    private @Nullable Suspension findSuspension(ScheduledMachine scheduled) {
        return scheduled.faultCount < MIN_FAULT_COUNT ? null : suspensions.get(scheduled);
    }
}
