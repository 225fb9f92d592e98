package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.RunResults;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.result.SampleLog;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Metric.Latency;
import dev.wildhearth.bench.scenario.Scenario;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.stream.Stream;

/** Merges the samples of all shards and the machine steps of all workers into histograms by time and class. */
public final class Measurements {
    private static final int MIN_ACTIVE_PLAYER_EDIT_COUNT = 20;

    private record ClassifiedEdit(Sample.Edit edit, SampleClass sampleClass) {}

    private final Scenario scenario;
    private final RunRecord run;
    private final List<SampleClass> groups;
    private final NavigableMap<Double, Segment> segmentsByStart;
    private final Timeline timeline;

    /** Of normal clients in the measured phases. */
    private final Map<SampleClass, List<Sample.Trace>> tracesByClass = new TreeMap<>(SampleClass.ORDER);

    /** In the measured phases. */
    private final List<Sample.GatewayEdit> gatewayEdits = new ArrayList<>();

    private final List<ShardTimes> shardTimes = new ArrayList<>();
    private final VisibilityMatcher visibility = new VisibilityMatcher();
    private final ChunkAvailability availability = new ChunkAvailability();
    private final Long2ObjectOpenHashMap<ClassifiedEdit> firstEditsByChunk = new Long2ObjectOpenHashMap<>();

    /** Availability needs memory in proportion to the number of edits, so it is computed only on request. */
    private final boolean tracksAvailability;

