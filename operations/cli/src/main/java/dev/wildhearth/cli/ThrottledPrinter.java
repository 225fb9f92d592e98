package dev.wildhearth.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Prints progress at most once a second. A command that finishes sooner prints none. */
public final class ThrottledPrinter {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final PrintWriter output;
    private final LongSupplier nanoClock;
    private long lastPrintNanos;

    public ThrottledPrinter(PrintWriter output) {
        this(output, System::nanoTime);
    }

    ThrottledPrinter(PrintWriter output, LongSupplier nanoClock) {
        this.output = output;
        this.nanoClock = nanoClock;
        lastPrintNanos = nanoClock.getAsLong();
    }

    public void printIfDue(String line) {
        if (nanoClock.getAsLong() - lastPrintNanos >= INTERVAL.toNanos()) {
            printNow(line);
        }
    }

    public void printNow(String line) {
        lastPrintNanos = nanoClock.getAsLong();
        output.println(line);
        output.flush();
    }
}
