package dev.wildhearth.node.plugin;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A thread that runs one caller's plug-in code, one call at a time, until the caller gives up on a call. */
final class RuleThread extends Thread {
    /** Most calls, and most gaps between the calls for one edit, are shorter than waking a parked thread. */
    private static final long SPIN_NANOS = 20_000;

    private static final long POLL_NANOS = RuleTimer.CHECK_PERIOD.toNanos() / 5;

    final RuleTimer timer;

    private volatile @Nullable Runnable currentCall;
    private volatile @Nullable Thread caller;
    private volatile boolean isAbandoned;

    RuleThread(RuleTimer timer) {
        super("plugin-rules");
        this.timer = timer;
        setDaemon(true);
    }

    /**
     * Runs {@code call}, which must use {@link #timer} and throw nothing.
     *
     * @return false if the call is overdue; this thread is then abandoned, and ends when the call does
     */
    boolean tryRunCall(Runnable call) {
        caller = Thread.currentThread();
        currentCall = call;
        LockSupport.unpark(this);
        waitUntil(() -> currentCall == null || timer.isOverdue(), POLL_NANOS);
        if (currentCall == null) {
            return true;
        }
        isAbandoned = true;
        LockSupport.unpark(this);
        return false;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    @Override
    public void run() {
        while (!isAbandoned) {
            // A rule that has interrupted this thread would otherwise keep it from parking.
            var _ = Thread.interrupted();
            waitUntil(() -> currentCall != null || isAbandoned, Long.MAX_VALUE);
            Runnable call = currentCall;
            if (call != null) {
                call.run();
                currentCall = null;
                LockSupport.unpark(caller);
            }
        }
    }

    /** Yields while it spins, because the other thread may need this processor. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static void waitUntil(BooleanSupplier condition, long pollNanos) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos < SPIN_NANOS) {
                Thread.yield();
            } else {
                LockSupport.parkNanos(pollNanos);
            }
        }
    }
}
