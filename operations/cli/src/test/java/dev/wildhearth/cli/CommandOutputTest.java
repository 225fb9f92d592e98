package dev.wildhearth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CommandOutputTest {
    private final StringWriter output = new StringWriter();

    @Test
    void namesDirectoryOfNativeLibraryThatCannotBeLoaded() {
        var failure = new UnsatisfiedLinkError("librocksdbjni.so: failed to map segment from shared object");

        Failures.reportFailure(new CompletionException(new ExecutionException(failure)), new PrintWriter(output));

        assertThat(output.toString())
                .contains("noexec", "temporary_directory=" + System.getProperty("java.io.tmpdir"), "librocksdbjni.so")
                .hasLineCount(1);
    }

    @Test
    void printsProgressOncePerSecond() {
        var nowNanos = new AtomicLong();
        var printer = new ThrottledPrinter(new PrintWriter(output), nowNanos::get);

        for (int step = 1; step <= 5; step++) {
            nowNanos.addAndGet(Duration.ofMillis(500).toNanos());
            printer.printIfDue("step " + step);
        }

        assertThat(output.toString().lines()).containsExactly("step 2", "step 4");
    }
}
