package dev.wildhearth.worker.commit;

import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Variants;
import dev.wildhearth.worker.context.WorkerContext;
import java.time.Duration;

/** Decides when the open batch closes. */
final class BatchTimer {
    /**
     * Limits all workers together to 8,000 timed batches per second, however many there are. Each batch costs the log's
     * leader and two lock replicas a request and a reply. See journal/design/scale.md.
     */
    private static final long INTERVAL_NANOS_PER_WORKER = 125_000;

    private final WorkerContext worker;
    private final Pacer pacer;

    BatchTimer(WorkerContext worker, Runnable onDue) {
        this.worker = worker;
        pacer = new Pacer(worker.loop(), worker.settings().batchInterval(), onDue);
    }

    /** Closes after the batch interval. */
    void requestClose() {
        pacer.requestRun();
    }

    /**
     * Closes at once for a message of the main gateway, which keeps the interval itself. The timer then runs late, so that it
     * does not close a batch just before that gateway's next message.
     */
    void requestCloseForGateway() {
        pacer.setMinInterval(Duration.ofNanos(getInterval().toNanos() * 3 / 2));
        pacer.requestEarlyRun(Duration.ZERO);
    }

    /** Closes after the shortest interval that the number of workers allows. */
    void requestEarlyClose() {
        pacer.requestEarlyRun(computeMinInterval());
    }

    /** Adapts the batch interval to the number of live workers. */
    void updateInterval() {
        pacer.setMinInterval(getInterval());
    }

    Duration getInterval() {
        long nanos = Math.max(
                worker.settings().batchInterval().toNanos(),
                computeMinInterval().toNanos());
        return Duration.ofNanos(
                Variants.CURRENT.selectNanos("worker_batch", worker.loop().getWallClockMillis(), nanos));
    }

    private Duration computeMinInterval() {
        return Duration.ofNanos(
                INTERVAL_NANOS_PER_WORKER * worker.placement().getLiveWorkers().size());
    }
}
