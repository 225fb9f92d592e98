package dev.wildhearth.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;

/** Runs a client's thread-safe calls on its scheduler, so that the calls of each thread take effect in their order. */
final class CallSequencer {
    private record DeferredCall(Object caller, Runnable body) {}

    /** Distinguishes callers without access to their threads, which only the scheduler controls. */
    private static final ThreadLocal<Object> CALLER = ThreadLocal.withInitial(Object::new);

    private final Scheduler scheduler;
    private final Queue<DeferredCall> deferredCalls = new ConcurrentLinkedQueue<>();

    CallSequencer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code body} on the scheduler, or else {@code onRejected} at once if that has stopped. Thread-safe. */
    void runCall(Runnable body, Runnable onRejected) {
        if (scheduler.isCurrentThread()) {
            body.run();
            return;
        }
        var call = new DeferredCall(CALLER.get(), body);
        deferredCalls.add(call);
        executeTask(() -> runDeferredCall(call), () -> {
            if (deferredCalls.remove(call)) {
                onRejected.run();
            }
        });
    }

    /**
     * Runs the calls that the scheduler's own thread has deferred. Those of other threads keep their turn, because the
     * current task may precede them.
     */
    void runOwnDeferredCalls() {
        if (!deferredCalls.isEmpty()) {
            deferredCalls.stream()
                    .filter(call -> call.caller().equals(CALLER.get()))
                    .toList()
                    .forEach(this::runDeferredCall);
        }
    }

    /** Runs {@code task} after the current task, or at once if the scheduler has stopped. */
    void runLater(Runnable task) {
        executeTask(task, task);
    }

    private void runDeferredCall(DeferredCall call) {
        if (deferredCalls.remove(call)) {
            call.body().run();
        }
    }

    private void executeTask(Runnable task, Runnable onRejected) {
        try {
            scheduler.execute(task);
        } catch (RejectedExecutionException _) {
            onRejected.run();
        }
    }
}
