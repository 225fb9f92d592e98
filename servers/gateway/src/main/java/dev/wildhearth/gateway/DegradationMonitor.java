package dev.wildhearth.gateway;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.Degradation.Bottleneck;
import dev.wildhearth.runtime.Degradation.Step;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** Derives the {@link Degradation} that operators see. It controls nothing. See journal/design/overload-status.md. */
final class DegradationMonitor {
    private static final Duration SAMPLE_PERIOD = Duration.ofMillis(100);
    private static final int SAMPLES_PER_WINDOW = 20;

    /** About a third of the default {@code max_admission_delay}. A shorter mean wait causes neither step. */
    private static final long MIN_BOTTLENECK_WAIT_NANOS = Duration.ofMillis(10).toNanos();

    private static final class Mean {
        private long sum;
        private long count;

        void addValue(long value) {
            sum += value;
            count++;
        }

        /** Returns the mean since the previous call, or 0 without a value. */
        long takeMean() {
            long mean = sum / Math.max(1, count);
            sum = 0;
            count = 0;
            return mean;
        }
    }

    private final LoadMonitor load;
    private final IntSupplier waitingLoginCount;
    private final Map<Step, Metrics.Gauge> stepGauges = new EnumMap<>(Step.class);
    private final Map<Bottleneck, Metrics.Gauge> bottleneckGauges = new EnumMap<>(Bottleneck.class);
    private final Mean gatewayWaitNanos = new Mean();
    private final Mean workerWaitNanos = new Mean();
    private final Mean refusingWorkerDelayNanos = new Mean();
    private final Mean medianWorkerDelayNanos = new Mean();
    private int sampleCount;
    private boolean wasLoginQueueEmpty;
    private Degradation degradation = Degradation.NONE;

    DegradationMonitor(EventLoop loop, Metrics metrics, LoadMonitor load, IntSupplier waitingLoginCount) {
        this.load = load;
        this.waitingLoginCount = waitingLoginCount;
        for (Step step : List.of(Step.LOGINS_QUEUED, Step.EDITS_REFUSED)) {
            String help = "1 for the most severe step of degradation that is active";
            stepGauges.put(step, metrics.getGauge("gateway_degradation", help, "step", step.toString()));
        }
        for (Bottleneck cause : List.of(Bottleneck.GATEWAY, Bottleneck.WORKER, Bottleneck.AREA)) {
            String help = "1 for what lacks capacity while the service is degraded";
            bottleneckGauges.put(cause, metrics.getGauge("gateway_bottleneck", help, "cause", cause.toString()));
        }
        loop.scheduleRepeating(SAMPLE_PERIOD, this::takeSample);
    }

    /** Returns the result of the last complete window. */
    Degradation getDegradation() {
        return degradation;
    }

    /**
     * Records an answered edit.
     *
     * @param waitNanos its wait at the worker
     * @param workerDelayNanos that worker's standing queue
     * @param isRefusing whether its player's further edits are refused
     */
    void recordEdit(long waitNanos, long workerDelayNanos, boolean isRefusing) {
        workerWaitNanos.addValue(waitNanos);
        if (isRefusing) {
            refusingWorkerDelayNanos.addValue(workerDelayNanos);
        }
    }

    private void takeSample() {
        gatewayWaitNanos.addValue(load.getLastSampleDelayNanos());
        medianWorkerDelayNanos.addValue(load.computeClusterDelayNanos() - load.getGatewayDelayNanos());
        wasLoginQueueEmpty |= waitingLoginCount.getAsInt() == 0;
        if (++sampleCount == SAMPLES_PER_WINDOW) {
            finishWindow();
        }
    }

    private void finishWindow() {
        Step step = refusingWorkerDelayNanos.count > 0
                ? Step.EDITS_REFUSED
                : wasLoginQueueEmpty ? Step.NONE : Step.LOGINS_QUEUED;
        Bottleneck bottleneck = takeBottleneck();
        degradation = step == Step.NONE ? Degradation.NONE : new Degradation(step, bottleneck);
        stepGauges.forEach((key, gauge) -> gauge.set(key == degradation.step() ? 1 : 0));
        bottleneckGauges.forEach((key, gauge) -> gauge.set(key == degradation.bottleneck() ? 1 : 0));
        sampleCount = 0;
        wasLoginQueueEmpty = false;
    }

    /** Logins are queued before any queue stands, so this compares mean waits, not {@code QueueDelay}s. */
    private Bottleneck takeBottleneck() {
        long gatewayNanos = gatewayWaitNanos.takeMean();
        long refusingNanos = refusingWorkerDelayNanos.takeMean();
        long workerNanos = Math.max(workerWaitNanos.takeMean(), refusingNanos);
        long medianNanos = medianWorkerDelayNanos.takeMean();
        if (Math.max(gatewayNanos, workerNanos) < MIN_BOTTLENECK_WAIT_NANOS) {
            return Bottleneck.UNKNOWN;
        }
        if (gatewayNanos >= workerNanos) {
            return Bottleneck.GATEWAY;
        }
        return refusingNanos >= MIN_BOTTLENECK_WAIT_NANOS && medianNanos < MIN_BOTTLENECK_WAIT_NANOS
                ? Bottleneck.AREA
                : Bottleneck.WORKER;
    }
}
