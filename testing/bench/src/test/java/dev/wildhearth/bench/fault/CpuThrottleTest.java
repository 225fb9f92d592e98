package dev.wildhearth.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CpuThrottleTest {
    private final AtomicBoolean isPaused = new AtomicBoolean();
    private Process process;
    private CpuThrottle throttle;

    @BeforeEach
    void startProcess() throws IOException {
        process = new ProcessBuilder("sleep", "600").start();
        throttle = new CpuThrottle(() -> OptionalLong.of(process.pid()), isPaused::get);
    }

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void alternatesAndLeavesProcessRunning() {
        Runnable reversal = throttle.startCycles(Duration.ofMillis(40), Duration.ofMillis(60));
        for (boolean expectsStop : List.of(true, false, true)) {
            waitUntilStopped(expectsStop);
        }
        reversal.run();
        assertThat(isStopped()).isFalse();
    }

    @Test
    void doesNotResumePausedProcess() {
        Runnable reversal = throttle.startCycles(Duration.ofMillis(1), Duration.ofHours(1));
        waitUntilStopped(true);
        isPaused.set(true);
        reversal.run();
        assertThat(isStopped()).isTrue();
    }

    private void waitUntilStopped(boolean expectsStop) {
        Polling.waitUntil(
                () -> isStopped() == expectsStop,
                Duration.ofSeconds(60),
                () -> "wrong process state: expectsStop=" + expectsStop);
    }

    private boolean isStopped() {
        return DurableFiles.readText(Path.of("/proc", Long.toString(process.pid()), "stat"))
                .contains(") T ");
    }
}
