package dev.wildhearth.simulator.cluster;

import dev.wildhearth.simulation.Simulation;
import java.util.Collections;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Describes a run's events with their simulated times, and counts them. It never affects the run. */
public final class Trace {
    private final Simulation simulation;
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private @Nullable Consumer<String> output;

    Trace(Simulation simulation) {
        this.simulation = simulation;
    }

    public void setOutput(Consumer<String> newOutput) {
        output = newOutput;
    }

    public void logEvent(Supplier<String> description) {
        if (output != null) {
            output.accept(String.format(Locale.ROOT, "%10.6f %s", simulation.getNowNanos() / 1e9, description.get()));
        }
    }

    public void addCount(String name, long count) {
        counts.merge(name.toLowerCase(Locale.ROOT), count, Long::sum);
    }

    public SortedMap<String, Long> getCounts() {
        return Collections.unmodifiableSortedMap(counts);
    }
}
