package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SaturationPriorityTest {
    @BeforeEach
    void requirePrivilege() throws Exception {
        try (var executor = Executors.newSingleThreadExecutor()) {
            assumeTrue(executor.submit(LoopPinner::tryRaiseCurrentPriority).get(), "needs a privilege");
        }
    }

    @Test
    void raisesPriorityWithHysteresisAndRestoresPreviousValue() throws Exception {
        try (var executor = Executors.newSingleThreadExecutor()) {
            int threadId = executor.submit(LinuxScheduler::getCurrentThreadId).get();
            LinuxScheduler.setNiceValue(threadId, 2);
            var priority = SaturationPriority.createForThread(threadId);
            var niceValues = new ArrayList<Integer>();

            for (double runnableFraction : new double[] {0.8, 0.95, 0.6, 0.4, 0.8}) {
                priority.updatePriority(runnableFraction);
                niceValues.add(LinuxScheduler.readNiceValue(threadId));
            }

            assertThat(niceValues).containsExactly(2, -5, -5, 2, 2);
        }
    }

    @Test
    void samplesRunnableTimeSincePreviousSample() throws Exception {
        try (var executor = Executors.newSingleThreadExecutor()) {
            int threadId = executor.submit(LinuxScheduler::getCurrentThreadId).get();
            LinuxScheduler.setNiceValue(threadId, 0);
            var priority = SaturationPriority.createForThread(threadId);
            long busyNanos = 100_000_000;
            long endNanos = LinuxScheduler.readRunnableNanos(threadId) + busyNanos;
            executor.submit(() -> {
                        while (LinuxScheduler.readRunnableNanos(threadId) < endNanos) {
                            Thread.onSpinWait();
                        }
                        return endNanos;
                    })
                    .get();

            priority.sampleThread(busyNanos);
            assertThat(LinuxScheduler.readNiceValue(threadId)).isEqualTo(-5);

            priority.sampleThread(1000 * busyNanos);
            assertThat(LinuxScheduler.readNiceValue(threadId)).isZero();
        }
    }
}
