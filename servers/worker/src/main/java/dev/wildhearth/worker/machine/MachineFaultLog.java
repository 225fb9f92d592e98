package dev.wildhearth.worker.machine;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.context.LogRateLimiter;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the machines that fail or do not run, at a limited rate. */
final class MachineFaultLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(MachineFaultLog.class);

    private final LogRateLimiter limiter;

    MachineFaultLog(EventLoop loop) {
        limiter = new LogRateLimiter(loop);
    }

    void reportSuspension(ScheduledMachine scheduled, @Nullable Machine machine, Duration retryDelay, String reason) {
        if (limiter.tryAddLine()) {
            LOGGER.warn(
                    "suspending a machine that keeps failing: position={} ruleId={} label={} retryDelaySeconds={} reason={}",
                    scheduled.getPosition(),
                    machine == null ? "unknown" : machine.ruleId(),
                    scheduled.label,
                    retryDelay.toSeconds(),
                    reason);
        }
    }

    void reportUnscheduledMachines(ResourceId chunkId, int machineCount, int maxMachineCount) {
        if (limiter.tryAddLine()) {
            LOGGER.warn(
                    "not running machines beyond worker.limits.machine_count: chunkId={} unscheduledCount={} maxMachineCount={}",
                    chunkId,
                    machineCount,
                    maxMachineCount);
        }
    }
}
