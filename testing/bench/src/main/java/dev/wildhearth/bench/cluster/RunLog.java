package dev.wildhearth.bench.cluster;

import dev.wildhearth.bench.result.ReferenceClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Collects what the coordinator could not do, and prints its progress. Thread-safe. */
public final class RunLog {
    private final Consumer<String> output;
    private final long creationMillis = ReferenceClock.getUnixMillis();
    private final Set<String> unsupported = new LinkedHashSet<>();
    private final Set<String> errors = new LinkedHashSet<>();

    public RunLog(Consumer<String> output) {
        this.output = output;
    }

    public synchronized void printProgress(String message) {
        output.accept("[%4d s] %s".formatted((ReferenceClock.getUnixMillis() - creationMillis) / 1000, message));
    }

    /** Records a scenario field that this run does not honour. */
    public synchronized void addUnsupported(String description) {
        if (unsupported.add(description)) {
            printProgress("Unsupported: " + description);
        }
    }

    /** Records an event that invalidates the run. */
    public synchronized void addError(String description) {
        if (errors.add(description)) {
            printProgress("Error: " + description);
        }
    }

    public synchronized List<String> listUnsupported() {
        return List.copyOf(unsupported);
    }

    public synchronized List<String> listErrors() {
        return List.copyOf(errors);
    }
}
