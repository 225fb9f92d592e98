package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LiveHeapMonitorTest {
    private static final int LIVE_MIB = 48;

    @SuppressWarnings("UnusedVariable")
    private static List<byte[]> liveArrays = List.of();

    @Test
    @Timeout(120)
    void reportsLiveDataAfterCycle() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseShenandoahGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .start();
        try {
            assertThat(process.waitFor()).isZero();
            assertThat(process.inputReader().readAllLines())
                    .map(Integer::valueOf)
                    .satisfiesExactly(
                            liveMib -> assertThat(liveMib).isBetween(LIVE_MIB - 8, LIVE_MIB + 16),
                            liveMib -> assertThat(liveMib).isLessThan(16));
        } finally {
            process.destroyForcibly();
        }
    }

    /** Prints the estimate in MiB, first with the test's arrays and then without them. */
    public static void main(String[] arguments) throws InterruptedException {
        liveArrays =
                Stream.generate(() -> new byte[1 << 10]).limit(LIVE_MIB << 10).toList();
        var estimates = new LinkedBlockingQueue<Long>();
        System.gc();
        LiveHeapMonitor.startMonitor(estimates::add);
        System.gc();
        System.out.println(estimates.take() >> 20);
        liveArrays = List.of();
        System.gc();
        System.out.println(estimates.take() >> 20);
    }
}
