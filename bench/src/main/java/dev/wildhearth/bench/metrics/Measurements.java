package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.layout.MachineLabel;
import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.RunResults;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.result.SampleLog;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Metric.Latency;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.bench.scenario.Scenario;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Merges the samples of all shards and the machine steps of all workers into histograms by time and class. */
public final class Measurements {
    /** After a fault, a worker needs this long to reconnect, learn that its session has expired, and be scraped. */
    private static final double EXPIRY_NOTICE_SECONDS = 2;

    /** The faults that keep a running worker from learning of its expiry. */
    private static final List<String> ISOLATING_FAULT_TYPES = List.of("pause", "partition");

    private final Scenario scenario;
    private final RunRecord run;
    private final List<String> groupNames;
    private final List<String> actionNames =
            Stream.of(Action.Type.values()).map(Names::formatName).toList();
    private final NavigableMap<Double, Segment> segmentsByStart;
    private final Timeline timeline;
    private final VisibilityMatcher visibility = new VisibilityMatcher();
    private final ChunkAvailability availability = new ChunkAvailability();
    private final Long2ObjectOpenHashMap<Sample.Edit> firstEditsByChunk = new Long2ObjectOpenHashMap<>();

    /** Availability needs memory in proportion to the number of edits, so it is computed only on request. */
    private final boolean tracksAvailability;

    Measurements(Scenario scenario, RunRecord run) {
        this.scenario = scenario;
        this.run = run;
        groupNames = List.copyOf(scenario.groups().keySet());
        segmentsByStart = Segment.splitRun(scenario, run.faults());
        timeline = new Timeline(scenario.getDurationSeconds());
        tracksAvailability = Stream.concat(
                        scenario.limits().stream().map(Limit::metric), scenario.reportedMetrics().stream())
                .anyMatch(metric -> metric instanceof Metric.LatencyStatistic statistic
                        && statistic.latency() == Latency.CHUNK_UNAVAILABLE);
    }

    public static Measurements mergeResults(RunResults results) throws IOException {
        var measurements = new Measurements(results.scenario(), results.run());
        for (Map.Entry<Path, ShardSummary> shard : results.shardsByDirectory().entrySet()) {
            double clockDriftRatio = Objects.requireNonNullElse(shard.getValue().clockDriftRatio(), 0.0);
            SampleLog.readSamples(shard.getKey(), sample -> measurements.addSample(sample, clockDriftRatio));
        }
        measurements.completeMerge();
        return measurements;
    }

    public Timeline getTimeline() {
        return timeline;
    }

    Scenario getScenario() {
        return scenario;
    }

    RunRecord getRun() {
        return run;
    }

    Selection selectAll() {
        return new Selection(List.copyOf(segmentsByStart.values()), _ -> true);
    }

    void addSample(Sample sample, double clockDriftRatio) {
        switch (sample) {
            case Sample.Edit edit -> addEdit(edit);
            case Sample.Interval interval -> addInterval(interval);
            case Sample.ChangeSaved save -> visibility.addSave(save, clockDriftRatio);
            case Sample.ChangeReceived receipt -> visibility.addReceipt(receipt, clockDriftRatio);
            case Sample.ChunkRead read ->
                findSegment(read.timeMicros())
                        .ifPresent(segment -> segment.readChunkIds().add(read.chunkId()));
            case Sample.Traffic traffic ->
                findAggregate(traffic.timeMicros(), SampleClass.ofGroup(groupNames.get(traffic.groupIndex())))
                        .ifPresent(aggregate -> {
                            aggregate.egressBytes += traffic.byteCount();
                            aggregate.playerSeconds += traffic.playerCount();
                        });
        }
    }

    /** Adds the metrics that need the samples of every shard. */
    void completeMerge() {
        visibility.emitIntervals(this::addInterval);
        availability.emitIntervals(this::addInterval);
        for (Sample.Edit edit : firstEditsByChunk.values()) {
            findAggregate(edit.scheduledMicros(), classifyEdit(edit))
                    .ifPresent(aggregate ->
                            aggregate.getLatencies(Latency.FIRST_CHUNK_EDIT_ACK).recordMicros(getAckMicros(edit), 1));
        }
        for (ServerSample sample : run.serverSamples()) {
            for (ServerSample.MachineSteps steps : sample.machineSteps()) {
                MachineLabel.parse(steps.label())
                        .filter(label ->
                                label.setIndex() < scenario.machineSets().size())
                        .map(label -> new SampleClass(
                                scenario.machineSets().get(label.setIndex()).name(),
                                Action.MACHINE_STEP,
                                label.chunkCount()))
                        .ifPresent(sampleClass -> addMachineSteps(sample, steps, sampleClass));
            }
        }
    }

