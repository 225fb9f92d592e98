package dev.wildhearth.cli.backup;

import dev.wildhearth.backup.ProgressListener;
import dev.wildhearth.bench.scenario.Phase;
import java.io.PrintWriter;
import java.time.Duration;

/** Prints progress at most once a second, and at the end of each phase. */
final class ProgressPrinter implements ProgressListener {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final PrintWriter output;
    private long lastPrintNanos = System.nanoTime();

    ProgressPrinter(PrintWriter output) {
        this.output = output;
    }

    @Override
    public void onProgress(Phase phase, int completedCount, int totalCount) {
        if (completedCount == totalCount || System.nanoTime() - lastPrintNanos >= INTERVAL.toNanos()) {
            lastPrintNanos = System.nanoTime();
            String fraction = completedCount + " of " + totalCount;
            output.println(
                    switch (phase) {
                        case EXPORTING -> "Exported " + fraction + " partitions";
                        case VERIFYING -> "Read back " + fraction + " partitions";
                        case RESTORING -> "Restored " + fraction + " partition copies";
                    });
        }
    }
}
