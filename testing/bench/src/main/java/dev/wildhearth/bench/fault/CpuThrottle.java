package dev.wildhearth.bench.fault;

import dev.wildhearth.bench.cluster.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Alternately stops and continues a process. One shell sends all signals, because starting one for each would take as
 * long as a period. That shell continues the process if this one dies.
 *
 * @param pidSupplier returns the node's current process, unless another fault has stopped it
 * @param isPaused whether another fault needs the process to stay stopped
 */
record CpuThrottle(Supplier<OptionalLong> pidSupplier, BooleanSupplier isPaused) {
    private static final String SCRIPT = """
            trap '' INT HUP
            while read -r signal pid; do
              stopped=
              case $signal in STOP) stopped=$pid; kill -s STOP "$pid";; CONT) kill -s CONT "$pid";; esac
            done
            [ -z "$stopped" ] || kill -s CONT "$stopped"
            """;

    /** Returns the action that ends the cycles, after which the process runs. */
    Runnable startCycles(Duration runningTime, Duration stoppedTime) {
        var end = new CountDownLatch(1);
        CompletableFuture<Void> cycles = Parallel.startTask(() -> runCycles(runningTime, stoppedTime, end));
        return () -> {
            end.countDown();
            Parallel.awaitResult(cycles);
        };
    }

    private void runCycles(Duration runningTime, Duration stoppedTime, CountDownLatch end) {
        try {
            Process shell = new ProcessBuilder("sh", "-c", SCRIPT)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try (Writer commands = shell.outputWriter(StandardCharsets.US_ASCII)) {
                do {
                    OptionalLong pid = pidSupplier.get();
                    if (pid.isPresent()) {
                        commands.append("STOP " + pid.getAsLong() + "\n").flush();
                        var _ = end.await(stoppedTime.toNanos(), TimeUnit.NANOSECONDS);
                        commands.append((isPaused.getAsBoolean() ? "KEEP " : "CONT ") + pid.getAsLong() + "\n")
                                .flush();
                    }
                } while (!end.await(runningTime.toNanos(), TimeUnit.NANOSECONDS));
            }
            shell.waitFor();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while throttling a process", exception);
        }
    }
}