    private void addEdit(Sample.Edit edit) {
        SampleClass sampleClass = classifyEdit(edit);
        findSegment(edit.scheduledMicros()).ifPresent(segment -> {
            segment.readChunkIds().addAll(edit.chunkIds());
            addOutcome(edit, segment.getAggregate(sampleClass));
        });
        if (edit.outcome() == Sample.Outcome.SAVED) {
            findAggregate(edit.scheduledMicros() + edit.durationMicros(), sampleClass)
                    .ifPresent(aggregate -> aggregate.savedCount++);
        }
        if (edit.outcome() != Sample.Outcome.REJECTED) {
            timeline.addAck(edit.scheduledMicros(), getAckMicros(edit));
            for (long chunkId : edit.chunkIds()) {
                firstEditsByChunk.merge(
                        chunkId,
                        edit,
                        (first, second) -> first.scheduledMicros() <= second.scheduledMicros() ? first : second);
            }
        }
        if (tracksAvailability) {
            availability.addEdit(edit);
        }
    }

    private static void addOutcome(Sample.Edit edit, Aggregate aggregate) {
        aggregate.scheduledCount++;
        if (edit.outcome() == Sample.Outcome.REJECTED) {
            aggregate.rejectedCount++;
        } else {
            aggregate.failedCount += edit.outcome() == Sample.Outcome.SAVED ? 0 : 1;
            aggregate.getLatencies(Latency.ACK).recordMicros(getAckMicros(edit), 1);
        }
        if (edit.outcome() == Sample.Outcome.TIMED_OUT) {
            aggregate.getLatencies(Latency.OUTCOME).recordMicros(Latencies.INFINITE_MICROS, 1);
        } else {
            aggregate.getLatencies(Latency.OUTCOME).recordMicros(edit.durationMicros(), 1);
            aggregate
                    .getLatencies(Latency.LOCK_WAIT)
                    .recordMicros(
                            edit.outcome() == Sample.Outcome.EXPIRED
                                    ? Latencies.INFINITE_MICROS
                                    : edit.lockWaitMicros(),
                            1);
        }
    }

    private void addMachineSteps(ServerSample sample, ServerSample.MachineSteps steps, SampleClass sampleClass) {
        findAggregate((long) (sample.getEventSeconds() * 1e6), sampleClass)
                .ifPresent(aggregate -> addFinishedSteps(steps, aggregate));
        if (steps.missedCount() > 0) {
            findAggregate((long) Math.ceil(computeMissSeconds(sample) * 1e6), sampleClass)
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

    private void addInterval(Sample.Interval interval) {
        findAggregate(interval.startMicros(), SampleClass.ofGroup(groupNames.get(interval.groupIndex())))
                .ifPresent(aggregate ->
                        aggregate.getLatencies(interval.metric()).recordMicros(interval.durationMicros(), 1));
    }

    private static long getAckMicros(Sample.Edit edit) {
        return edit.outcome() == Sample.Outcome.SAVED ? edit.durationMicros() : Latencies.INFINITE_MICROS;
    }

    @SuppressWarnings("EnumOrdinal") // actionNames is indexed in declaration order.
    private SampleClass classifyEdit(Sample.Edit edit) {
        return new SampleClass(
                groupNames.get(edit.groupIndex()),
                actionNames.get(edit.action().ordinal()),
                edit.chunkIds().size());
    }

    private Optional<Aggregate> findAggregate(long timeMicros, SampleClass sampleClass) {
        return findSegment(timeMicros).map(segment -> segment.getAggregate(sampleClass));
    }

    private Optional<Segment> findSegment(long timeMicros) {
        double timeSeconds = timeMicros / 1e6;
        return Optional.ofNullable(segmentsByStart.floorEntry(timeSeconds))
                .map(Map.Entry::getValue)
                .filter(segment -> segment.contains(timeSeconds));
    }
}
