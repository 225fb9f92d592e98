package dev.wildhearth.bench.metrics;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.bench.scenario.Scenario;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** An interval that every limit either selects or excludes as a whole, and its samples. */
record Segment(
        Phase phase,
        double startSeconds,
        double endSeconds,
        Map<SampleClass, Aggregate> aggregates,
        LongSet readChunkIds) {
    /** Splits a run at each quarter of a phase, and at both ends of each interval that a limit selects or excludes. */
    static NavigableMap<Double, Segment> splitRun(Scenario scenario, List<FaultEvent> faults) {
        var boundaries = new TreeSet<>(List.of(scenario.getDurationSeconds()));
        for (Phase phase : scenario.phases()) {
            IntStream.range(0, 4)
                    .forEach(quarter -> boundaries.add(phase.startSeconds() + phase.durationSeconds() * quarter / 4));
        }
        for (Limit limit : scenario.limits()) {
            if (limit.isOnlyDuringFaults()) {
                faults.forEach(fault -> boundaries.addAll(List.of(fault.startSeconds(), fault.endSeconds())));
            }
            if (limit.excludeAfterFaultSeconds() > 0) {
                faults.forEach(fault -> boundaries.addAll(
                        List.of(fault.startSeconds(), fault.startSeconds() + limit.excludeAfterFaultSeconds())));
            }
        }
        var segments = new TreeMap<Double, Segment>();
        for (double start : boundaries) {
            scenario.findPhaseAt(start)
                    .ifPresent(phase -> segments.put(
                            start,
                            new Segment(
                                    phase,
                                    start,
                                    requireNonNull(boundaries.higher(start)),
                                    new HashMap<>(),
                                    new LongOpenHashSet())));
        }
        return segments;
    }

    Aggregate getAggregate(SampleClass sampleClass) {
        return aggregates.computeIfAbsent(sampleClass, _ -> new Aggregate());
    }

    /** Returns the quarter of the phase that holds this segment, from 0 to 3. */
    int getQuarter() {
        return (int) (4 * ((startSeconds + endSeconds) / 2 - phase.startSeconds()) / phase.durationSeconds());
    }

    boolean contains(double timeSeconds) {
        return timeSeconds >= startSeconds && timeSeconds < endSeconds;
    }
}
