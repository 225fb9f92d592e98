package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the edits and machines whose rules fail. Players can cause any number of those, so the rate is limited. */
final class FaultReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultReporter.class);
    private static final int MAX_LINES_PER_PERIOD = 20;
    private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /** Each kind of line has its own limit, so that faulty edits hide no machine. */
    private static final class LineLimit {
        long periodEndNanos;
        int lineCount;

        boolean tryAddLine(long nowNanos) {
            if (nowNanos > periodEndNanos) {
                periodEndNanos = nowNanos + PERIOD_NANOS;
                lineCount = 0;
            }
            return ++lineCount <= MAX_LINES_PER_PERIOD;
        }
    }

    private final EventLoop loop;
    private final LineLimit editLines = new LineLimit();
    private final LineLimit machineLines = new LineLimit();

    FaultReporter(EventLoop loop) {
        this.loop = loop;
    }

    void reportEdit(PlayerRequest.Edit edit, String reason) {
        if (editLines.tryAddLine(loop.getMonotonicNanos())) {
            LOGGER.warn(
                    "rejected an edit whose rule failed: playerId={} sequenceNumber={} actionId={} reason={}",
                    edit.playerId(),
                    edit.sequenceNumber(),
                    edit.actionId(),
                    reason);
        }
    }

    void reportSuspension(ScheduledMachine scheduled, @Nullable Machine machine, Duration retryDelay, String reason) {
        if (machineLines.tryAddLine(loop.getMonotonicNanos())) {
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
        if (machineLines.tryAddLine(loop.getMonotonicNanos())) {
            LOGGER.warn(
                    "not running machines beyond worker.limits.machine_count: chunkId={} unscheduledCount={} maxMachineCount={}",
                    chunkId,
                    machineCount,
                    maxMachineCount);
        }
    }
}
