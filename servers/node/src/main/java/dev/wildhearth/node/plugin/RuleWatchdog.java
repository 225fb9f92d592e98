package dev.wildhearth.node.plugin;

import dev.wildhearth.node.plugin.HeapRecoveryCheck.Recovery;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.os.NodeThreads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all plug-in rules of a worker share: the threads that run them, and a thread that checks their timers. */
final class RuleWatchdog {
    private static final int MAX_RESERVE_BYTES = 32 << 20;

    private final RuleFaultListener listener;
    private final RuleTimer eventLoopTimer;
    private final List<RuleThread> threads = new CopyOnWriteArrayList<>();
    private final HeapRecoveryCheck heapRecoveryCheck = new HeapRecoveryCheck();
    private @Nullable RuleThread currentThread;
    private boolean isStarted;

    /** Released when a rule exhausts the heap, so that its edit can be rejected even if it retains all that it took. */
    @SuppressWarnings("UnusedVariable")
    private volatile byte @Nullable [] heapReserve;

    RuleWatchdog(RuleFaultListener listener) {
        this.listener = listener;
        eventLoopTimer = new RuleTimer(listener::onEventLoopBlocked);
    }

    /** Only the first call has an effect. */
    synchronized void start() {
        if (isStarted) {
            return;
        }
        isStarted = true;
        allocateReserve();
        heapRecoveryCheck.sampleUsage();
        NodeThreads.startDaemon("rule-watchdog", this::checkTimers);
    }

    RuleTimer getEventLoopTimer() {
        return eventLoopTimer;
    }

    /** Returns a thread that has no call in progress. */
    RuleThread getIdleThread() {
        if (currentThread == null || currentThread.isAbandoned()) {
            currentThread = new RuleThread(new RuleTimer(_ -> listener.onProcessDamaged()));
            NodeThreads.registerThread(currentThread).start();
            threads.add(currentThread);
        }
        return currentThread;
    }

    /** Such a thread may hold a lock, or be initializing a class, for which any other rule would wait. */
    boolean hasAbandonedThread() {
        return threads.size() > (currentThread == null || currentThread.isAbandoned() ? 0 : 1);
    }

    void onHeapExhausted() {
        heapReserve = null;
        listener.onProcessDamaged();
    }

    /** The result tells whether the heap is free again after {@link #onHeapExhausted}. */
    Future<Supplier<Recovery>> startHeapRecoveryCheck() {
        return CompletableFuture.supplyAsync(
                () -> heapRecoveryCheck.trackRecovery(this::allocateReserve),
                Thread.ofPlatform().name("heap-recovery-check").daemon()::start);
    }

    private void allocateReserve() {
        try {
            heapReserve = new byte[(int) HeapBudget.limitBytes(MAX_RESERVE_BYTES, 16)];
        } catch (OutOfMemoryError _) {
            // Another thread has filled the heap again, which must not fail the event loop.
        }
    }

    private void checkTimers() {
        long nextCheckNanos = System.nanoTime() + RuleTimer.CHECK_PERIOD.toNanos();
        while (true) {
            LockSupport.parkNanos(Math.min(RuleTimer.SHORT_CHECK_PERIOD.toNanos(), nextCheckNanos - System.nanoTime()));
            try {
                eventLoopTimer.checkShortLimit();
                threads.forEach(thread -> thread.timer.checkShortLimit());
                if (System.nanoTime() - nextCheckNanos >= 0) {
                    nextCheckNanos = System.nanoTime() + RuleTimer.CHECK_PERIOD.toNanos();
                    heapRecoveryCheck.sampleUsage();
                    eventLoopTimer.checkCall();
                    threads.removeIf(thread -> !thread.isAlive());
                    threads.forEach(thread -> thread.timer.checkCall());
                }
            } catch (OutOfMemoryError _) {
                // The rule that is filling the heap gets this error too, and is rejected.
            }
        }
    }
}