    Measurements(Scenario scenario, RunRecord run) {
        this.scenario = scenario;
        this.run = run;
        groups = SampleClass.listGroups(scenario);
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
            var collector = new ShardTimes.Collector(results.scenario());
            SampleLog.readSamples(shard.getKey(), sample -> {
                measurements.addSample(sample, clockDriftRatio);
                if (sample instanceof Sample.Edit edit && measurements.isTimedAck(edit)) {
                    collector.addAck(
                            edit.scheduledMicros(),
                            getAckMicros(edit),
                            measurements.isMeasured(edit.scheduledMicros() / 1e6));
                }
            });
            measurements.shardTimes.add(
                    collector.summarizeShard(shard.getValue(), results.run().faults()));
        }
        measurements.completeMerge();
        return measurements;
    }

    public Timeline getTimeline() {
        return timeline;
    }

    public List<ShardTimes> listShardTimes() {
        return shardTimes.stream()
                .sorted(Comparator.comparingInt(ShardTimes::shardIndex))
                .toList();
    }

    public List<LatencyBreakdown> listBreakdowns() {
        return listBreakdowns(_ -> true);
    }

    /** Uses the edits whose scheduled time, in seconds, {@code isSelected} accepts. */
    List<LatencyBreakdown> listBreakdowns(DoublePredicate isSelected) {
        var breakdowns = new ArrayList<LatencyBreakdown>();
        tracesByClass.forEach((sampleClass, traces) -> {
            List<long[]> selectedTraces = traces.stream()
                    .filter(trace -> isSelected.test(trace.scheduledMicros() / 1e6))
                    .map(Sample.Trace::stageMicros)
                    .toList();
            if (!selectedTraces.isEmpty()) {
                breakdowns.add(LatencyBreakdown.summarizeTraces(
                        sampleClass.formatLabel(List.of(Limit.Dimension.GROUP, Limit.Dimension.ACTION)),
                        selectedTraces));
            }
        });
        return breakdowns;
    }

    List<Sample.GatewayEdit> getGatewayEdits() {
        return gatewayEdits;
    }

    boolean isMeasured(double timeSeconds) {
        return findSegment(Math.round(timeSeconds * 1e6))
                .filter(segment -> segment.phase().isMeasured())
                .isPresent();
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
            case Sample.Edit edit -> addEdit(edit, edit.action().getName());
            case Sample.PluginEdit(String name, Sample.Edit edit) -> addEdit(edit, name);
            case Sample.Trace trace -> addTrace(trace);
            case Sample.GatewayEdit edit -> {
                if (isMeasured(edit.scheduledMicros() / 1e6)) {
                    gatewayEdits.add(edit);
                }
            }
            case Sample.MessageEvent event ->
                findAggregate(event.scheduledMicros(), groups.get(event.groupIndex()))
                        .ifPresent(aggregate -> {
                            aggregate.savedMessageCount += event.isDelivery() ? 0 : 1;
                            aggregate.deliveredMessageCount += event.isDelivery() ? 1 : 0;
                        });
            case Sample.Interval interval -> addInterval(interval);
            case Sample.PlayerPhase player -> addPlayerPhase(player);
            case Sample.ChangeSaved save -> visibility.addSave(save, clockDriftRatio);
            case Sample.ChangeReceived receipt -> visibility.addReceipt(receipt, clockDriftRatio);
            case Sample.ChunkRead read ->
                findSegment(read.timeMicros())
                        .ifPresent(segment -> segment.readChunkIds().add(read.chunkId()));
            case Sample.EntityTraffic traffic ->
                findAggregate(traffic.timeMicros(), groups.get(traffic.groupIndex()))
                        .ifPresent(aggregate ->
                                aggregate.entityCounts = aggregate.entityCounts.addCounts(traffic.counts()));
            case Sample.Traffic traffic ->
                findAggregate(traffic.timeMicros(), groups.get(traffic.groupIndex()))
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
        for (ClassifiedEdit first : firstEditsByChunk.values()) {
            Sample.Edit edit = first.edit();
            findAggregate(edit.scheduledMicros(), first.sampleClass())
                    .ifPresent(aggregate ->
                            aggregate.getLatencies(Latency.FIRST_CHUNK_EDIT_ACK).recordMicros(getAckMicros(edit), 1));
        }
        new MachineStepAttribution(scenario, run, this::findAggregate).addAllSteps();
    }

    private void addEdit(Sample.Edit edit, String actionName) {
        SampleClass sampleClass = groups.get(edit.groupIndex())
                .withAction(actionName, edit.chunkIds().size());
        findSegment(edit.scheduledMicros()).ifPresent(segment -> {
            segment.readChunkIds().addAll(edit.chunkIds());
            addOutcome(edit, segment.getAggregate(sampleClass));
        });
        if (edit.outcome() == Sample.Outcome.SAVED) {
            findAggregate(edit.scheduledMicros() + edit.durationMicros(), sampleClass)
                    .ifPresent(aggregate -> aggregate.savedCount++);
        }
        if (sampleClass.kind() != ClientKind.NORMAL) {
            return;
        }
        if (isTimedAck(edit)) {
            timeline.addAck(edit.scheduledMicros(), getAckMicros(edit));
            for (long chunkId : edit.chunkIds()) {
                firstEditsByChunk.merge(
                        chunkId,
                        new ClassifiedEdit(edit, sampleClass),
                        (first, second) ->
                                first.edit().scheduledMicros() <= second.edit().scheduledMicros() ? first : second);
            }
        }
        if (tracksAvailability) {
            availability.addEdit(edit);
        }
    }

    private boolean isTimedAck(Sample.Edit edit) {
        return edit.outcome() != Sample.Outcome.REJECTED
                && groups.get(edit.groupIndex()).kind() == ClientKind.NORMAL;
    }

    private static void addOutcome(Sample.Edit edit, Aggregate aggregate) {
        aggregate.scheduledCount++;
        aggregate.goodputCount += edit.isGoodput() ? 1 : 0;
        if (edit.outcome() == Sample.Outcome.REJECTED) {
            aggregate.rejectedCount++;
        } else {
            aggregate.failedCount += edit.outcome() == Sample.Outcome.SAVED ? 0 : 1;
            aggregate.getLatencies(Latency.ACK).recordMicros(getAckMicros(edit), 1);
        }
        boolean hasTimedOut = edit.outcome() == Sample.Outcome.TIMED_OUT;
        aggregate
                .getLatencies(Latency.OUTCOME)
                .recordMicros(hasTimedOut ? Latencies.INFINITE_MICROS : edit.durationMicros(), 1);
        if (!hasTimedOut && edit.outcome() != Sample.Outcome.REFUSED) {
            aggregate
                    .getLatencies(Latency.LOCK_WAIT)
                    .recordMicros(
                            edit.outcome() == Sample.Outcome.EXPIRED
                                    ? Latencies.INFINITE_MICROS
                                    : edit.lockWaitMicros(),
                            1);
        }
    }

    private void addPlayerPhase(Sample.PlayerPhase player) {
        double endSeconds = scenario.phases().get(player.phaseIndex()).getEndSeconds();
        Aggregate aggregate = Objects.requireNonNull(segmentsByStart.lowerEntry(endSeconds))
                .getValue()
                .getAggregate(groups.get(player.groupIndex()));
        aggregate.onlinePlayerCount += player.finalState() == Sample.LoginState.ONLINE ? 1 : 0;
        aggregate.unansweredLoginCount += player.finalState() == Sample.LoginState.UNANSWERED ? 1 : 0;
        if (player.wasOnline() && player.editCount() >= MIN_ACTIVE_PLAYER_EDIT_COUNT) {
            aggregate.activePlayerCount++;
            aggregate.starvedPlayerCount += player.goodputCount() == 0 ? 1 : 0;
        }
    }

    private void addTrace(Sample.Trace trace) {
        SampleClass sampleClass = groups.get(trace.groupIndex()).withAction(trace.action(), 0);
        if (sampleClass.kind() == ClientKind.NORMAL && isMeasured(trace.scheduledMicros() / 1e6)) {
            tracesByClass.computeIfAbsent(sampleClass, _ -> new ArrayList<>()).add(trace);
        }
    }

    private void addInterval(Sample.Interval interval) {
        findAggregate(interval.startMicros(), groups.get(interval.groupIndex()))
                .ifPresent(aggregate ->
                        aggregate.getLatencies(interval.metric()).recordMicros(interval.durationMicros(), 1));
    }

    private static long getAckMicros(Sample.Edit edit) {
        return edit.outcome() == Sample.Outcome.SAVED ? edit.durationMicros() : Latencies.INFINITE_MICROS;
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
