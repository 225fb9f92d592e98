package dev.wildhearth.gateway.websocket;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * One I/O thread's input for the event loop. A control task runs before all ordinary tasks that are waiting or are added
 * with it. Ordinary tasks run in slices, between which the loop's other tasks and timers run.
 */
final class InputQueue {
    private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();
    private static final int TASKS_PER_CLOCK_READ = 16;

    private record Batch(Iterator<Runnable> tasks, long arrivalNanos) {}

    private final EventLoop loop;
    private final LongSupplier clock;
    private final Queue<Runnable> controlTasks = new ConcurrentLinkedQueue<>();
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isSliceScheduled = new AtomicBoolean();
    private volatile long delayNanos;

    /** {@code clock} returns monotonic nanoseconds on any thread. */
    InputQueue(EventLoop loop, LongSupplier clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** Returns how long the current ordinary task has waited, or 0 if none is left. May be called on any thread. */
    long getDelayNanos() {
        return delayNanos;
    }

    /** Called on the I/O thread, which must not change {@code ordinaryTasks} afterwards. */
    void addTasks(List<Runnable> newControlTasks, List<Runnable> ordinaryTasks) {
        controlTasks.addAll(newControlTasks);
        if (!ordinaryTasks.isEmpty()) {
            batches.add(new Batch(ordinaryTasks.iterator(), clock.getAsLong()));
        }
        requestSlice();
    }

    private void requestSlice() {
        if (isSliceScheduled.compareAndSet(false, true)) {
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long nowNanos = clock.getAsLong();
        long deadlineNanos = nowNanos + SLICE_NANOS;
        Batch batch;
        do {
            // In this order, every control task that was added before the batch runs before it.
            batch = batches.peek();
            for (Runnable task = controlTasks.poll(); task != null; task = controlTasks.poll()) {
                task.run();
            }
            delayNanos = batch == null ? 0 : nowNanos - batch.arrivalNanos();
            if (batch != null) {
                runTasks(batch);
                nowNanos = clock.getAsLong();
            }
        } while (batch != null && nowNanos - deadlineNanos < 0);
        isSliceScheduled.set(false);
        if (batch != null || !batches.isEmpty() || !controlTasks.isEmpty()) {
            requestSlice();
        }
    }

    private void runTasks(Batch batch) {
        for (int count = 0; count < TASKS_PER_CLOCK_READ && batch.tasks().hasNext(); count++) {
            batch.tasks().next().run();
        }
        if (!batch.tasks().hasNext()) {
            batches.remove();
        }
    }
}
