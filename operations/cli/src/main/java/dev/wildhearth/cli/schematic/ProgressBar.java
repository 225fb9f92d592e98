package dev.wildhearth.cli.schematic;

import dev.wildhearth.cli.ThrottledPrinter;
import java.io.PrintWriter;

/** Prints a line with a bar each second, and at the end. */
final class ProgressBar {
    private static final int BAR_WIDTH = 30;

    private final ThrottledPrinter printer;
    private final String activity;
    private final long totalChunkCount;
    private final long startNanos = System.nanoTime();

    ProgressBar(PrintWriter output, String activity, long totalChunkCount) {
        printer = new ThrottledPrinter(output);
        this.activity = activity;
        this.totalChunkCount = totalChunkCount;
    }

    void showProgress(long chunkCount) {
        int filledWidth = (int) (BAR_WIDTH * chunkCount / totalChunkCount);
        String line = "%s [%s%s] %3d%%  %d of %d chunks, %.0f chunks/s"
                .formatted(
                        activity,
                        "#".repeat(filledWidth),
                        "-".repeat(BAR_WIDTH - filledWidth),
                        100 * chunkCount / totalChunkCount,
                        chunkCount,
                        totalChunkCount,
                        chunkCount * 1e9 / Math.max(1, System.nanoTime() - startNanos));
        if (chunkCount == totalChunkCount) {
            printer.printNow(line);
        } else {
            printer.printIfDue(line);
        }
    }
}
