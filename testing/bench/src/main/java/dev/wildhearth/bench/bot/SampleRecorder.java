package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.EditResult;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Turns a shard's events into samples. Events that began before the first phase are not sampled. */
final class SampleRecorder {
    static final Duration EDIT_TIMEOUT = Duration.ofSeconds(10);

    private static final double MAX_SKIPPED_FRACTION = 0.05;
    private static final int MAX_ERROR_COUNT = 10;

    private record ActionClass(String group, Action.Type type, String name) {
        String describeSkips() {
            return type == Action.Type.PLUGIN
                    ? "groups.%s.actions: the driver chose no edit for over 5%% of the actions: name=%s"
                            .formatted(group, name)
                    : "groups.%s.actions: nothing satisfies the source and target of over 5%% of the actions: type=%s"
                            .formatted(group, name);
        }
    }

    private final Scenario scenario;
    private final RunClock clock;
    private final Consumer<Sample> output;
    private final Map<String, Long> rejectionCounts = new TreeMap<>();
    private final Map<ActionClass, Long> scheduledCounts = new HashMap<>();
    private final Map<ActionClass, Long> skippedCounts = new LinkedHashMap<>();
    private final Set<String> errors = new LinkedHashSet<>();
    private final Set<String> unsupported = new LinkedHashSet<>();
    private final LongSet chunksReadInPhase = new LongOpenHashSet();
    private double phaseEndSeconds;

    SampleRecorder(Scenario scenario, RunClock clock, Consumer<Sample> output) {
        this.scenario = scenario;
        this.clock = clock;
        this.output = output;
    }

    void recordSample(Sample sample) {
        output.accept(sample);
    }

    /** Records an interval that ends now. */
    void recordInterval(Metric.Latency metric, Player player, long startMicros) {
        if (startMicros >= 0) {
            output.accept(
                    new Sample.Interval(metric, startMicros, clock.getMicros() - startMicros, player.sampleGroup()));
        }
    }

    void recordUnfinishedInterval(Metric.Latency metric, Player player, long startMicros) {
        output.accept(
                new Sample.Interval(metric, Math.max(0, startMicros), Latencies.INFINITE_MICROS, player.sampleGroup()));
    }

    Sample.Edit recordEdit(ScheduledEdit edit, EditResult result) {
        long durationMicros = clock.getMicros() - edit.scheduledMicros();
        Sample.Outcome outcome =
                switch (durationMicros > EDIT_TIMEOUT.toMillis() * 1000 ? EditResult.Status.UNKNOWN : result.status()) {
                    case SAVED -> Sample.Outcome.SAVED;
                    case REJECTED -> Sample.Outcome.REJECTED;
                    case EXPIRED -> result.sequenceNumber() == 0 ? Sample.Outcome.REFUSED : Sample.Outcome.EXPIRED;
                    case NOT_SENT -> Sample.Outcome.REFUSED;
                    case UNKNOWN -> Sample.Outcome.TIMED_OUT;
                };
        if (outcome == Sample.Outcome.REJECTED) {
            rejectionCounts.merge(edit.name() + ": " + result.reason().split(":", 2)[0], 1L, Long::sum);
        }
        var sample = new Sample.Edit(
                edit.scheduledMicros(),
                durationMicros,
                edit.groupIndex(),
                edit.type(),
                outcome,
                result.lockWaitMicros(),
                edit.chunkIds());
        output.accept(edit.type() == Action.Type.PLUGIN ? new Sample.PluginEdit(edit.name(), sample) : sample);
        return sample;
    }

    /** Like an edit's {@code ack}, an offer's excludes rule rejections and is infinite for a failure. */
    void recordOffer(Player player, ScheduledEdit edit, EditResult result) {
        if (result.isSaved()) {
            recordInterval(Metric.Latency.OFFER_ACK, player, edit.scheduledMicros());
        } else if (result.status() != EditResult.Status.REJECTED) {
            recordUnfinishedInterval(Metric.Latency.OFFER_ACK, player, edit.scheduledMicros());
        }
    }

    /** Counts a scheduled action, which was skipped if nothing satisfied its source and target. */
    void countAction(Player player, Action action, boolean wasSkipped) {
        var actionClass = new ActionClass(player.group().name(), action.type(), action.name());
        scheduledCounts.merge(actionClass, 1L, Long::sum);
        if (wasSkipped) {
            skippedCounts.merge(actionClass, 1L, Long::sum);
        }
    }

    void recordChunkRead(long chunkId, long timeMicros) {
        double timeSeconds = timeMicros / 1e6;
        if (timeSeconds >= phaseEndSeconds) {
            phaseEndSeconds =
                    scenario.findPhaseAt(timeSeconds).map(Phase::getEndSeconds).orElse(Double.POSITIVE_INFINITY);
            chunksReadInPhase.clear();
        }
        if (timeMicros >= 0 && chunksReadInPhase.add(chunkId)) {
            output.accept(new Sample.ChunkRead(chunkId, timeMicros));
        }
    }

    void recordError(String error) {
        if (errors.size() < MAX_ERROR_COUNT) {
            errors.add(error);
        }
    }

    void recordUnsupported(String field) {
        unsupported.add(field);
    }

    List<String> listErrors() {
        return List.copyOf(errors);
    }

    List<String> listUnsupported() {
        Stream<String> skippedActions = skippedCounts.entrySet().stream()
                .filter(entry ->
                        entry.getValue() > 1 + MAX_SKIPPED_FRACTION * scheduledCounts.getOrDefault(entry.getKey(), 0L))
                .map(entry -> entry.getKey().describeSkips());
        return Stream.concat(unsupported.stream(), skippedActions).toList();
    }

    Map<String, Long> getRejectionCounts() {
        return rejectionCounts;
    }
}
