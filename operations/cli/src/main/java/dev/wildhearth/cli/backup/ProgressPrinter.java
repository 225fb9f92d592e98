package dev.wildhearth.cli.backup;

import dev.wildhearth.backup.ProgressListener;
import dev.wildhearth.cli.ThrottledPrinter;
import java.io.PrintWriter;

/** Prints progress at most once a second, and at the end of each phase. */
final class ProgressPrinter implements ProgressListener {
    private final ThrottledPrinter printer;

    ProgressPrinter(PrintWriter output) {
        printer = new ThrottledPrinter(output);
    }

    @Override
    public void onProgress(Phase phase, int completedCount, int totalCount) {
        String fraction = completedCount + " of " + totalCount;
        String line = switch (phase) {
            case EXPORTING -> "Exported " + fraction + " partitions";
            case VERIFYING -> "Read back " + fraction + " partitions";
            case RESTORING -> "Restored " + fraction + " partition copies";
        };
        if (completedCount == totalCount) {
            printer.printNow(line);
        } else {
            printer.printIfDue(line);
        }
    }
}
