package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.layout.MachineLabel;
import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Metric.Latency;
import dev.wildhearth.bench.scenario.Scenario;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Adds the machine steps that workers report to the aggregates of their time and machine set. */
record MachineStepAttribution(Scenario scenario, RunRecord run, AggregateLookup aggregates) {
    /** Finds no aggregate for a time outside the measured segments. */
    interface AggregateLookup {
        Optional<Aggregate> findAggregate(long timeMicros, SampleClass sampleClass);
    }

    /** After a fault, a worker needs this long to reconnect, learn that its session has expired, and be scraped. */
    private static final double EXPIRY_NOTICE_SECONDS = 2;

    /** The faults that keep a running worker from learning of its expiry. */
    private static final List<String> ISOLATING_FAULT_TYPES = List.of("pause", "partition");

    void addAllSteps() {
        for (ServerSample sample : run.serverSamples()) {
            for (ServerSample.MachineSteps steps : sample.machineSteps()) {
                MachineLabel.parse(steps.label())
                        .filter(label ->
                                label.setIndex() < scenario.machineSets().size())
                        .map(label -> new SampleClass(
                                scenario.machineSets().get(label.setIndex()).name(),
                                ClientKind.NORMAL,
                                Action.MACHINE_STEP,
                                label.chunkCount()))
                        .ifPresent(sampleClass -> addSteps(sample, steps, sampleClass));
            }
        }
    }

    private void addSteps(ServerSample sample, ServerSample.MachineSteps steps, SampleClass sampleClass) {
        aggregates
                .findAggregate((long) (sample.getEventSeconds() * 1e6), sampleClass)
                .ifPresent(aggregate -> addFinishedSteps(steps, aggregate));
        if (steps.missedCount() > 0) {
            aggregates
                    .findAggregate((long) Math.ceil(computeMissSeconds(sample) * 1e6), sampleClass)
                    .ifPresent(aggregate -> {
                        aggregate
                                .getLatencies(Latency.ACK)
                                .recordMicros(Latencies.INFINITE_MICROS, steps.missedCount());
                        aggregate.scheduledCount += steps.missedCount();
                        aggregate.failedCount += steps.missedCount();
                    });
        }
    }

    /**
     * Returns the time at which a worker's missed steps count. A worker that a fault has cost its session reports them
     * until it learns of that, although its successor runs the machines. Those count at the start of the fault.
     */
    private double computeMissSeconds(ServerSample sample) {
        double reportSeconds = sample.getEventSeconds();
        return run.faults().stream()
                .filter(fault -> ISOLATING_FAULT_TYPES.contains(fault.type())
                        && fault.nodes().contains(sample.node())
                        && reportSeconds >= fault.startSeconds()
                        && reportSeconds <= fault.endSeconds() + EXPIRY_NOTICE_SECONDS
                        && isReplaced(sample, fault))
                .mapToDouble(FaultEvent::startSeconds)
                .max()
                .orElse(reportSeconds);
    }

    /** Returns whether a session expired before {@code report}, its worker has not saved since, and another one saves. */
    private boolean isReplaced(ServerSample report, FaultEvent fault) {
        double reportSeconds = report.getEventSeconds();
        double expirySeconds = run.serverSamples().stream()
                .filter(sample -> sample.endSeconds() > fault.startSeconds()
                        && sample.startSeconds() < fault.endSeconds()
                        && sample.getValue(ServerSample.Series.EXPIRED_SESSIONS) > 0)
                .mapToDouble(ServerSample::endSeconds)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        return expirySeconds <= reportSeconds
                && !hasSavedSteps(sample -> sample.node().equals(report.node())
                        && sample.startSeconds() >= expirySeconds
                        && sample.startSeconds() < report.startSeconds())
                && hasSavedSteps(sample -> !fault.nodes().contains(sample.node())
                        && sample.startSeconds() <= reportSeconds
                        && sample.endSeconds() >= reportSeconds);
    }

    private boolean hasSavedSteps(Predicate<ServerSample> filter) {
        return run.serverSamples().stream()
                .filter(filter)
                .flatMap(sample -> sample.machineSteps().stream())
                .flatMap(steps -> steps.savedCountsByMicros().values().stream())
                .anyMatch(count -> count > 0);
    }

    private static void addFinishedSteps(ServerSample.MachineSteps steps, Aggregate aggregate) {
        steps.savedCountsByMicros().forEach((micros, count) -> {
            aggregate.getLatencies(Latency.ACK).recordMicros(micros, count);
            aggregate.getLatencies(Latency.OUTCOME).recordMicros(micros, count);
            aggregate.savedCount += count;
            aggregate.scheduledCount += count;
        });
        aggregate.scheduledCount += steps.rejectedCount();
        aggregate.rejectedCount += steps.rejectedCount();
    }
}
